//go:build amd64 || arm64

package sandbox

import (
	"errors"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// harmlessCalls touch only the process itself, its descriptors, or paths that Landlock guards.
// Calls that change a file's mode, owner, times or attributes are absent: Landlock does not guard those.
var harmlessCalls = []uint32{
	// Files.
	unix.SYS_OPENAT, unix.SYS_CLOSE, unix.SYS_READ, unix.SYS_WRITE, unix.SYS_PREAD64, unix.SYS_PWRITE64,
	unix.SYS_READV, unix.SYS_WRITEV, unix.SYS_PREADV, unix.SYS_PWRITEV, unix.SYS_LSEEK, unix.SYS_SENDFILE,
	unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE, unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_FTRUNCATE, unix.SYS_FLOCK, unix.SYS_FADVISE64,
	unix.SYS_FSTAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_STATFS, unix.SYS_FSTATFS, unix.SYS_FACCESSAT,
	unix.SYS_FACCESSAT2, unix.SYS_READLINKAT, unix.SYS_GETDENTS64, unix.SYS_GETCWD, unix.SYS_CHDIR, unix.SYS_UMASK,
	unix.SYS_MKDIRAT, unix.SYS_UNLINKAT, unix.SYS_LINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2,
	unix.SYS_DUP, unix.SYS_DUP3, unix.SYS_PIPE2, unix.SYS_EXECVE,
	// Sockets that it has been given.
	unix.SYS_ACCEPT4, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_SHUTDOWN,
	unix.SYS_GETSOCKNAME, unix.SYS_GETPEERNAME, unix.SYS_GETSOCKOPT,
	// Waiting.
	unix.SYS_EPOLL_CREATE1, unix.SYS_EPOLL_CTL, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2, unix.SYS_EVENTFD2,
	unix.SYS_PPOLL, unix.SYS_PSELECT6, unix.SYS_FUTEX, unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_SCHED_YIELD,
	// Memory.
	unix.SYS_BRK, unix.SYS_MUNMAP, unix.SYS_MREMAP, unix.SYS_MPROTECT, unix.SYS_MADVISE, unix.SYS_MSYNC,
	// Threads, signals and timers.
	unix.SYS_EXIT, unix.SYS_EXIT_GROUP, unix.SYS_SET_TID_ADDRESS, unix.SYS_SET_ROBUST_LIST, unix.SYS_RSEQ,
	unix.SYS_RT_SIGACTION, unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGRETURN, unix.SYS_SIGALTSTACK, unix.SYS_RESTART_SYSCALL,
	unix.SYS_SETITIMER, unix.SYS_TIMER_CREATE, unix.SYS_TIMER_SETTIME, unix.SYS_TIMER_DELETE,
	// Facts.
	unix.SYS_GETPID, unix.SYS_GETPPID, unix.SYS_GETTID, unix.SYS_GETUID, unix.SYS_GETEUID, unix.SYS_GETGID, unix.SYS_GETEGID,
	unix.SYS_CLOCK_GETTIME, unix.SYS_CLOCK_GETRES, unix.SYS_GETTIMEOFDAY, unix.SYS_GETRANDOM, unix.SYS_GETRUSAGE,
	unix.SYS_GETRLIMIT, unix.SYS_SCHED_GETAFFINITY, unix.SYS_UNAME, unix.SYS_SYSINFO,
}

// rule allows a call if an argument, under a mask, has one of some values. The kernel reads
// no more than the low 32 bits of the arguments that are tested here.
type rule struct {
	call, argument, mask uint32
	values               []uint32
}

func rules(pid uint32) []rule {
	const whole, fionbio = ^uint32(0), 0x5421
	const namespaces = unix.CLONE_NEWNS | unix.CLONE_NEWCGROUP | unix.CLONE_NEWUTS | unix.CLONE_NEWIPC |
		unix.CLONE_NEWUSER | unix.CLONE_NEWPID | unix.CLONE_NEWNET
	return []rule{
		// Threads, but no processes. They share one table of descriptors, which the supervisor inspects.
		{unix.SYS_CLONE, 0, unix.CLONE_THREAD | unix.CLONE_FILES | namespaces, []uint32{unix.CLONE_THREAD | unix.CLONE_FILES}},
		{unix.SYS_KILL, 0, whole, []uint32{pid}},
		{unix.SYS_TGKILL, 0, whole, []uint32{pid}},
		{unix.SYS_PRLIMIT64, 0, whole, []uint32{0}},
		// Anonymous shared memory and stacks that grow would escape the limit on data.
		{unix.SYS_MMAP, 3, unix.MAP_SHARED | unix.MAP_ANONYMOUS | unix.MAP_GROWSDOWN | unix.MAP_HUGETLB, []uint32{0, unix.MAP_SHARED, unix.MAP_ANONYMOUS}},
		// F_SETOWN would have the kernel signal another process, and F_SETLEASE would block one.
		{unix.SYS_FCNTL, 1, whole, []uint32{
			unix.F_GETFD, unix.F_SETFD, unix.F_GETFL, unix.F_SETFL, unix.F_DUPFD, unix.F_DUPFD_CLOEXEC,
			unix.F_GETLK, unix.F_SETLK, unix.F_SETLKW, unix.F_OFD_GETLK, unix.F_OFD_SETLK, unix.F_OFD_SETLKW,
		}},
		// This is F_SETFL for O_NONBLOCK, as Node.js asks for it, and the number of bytes that wait to be read.
		{unix.SYS_IOCTL, 1, whole, []uint32{fionbio, unix.TIOCINQ}},
		// MSG_FASTOPEN would connect a socket anew.
		{unix.SYS_SENDTO, 3, unix.MSG_FASTOPEN, []uint32{0}},
		{unix.SYS_SETSOCKOPT, 1, whole, []uint32{unix.SOL_SOCKET, unix.IPPROTO_TCP}},
	}
}

// Offsets in the kernel's seccomp_data, on a little-endian machine.
const (
	callOffset      = 0
	archOffset      = 4
	argumentsOffset = 16
)

func load(offset uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
}

func verdict(action uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: action}
}

