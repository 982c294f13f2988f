package testcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
)

// stageVariable tells a test binary how far inside its namespaces it is.
const stageVariable = "SLUICE_LAB_STAGE"

// The stages. A trial only finds out whether the namespaces can be set up.
const (
	trialStage = "trial"
	initStage  = "init"
	testStage  = "test"
)

// NotIsolated is why the tests run in the machine's own namespaces, or nil. Then a
// site's machines are addresses on loopback: links cannot be cut, nor disks filled.
var NotIsolated = errors.New("TestMain does not call Isolate") //nolint:staticcheck // It is a reason to show, and nobody returns it.

// Isolate runs the tests in user, mount, network and PID namespaces of their own, which
// takes no privilege. There they can make networks and disks, and leave nothing behind.
func Isolate(m *testing.M) int { return isolate(m, 1) }

// IsolateWithUsers is Isolate for tests that run processes as other users. Only root can.
func IsolateWithUsers(m *testing.M) int { return isolate(m, 1<<16) }

func isolate(m *testing.M, users int) int {
	NotIsolated = nil
	switch stage := os.Getenv(stageVariable); stage {
	case testStage:
		_ = os.Unsetenv(stageVariable) // Tests that this one runs get namespaces of their own.
		return m.Run()
	case trialStage, initStage:
		if err := furnish(); err != nil {
			fmt.Fprintln(os.Stderr, err)
			return 1
		}
		if stage == trialStage {
			return 0
		}
		return reapUntilDone(again(testStage))
	}
	runtime.LockOSThread() // The namespaces die with the thread that made them.
	if output, err := isolated(trialStage, users).CombinedOutput(); err != nil {
		NotIsolated = fmt.Errorf("cannot make namespaces: %w: %s", err, output)
		return m.Run()
	}
	// No module can be fetched from inside. If one is missing, the build will say so.
	_ = exec.Command("go", "list", "-deps", "sluice.dev/sluice/cmd/...", "sluice.dev/sluice/deploy/...", "sluice.dev/sluice/examples/...").Run()
	inside := isolated(initStage, users)
	inside.Stdout, inside.Stderr = os.Stdout, os.Stderr
	if inside.Run() != nil {
		return 1
	}
	return 0
}

func again(stage string) *exec.Cmd {
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Env = append(os.Environ(), stageVariable+"="+stage, "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	return command
}

func isolated(stage string, users int) *exec.Cmd {
	command := again(stage)
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS | syscall.CLONE_NEWNET | syscall.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: users}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: users}},
		Pdeathsig:   syscall.SIGKILL, GidMappingsEnableSetgroups: users > 1,
	}
	return command
}

// furnish prepares fresh namespaces, and tries all that a site will need of them.
func furnish() error {
	if os.Getpid() != 1 {
		return errors.New(stageVariable + " must not be set by hand")
	}
	if err := syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make mounts private: %w", err)
	}
	// Under /run, ip keeps the names of network namespaces.
	for dir, kind := range map[string]string{"/proc": "proc", "/run": "tmpfs"} {
		if err := syscall.Mount(kind, dir, kind, syscall.MS_NOSUID|syscall.MS_NODEV|syscall.MS_NOEXEC, ""); err != nil {
			return fmt.Errorf("mount %s: %w", dir, err)
		}
	}
	if err := ip("", "link set lo up"); err != nil {
		return err
	}
	trial, err := newNetwork(0)
	if err != nil {
		return err
	}
	m := &Machine{Name: "trial", IP: trial.address(2)}
	if err := errors.Join(trial.attach(m), trial.command(m, "true").Run()); err != nil {
		return err
	}
	_, err = trial.drop(m, m, callsOnly)
	return err
}

// reapUntilDone is the first process of the PID namespace, whose exit ends all others.
func reapUntilDone(tests *exec.Cmd) int {
	tests.Stdout, tests.Stderr = os.Stdout, os.Stderr
	if err := tests.Start(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	for {
		var status syscall.WaitStatus
		if pid, _ := syscall.Wait4(-1, &status, 0, nil); pid == tests.Process.Pid {
			if status.Signaled() {
				fmt.Fprintln(os.Stderr, "a signal has ended the tests:", status.Signal())
			}
			return status.ExitStatus()
		}
	}
}
