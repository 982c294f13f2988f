// Package proc identifies, watches and measures the processes of a Linux machine.
package proc

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

var (
	// ErrGone means that the process has certainly ended.
	ErrGone = errors.New("the process has ended")
	// ErrOutOfSight means that the process was in another PID namespace, and may still run there.
	ErrOutOfSight = errors.New("the process is in another PID namespace")
)

// ID names one process for ever, although its PID is reused.
type ID struct {
	PID int `json:"pid"`
	// Started is in clock ticks since Boot.
	Started   uint64 `json:"started"`
	Boot      string `json:"boot"`
	Namespace string `json:"namespace"`
}

const bootFile = "/proc/sys/kernel/random/boot_id"

// Machine names this boot of the kernel, whose clocks all its processes and containers share. It is empty if that cannot be read.
func Machine() string {
	boot, _ := os.ReadFile(bootFile)
	return strings.TrimSpace(string(boot))
}

// Identify returns the ID of the process that has pid now.
func Identify(pid int) (ID, error) {
	boot, err := os.ReadFile(bootFile)
	if err != nil {
		return ID{}, fmt.Errorf("this needs Linux, with /proc mounted: %w", err)
	}
	namespace, err := os.Readlink("/proc/self/ns/pid")
	if err != nil {
		return ID{}, err
	}
	stat, err := ReadStat(pid)
	return ID{pid, stat.Started, strings.TrimSpace(string(boot)), namespace}, err
}

// Stat is what the kernel says of a process.
type Stat struct {
	// Zombie says that the main thread has ended. Others may still run.
	Zombie bool
	// Stopped says that a signal or a debugger has paused the thread that was asked about.
	Stopped bool
	// Runnable says that this thread has a core, or waits for one.
	Runnable      bool
	Parent        int
	Threads       int
	Started       uint64
	ResidentBytes int64
	// Processor is the processor time that it has used.
	Processor time.Duration
}

// ReadStat describes the process, or thread, that has pid now, or returns ErrGone.
func ReadStat(pid int) (Stat, error) {
	stat, err := statAt(procfs.DefaultMountPoint, pid)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH) {
		// A /proc mounted with hidepid also hides living processes.
		if errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) {
			return Stat{}, ErrGone
		}
	}
	return stat, err
}

func statAt(procDir string, pid int) (Stat, error) {
	procs, err := procfs.NewFS(procDir)
	if err != nil {
		return Stat{}, err
	}
	p, err := procs.Proc(pid)
	if err != nil {
		return Stat{}, err
	}
	s, err := p.Stat()
	return Stat{
		Processor: time.Duration(s.CPUTime() * float64(time.Second)),
		Zombie:    s.State == "Z", Stopped: s.State == "T" || s.State == "t", Runnable: s.State == "R",
		Parent: s.PPID, Threads: s.NumThreads, Started: s.Starttime, ResidentBytes: int64(s.ResidentMemory()),
	}, err
}

// pids takes a listing. If that failed, there are none to find.
func pids(listed procfs.Procs, _ error) []int {
	ids := make([]int, len(listed))
	for i, p := range listed {
		ids[i] = p.PID
	}
	return ids
}

// Threads returns the IDs of a process's threads.
func Threads(pid int) []int { return pids(procfs.AllThreads(pid)) }

// WantsCore reports whether one of a process's threads has a core, or waits for one.
func WantsCore(pid int) bool {
	threads := fmt.Sprintf("%s/%d/task", procfs.DefaultMountPoint, pid)
	return slices.ContainsFunc(Threads(pid), func(id int) bool {
		stat, _ := statAt(threads, id) // One that has ended wants none.
		return stat.Runnable
	})
}

// Children returns the PIDs of this process's children.
func Children() []int {
	return slices.DeleteFunc(pids(procfs.AllProcs()), func(pid int) bool {
		stat, err := ReadStat(pid)
		return err != nil || stat.Parent != os.Getpid()
	})
}

// Resident is a process, and the working directory that it has or had.
type Resident struct {
	ID ID
	// Command is its first argument.
	Command, Dir string
}

// Residents returns the visible processes that work somewhere under dir, even in a directory that has been deleted.
func Residents(dir string) (found []Resident) {
	dir, _ = filepath.EvalSymlinks(dir)
	ours, err := os.Stat(dir)
	if err != nil {
		return nil
	}
	all, _ := procfs.AllProcs() // Without /proc, there are none to find.
	for _, p := range all {
		within := func() (string, bool) {
			cwd, _ := p.Cwd() // It may have ended, or be another user's.
			return strings.TrimSuffix(cwd, " (deleted)"), strings.HasPrefix(cwd, dir+"/")
		}
		if _, ok := within(); !ok {
			continue
		}
		// All that counts is read after the ID, so it is that process's unless the ID is out of date.
		id, err := Identify(p.PID)
		theirs, _ := os.Stat(fmt.Sprintf("/proc/%d/root%s", p.PID, dir)) // In a container, the path may mean another directory.
		arguments, _ := p.CmdLine()
		if cwd, ok := within(); ok && err == nil && os.SameFile(ours, theirs) {
			found = append(found, Resident{id, append(arguments, "")[0], cwd})
		}
	}
	return found
}

// Handle is a grip on one process, which need not be a child.
type Handle struct {
	pidfd *os.File
	id    ID
}

// Find returns a handle on a process, or ErrGone, or ErrOutOfSight.
func Find(id ID) (*Handle, error) {
	self, err := Identify(os.Getpid())
	switch {
	case err != nil:
		return nil, err
	case self.Boot != id.Boot:
		return nil, ErrGone
	case self.Namespace != id.Namespace:
		return nil, ErrOutOfSight
	}
	// The handle comes first: if the PID is still the same process's afterwards, so is the handle.
	handle, err := open(id)
	if err != nil {
		return nil, err
	}
	stat, err := ReadStat(id.PID)
	if err == nil && stat.Started != id.Started {
		err = ErrGone
	}
	if err != nil {
		handle.Close()
		return nil, err
	}
	return handle, nil
}

// Kill sends SIGKILL, unless the process has ended.
func (h *Handle) Kill() { h.Signal(syscall.SIGKILL) }

// Close releases the handle, and interrupts Wait.
func (h *Handle) Close() { _ = h.pidfd.Close() }
