//go:build linux

package faults

import (
	"os"
	"path/filepath"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

func TestControllersStartOnFullDisks(t *testing.T) {
	if testcluster.NotIsolated != nil {
		t.Skipf("no disk can be filled: %v", testcluster.NotIsolated)
	}
	l := startLab(t, testcluster.LabOptions{})
	l.Apply(settings(1, noWatch))
	var frees []func()
	for _, m := range l.Controllers {
		m.Crash()
	}
	wiped := l.Controllers[0]
	wiped.WipeDisk()
	l.Must(os.WriteFile(filepath.Join(wiped.Dir, "ballast"), []byte{0}, 0o600)) // A disk has at least one block.
	for _, m := range l.Controllers {
		frees = append(frees, m.FillDisk())
		m.Start()
	}
	l.Run("deploy", notes, release(t, "v1"), "--wait")

	for _, free := range frees {
		free()
	}
	_, err := rig.Poll(l.Context(), func() (os.FileInfo, error) { return os.Stat(filepath.Join(wiped.Dir, "witness.json")) }, func(os.FileInfo) bool { return true })
	l.Must(err)
}