// when runs body if the loaded word equals value. What follows sees any word that body has loaded.
func when(value uint32, body ...unix.SockFilter) []unix.SockFilter {
	return append([]unix.SockFilter{{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: value, Jf: uint8(len(body))}}, body...)
}

// filter refuses every call that it does not name, and so those that later kernels add.
// If the program is watched, its watcher answers each call for a socket, a connection or a process.
func filter(pid uint32, watched bool) []unix.SockFilter {
	allowed, refused := verdict(unix.SECCOMP_RET_ALLOW), verdict(unix.SECCOMP_RET_ERRNO|uint32(unix.EPERM))
	program := []unix.SockFilter{
		load(archOffset),
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: auditArch, Jt: 1},
		verdict(unix.SECCOMP_RET_KILL_PROCESS),
		load(callOffset),
	}
	reachesOut, all := refused, rules(pid)
	if watched {
		reachesOut = verdict(unix.SECCOMP_RET_USER_NOTIF)
		all = append(all, rule{unix.SYS_SENDMSG, 2, unix.MSG_FASTOPEN, []uint32{0}}) // The helper needs it to reach the watcher.
		// The C library's resolver sends its two queries in one call, and gives up a server whose socket cannot be made to report errors.
		all = append(all, rule{unix.SYS_SENDMMSG, 3, unix.MSG_FASTOPEN, []uint32{0}})
		option := func(level, name uint32) []unix.SockFilter {
			return append([]unix.SockFilter{load(argumentsOffset + 8)}, when(level, append([]unix.SockFilter{load(argumentsOffset + 16)}, when(name, allowed)...)...)...)
		}
		reportErrors := slices.Concat(option(unix.IPPROTO_IP, unix.IP_RECVERR), option(unix.IPPROTO_IPV6, unix.IPV6_RECVERR))
		// Node.js's fetch throws if it cannot set a connection's type of service.
		typeOfService := slices.Concat(option(unix.IPPROTO_IP, unix.IP_TOS), option(unix.IPPROTO_IPV6, unix.IPV6_TCLASS))
		program = append(program, when(unix.SYS_SETSOCKOPT, append(slices.Concat(reportErrors, typeOfService), load(callOffset))...)...)
	}
	program = slices.Concat(program, when(unix.SYS_SOCKET, reachesOut), when(unix.SYS_CONNECT, reachesOut))
	for _, r := range all {
		otherwise := refused
		if r.call == unix.SYS_CLONE {
			otherwise = reachesOut
		}
		body := []unix.SockFilter{load(argumentsOffset + 8*r.argument), {Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: r.mask}}
		for _, value := range r.values {
			body = append(body, when(value, allowed)...)
		}
		program = append(program, when(r.call, append(body, otherwise)...)...)
	}
	for _, call := range slices.Concat(harmlessCalls, archCalls) {
		program = append(program, when(call, allowed)...)
	}
	// A filter cannot read clone3's flags. On this answer the C library uses clone.
	program = append(program, when(unix.SYS_CLONE3, verdict(unix.SECCOMP_RET_ERRNO|uint32(unix.ENOSYS)))...)
	return append(program, refused)
}

// restrictCalls confines the calling thread.
func restrictCalls(watcherFD int) error {
	instructions := filter(uint32(os.Getpid()), watcherFD != 0)
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	var flags uintptr
	if watcherFD != 0 {
		flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV // No signal makes a call begin again once the watcher has it.
	}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	switch {
	case errno != 0:
		return errno
	case watcherFD == 0:
		return nil
	}
	// The program must not keep the listener, with which it could allow its own calls.
	return errors.Join(unix.Sendmsg(watcherFD, []byte{0}, unix.UnixRights(int(listener)), nil, 0), unix.Close(int(listener)), unix.Close(watcherFD))
}
