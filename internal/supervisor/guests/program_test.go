package guests

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/protocol/bundle"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/testkit"
)

// fakeNodeJS returns a folder with a program that says a version.
func fakeNodeJS(t *testing.T, version string) string {
	dir := t.TempDir()
	syscall.ForkLock.RLock() // A child that had the file open would keep it from running.
	defer syscall.ForkLock.RUnlock()
	testkit.Must(0, os.WriteFile(filepath.Join(dir, "node"), []byte("#!/bin/sh\necho "+version), 0o700))
	return dir
}

func prepare(t *testing.T, wanted string, path ...string) (*Program, error) {
	t.Setenv("PATH", strings.Join(path, ":"))
	file := filepath.Join(t.TempDir(), "program")
	testkit.Must(0, os.WriteFile(file, testkit.Must(bundle.Pack(bundle.Contents{NodeJS: wanted, Script: []byte("script")})), 0o600))
	return Prepare(file, t.TempDir(), launch.Limits{})
}

func TestABundleGetsTheFirstNodeJSThatFits(t *testing.T) {
	v18, v20, v24 := fakeNodeJS(t, "v18.1.0"), fakeNodeJS(t, "v20.3.0"), fakeNodeJS(t, "v24.2.0")
	for wanted, dir := range map[string]string{">=16": v20, "^22 || ^24": v24, "24.x": v24, ">=20.3 <21": v20} {
		if p, err := prepare(t, wanted, t.TempDir(), v18, v20, v24); err != nil || filepath.Base(filepath.Dir(p.NodeJS)) != filepath.Base(dir) {
			t.Errorf("%s: got %+v, %v", wanted, p, err)
		}
	}
	for want, path := range map[string][]string{
		"has no program called node":                            {t.TempDir()},
		"has only 18.1.0 (Sluice needs 20 or later) and 20.3.0": {v18, v20, v20},
		"which does not run":                                    {fakeNodeJS(t, "; exit 1")},
	} {
		if _, err := prepare(t, ">=22", path...); err == nil || !strings.Contains(err.Error(), "needs Node.js >=22") || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestNoGuestRunsCodeThatItsDiskHasDamaged(t *testing.T) {
	p := testkit.Must(prepare(t, ">=20", fakeNodeJS(t, "v20.3.0")))
	testkit.Must(0, os.Remove(p.script()))
	testkit.Must(0, os.WriteFile(p.script(), []byte("scrip7"), 0o600))
	if _, err := (&Server{Program: p}).Start(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("got %v", err)
	}
}
