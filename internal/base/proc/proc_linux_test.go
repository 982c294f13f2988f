package proc

import (
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestATiedChildHasItsOwnSession(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "1000")
	child.SysProcAttr = Tied(syscall.SIGKILL)
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() }) // The end of the test's context kills it.
	if session, err := unix.Getsid(child.Process.Pid); err != nil || session != child.Process.Pid {
		t.Errorf("process %d is in session %d: %v", child.Process.Pid, session, err)
	}
}
