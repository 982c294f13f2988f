package proc

import (
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"sluice.dev/sluice/internal/testkit"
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

func TestAHandleTellsHowItsProcessEnded(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "1000")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	handle := testkit.Must(Find(testkit.Must(Identify(child.Process.Pid))))
	defer handle.Close()
	handle.Kill()
	if err := handle.Wait(); err != nil {
		t.Fatal(err)
	}
	if status, known := handle.Status(); !known || status.Signal() != syscall.SIGKILL {
		t.Errorf("before it is reaped: %v, %t", status, known)
	}
	_ = child.Wait() // It reports the kill.
	status, known := handle.Status()
	if t.Logf("this kernel keeps a reaped process's status: %t", known); known && status.Signal() != syscall.SIGKILL {
		t.Errorf("after it is reaped: %v", status)
	}
}
