//go:build amd64 || arm64

package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	niceness  = 10
	openFiles = 4096
	// stackBytes is also what the C library maps for each thread, which counts as data.
	stackBytes = 1 << 20
)

// become confines the calling thread, and replaces the process with the program.
func become(p plan) error {
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"lower the priority", func() error { return yield(p.Limits) }},
		{"drop privileges", dropPrivileges},
		{"restrict files with Landlock", func() error { return restrictFiles(p.Path, p.Dir, p.Limits, p.WatcherFD != 0) }},
		{"set limits", func() error { return setLimits(p.Limits) }},
		{"filter system calls with seccomp", func() error { return restrictCalls(p.WatcherFD) }},
	} {
		if err := step.run(); err != nil {
			return fmt.Errorf("cannot %s: %w", step.name, err)
		}
	}
	if p.Path == "" {
		return nil
	}
	return fmt.Errorf("cannot run the program: %w", syscall.Exec(p.Path, p.Args, p.Env))
}

// yield makes the process the first to go when memory runs out, and the last to get the CPU unless it is to keep its priority.
func yield(l Limits) error {
	// These files are missing or read-only on some machines, and isolation does not rest on them.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	if l.KeepPriority {
		return nil
	}
	if session, _ := unix.Getsid(0); session == os.Getpid() {
		// Where the scheduler groups by session, a thread's own niceness counts only within its session.
		_ = os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(niceness)), 0)
	}
	// The kernel gives 20 less the niceness.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err != nil || 20-priority >= niceness {
		return err
	}
	return unix.Setpriority(unix.PRIO_PROCESS, 0, niceness)
}

// dropPrivileges leaves root an ordinary owner of files. With no_new_privs, exec grants no capability back.
func dropPrivileges() error {
	var none [2]unix.CapUserData
	return errors.Join(
		unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0),
		unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]),
	)
}

func setLimits(l Limits) error {
	limits := map[int]uint64{unix.RLIMIT_CORE: 0, unix.RLIMIT_NOFILE: openFiles, unix.RLIMIT_STACK: cmp.Or(l.StackBytes, stackBytes)}
	if l.DataBytes > 0 {
		limits[unix.RLIMIT_DATA] = l.DataBytes
	}
	if l.FileBytes > 0 {
		limits[unix.RLIMIT_FSIZE] = l.FileBytes
	}
	for resource, most := range limits {
		var old syscall.Rlimit
		if err := syscall.Getrlimit(resource, &old); err != nil {
			return err
		}
		most = min(most, old.Max)
		if err := syscall.Setrlimit(resource, &syscall.Rlimit{Cur: most, Max: most}); err != nil {
			return err
		}
	}
	return nil
}
