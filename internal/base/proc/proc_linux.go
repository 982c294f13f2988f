package proc

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

func open(id ID) (*Handle, error) {
	fd, err := unix.PidfdOpen(id.PID, 0)
	// The last two mean that the number now belongs to some process's thread.
	if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOENT) {
		return nil, ErrGone
	}
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return &Handle{os.NewFile(uintptr(fd), "pidfd"), id}, nil
}

// Wait returns nil once every thread of the process has ended. It does not reap a child.
func (h *Handle) Wait() error {
	raw, err := h.pidfd.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(func(fd uintptr) bool {
		for {
			ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			if !errors.Is(err, unix.EINTR) {
				return ready > 0
			}
		}
	})
}

// Status says how a process ended, once Wait has returned. /proc has that until the parent
// has reaped the process. From then on the handle does, but only since Linux 6.15.
func (h *Handle) Status() (status syscall.WaitStatus, known bool) {
	// A reader who may not trace the process is shown zero.
	if status = unreapedStatus(h.id); status != 0 {
		return status, true
	}
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	if raw, err := h.pidfd.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			known = unix.IoctlPidfdInfo(int(fd), &info) == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0
		})
	}
	return syscall.WaitStatus(info.Exit_code), known
}

// unreapedStatus reads the field of a process's stat that package procfs leaves out, or returns zero.
func unreapedStatus(id ID) syscall.WaitStatus {
	// These are the fields' numbers in proc_pid_stat(5). The name, which may hold anything, comes just before state.
	const state, startTime, exitCode = 3, 22, 52
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", id.PID)) // It may have been reaped.
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= exitCode-state || fields[startTime-state] != strconv.FormatUint(id.Started, 10) {
		return 0
	}
	status, _ := strconv.ParseUint(fields[exitCode-state], 10, 32)
	return syscall.WaitStatus(status)
}

// Signal sends sig, unless the process has ended.
func (h *Handle) Signal(sig syscall.Signal) {
	if raw, err := h.pidfd.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.PidfdSendSignal(int(fd), sig, nil, 0) })
	}
}

// AdoptOrphans makes this process the parent of each descendant whose own parent dies.
func AdoptOrphans() error { return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// Tied has a child get sig when this process dies, and no signal from the terminal. It has a session of its own, because Linux may
// share processor time equally among sessions: children in one would together get no more than a single node.
func Tied(sig syscall.Signal) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: sig}
}

// Discard frees the disk space of a file's first bytes, and leaves later offsets as they are.
func Discard(file *os.File, bytes int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, bytes)
}
