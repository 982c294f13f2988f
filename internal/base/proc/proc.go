// Package proc identifies, watches and measures the processes of a Linux machine.
package proc

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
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

// Identify returns the ID of the process that has pid now.
func Identify(pid int) (ID, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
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
	Stopped       bool
	Parent        int
	Threads       int
	Started       uint64
	ResidentBytes int64
}

// ReadStat describes the process, or thread, that has pid now, or returns ErrGone.
func ReadStat(pid int) (Stat, error) {
	line, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH) {
		// A /proc mounted with hidepid also hides living processes.
		if errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) {
			return Stat{}, ErrGone
		}
	}
	if err != nil {
		return Stat{}, err
	}
	return parseStat(line)
}

// parseStat reads the fields that proc_pid_stat(5) numbers 3, 4, 20, 22 and 24.
func parseStat(line []byte) (Stat, error) {
	// Field 2 is a name in brackets, which the process chooses and which may hold anything.
	fields := strings.Fields(string(line[bytes.LastIndexByte(line, ')')+1:]))
	const first = 3
	if len(fields) <= 24-first {
		return Stat{}, fmt.Errorf("a process's stat has only %d fields", len(fields))
	}
	s := Stat{Zombie: fields[0] == "Z", Stopped: fields[0] == "T" || fields[0] == "t"}
	_, err := fmt.Sscan(fields[4-first]+" "+fields[20-first]+" "+fields[22-first]+" "+fields[24-first],
		&s.Parent, &s.Threads, &s.Started, &s.ResidentBytes)
	s.ResidentBytes *= int64(os.Getpagesize())
	return s, err
}

// numbers lists the processes, or threads, in a directory of /proc.
func numbers(dir string) (ids []int) {
	entries, _ := os.ReadDir(dir) // Without it, there are none to find.
	for _, entry := range entries {
		if id, err := strconv.Atoi(entry.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// Threads returns the IDs of a process's threads.
func Threads(pid int) []int { return numbers("/proc/" + strconv.Itoa(pid) + "/task") }

// Children returns the PIDs of this process's children.
func Children() []int {
	return slices.DeleteFunc(numbers("/proc"), func(pid int) bool {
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
	for _, pid := range numbers("/proc") {
		entry := "/proc/" + strconv.Itoa(pid)
		within := func() (string, bool) {
			cwd, _ := os.Readlink(entry + "/cwd") // It may have ended, or be another user's.
			return strings.TrimSuffix(cwd, " (deleted)"), strings.HasPrefix(cwd, dir+"/")
		}
		if _, ok := within(); !ok {
			continue
		}
		// All that counts is read after the ID, so it is that process's unless the ID is out of date.
		id, err := Identify(pid)
		theirs, _ := os.Stat(entry + "/root" + dir) // In a container, the path may mean another directory.
		arguments, _ := os.ReadFile(entry + "/cmdline")
		if cwd, ok := within(); ok && err == nil && os.SameFile(ours, theirs) {
			command, _, _ := strings.Cut(string(arguments), "\x00")
			found = append(found, Resident{id, command, cwd})
		}
	}
	return found
}

// Memory returns the machine's memory, and how much of it can be had without swapping.
func Memory() (total, available int64) {
	info, _ := os.ReadFile("/proc/meminfo") // Unknown amounts are zero.
	for line := range strings.Lines(string(info)) {
		var name string
		var kibibytes int64
		_, _ = fmt.Sscan(line, &name, &kibibytes)
		switch name {
		case "MemTotal:":
			total = kibibytes << 10
		case "MemAvailable:":
			available = kibibytes << 10
		}
	}
	return total, available
}

// Handle is a grip on one process, which need not be a child.
type Handle struct{ pidfd *os.File }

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
	handle, err := open(id.PID)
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
