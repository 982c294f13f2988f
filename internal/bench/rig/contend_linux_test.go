package rig

import (
	"os/exec"
	"syscall"
	"testing"
)

func TestContentionStopsAFamilyAndWakesNothingThatIsPaused(t *testing.T) {
	shell := exec.CommandContext(t.Context(), "sh", "-c", "sleep 600 & sleep 600 & wait")
	if err := shell.Start(); err != nil {
		t.Fatal(err)
	}
	list := func() ([]Process, error) { return ReadTree().Family(Process{PID: shell.Process.Pid}), nil }
	family, err := Poll(t.Context(), list, func(family []Process) bool { return len(family) == 3 })
	if err != nil {
		t.Fatal(err)
	}
	defer func() {
		for _, p := range family {
			_ = p.Signal(syscall.SIGKILL)
		}
		_ = shell.Wait()
	}()
	paused, other := family[1], family[2]
	end := Contend(t.Context(), func() []Machine { return []Machine{{Loses: 0.5, Processes: family}} })
	for _, stopped := range []bool{true, false, true} {
		if _, err := Poll(t.Context(), func() (bool, error) { return other.stopped(), nil }, func(is bool) bool { return is == stopped }); err != nil {
			t.Fatal(err)
		}
	}
	if err := paused.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	if end(); other.stopped() || !paused.stopped() {
		t.Errorf("at the end, that the paused process is stopped is %t, and the other %t", paused.stopped(), other.stopped())
	}
}
