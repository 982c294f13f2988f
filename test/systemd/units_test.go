// Package systemd checks the units in deploy/systemd. trial.sh runs them, in a machine of its own.
package systemd

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestSystemdAcceptsEachRolesUnit(t *testing.T) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("systemd-analyze is not installed")
	}
	root := t.TempDir()
	units, program := filepath.Join(root, "etc/systemd/system"), filepath.Join(root, "usr/local/bin/sluice")
	if err := errors.Join(
		os.CopyFS(units, os.DirFS("../../deploy/systemd")),
		os.WriteFile(filepath.Join(units, "sysinit.target"), []byte("[Unit]\n"), 0o600), // Every service requires it.
		os.MkdirAll(filepath.Dir(program), 0o700), os.WriteFile(program, nil, 0o700),
	); err != nil {
		t.Fatal(err)
	}
	for role, want := range map[string][]string{
		"store":      nil,
		"controller": nil,
		"gateway":    {"AmbientCapabilities: cap_net_bind_service"},
		"supervisor": {"KillMode: process"},
	} {
		// A misspelt setting is only a warning, and the settings that took effect are shown only to debug.
		verify := exec.Command("systemd-analyze", "verify", "--root", root, "sluice@"+role+".service")
		if warnings, err := verify.CombinedOutput(); err != nil || len(warnings) > 0 {
			t.Errorf("%s: %v\n%s", role, err, warnings)
		}
		show := exec.Command(verify.Path, verify.Args[1:]...)
		show.Env = append(os.Environ(), "SYSTEMD_LOG_LEVEL=debug")
		settings, err := show.Output()
		for _, setting := range append(want, "User: sluice", "Environment: GOTRACEBACK=crash") {
			if !strings.Contains(string(settings), setting) {
				t.Errorf("%s lacks %q: %v", role, setting, err)
			}
		}
	}
}
