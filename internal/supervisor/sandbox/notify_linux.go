//go:build amd64 || arm64

package sandbox

import (
	"errors"
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are the kernel's seccomp_notif, seccomp_notif_resp and seccomp_notif_addfd.
type (
	notification struct {
		id   uint64
		_    [2]uint32
		call int32
		_    uint32
		_    uint64
		args [6]uint64
	}
	response struct {
		id    uint64
		value int64
		errno int32
		flags uint32
	}
	addedFD struct {
		id                      uint64
		_, source, _, fileFlags uint32
	}
)

func socketPair() (ours, theirs *os.File, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	return os.NewFile(uintptr(pair[0]), "watcher"), os.NewFile(uintptr(pair[1]), "helper"), nil
}

// answerAll takes the filter's listener from the helper, and answers each call that it reports.
// It returns when no process is left under the filter.
func (w *Watcher) answerAll(helper *os.File) error {
	listener, err := receiveFD(helper)
	if err != nil {
		return err
	}
	defer unix.Close(listener)
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		_, err := unix.Poll(ready, -1)
		if err == nil && ready[0].Revents&unix.POLLHUP != 0 {
			return nil
		}
		var call notification
		if err == nil && ready[0].Revents&unix.POLLIN != 0 {
			if _, err = ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)); err == nil {
				err = w.answer(listener, call)
			}
		}
		// ENOENT means that a signal has interrupted the call, which the program then makes again.
		if err != nil && !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ENOENT) {
			return err
		}
	}
}

// answer decides by the call's registers alone, which the program cannot change meanwhile.
func (w *Watcher) answer(listener int, n notification) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	family, kind := int32(n.args[0]), int32(n.args[1])&^(unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
	tcpOrUDP := (family == unix.AF_INET || family == unix.AF_INET6) && (kind == unix.SOCK_STREAM || kind == unix.SOCK_DGRAM)
	switch {
	case !w.shut && n.call == unix.SYS_CONNECT:
		return respond(listener, response{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE})
	case !w.shut && n.call == unix.SYS_SOCKET && tcpOrUDP && len(w.lent) < mostLent:
		if err := w.lend(listener, n); err != nil {
			errno, _ := errors.AsType[unix.Errno](err)
			return respond(listener, response{id: n.id, errno: -int32(errno)})
		}
		return nil
	}
	w.attempts.Add(1)
	return respond(listener, response{id: n.id, errno: -int32(unix.EPERM)})
}

// lend makes the socket that a call asks for, and answers the call with it. Its errors are the kernel's.
func (w *Watcher) lend(listener int, n notification) error {
	socket, err := unix.Socket(int(int32(n.args[0])), int(int32(n.args[1]))|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	w.lent = append(w.lent, socket)
	added := addedFD{id: n.id, source: uint32(socket), fileFlags: unix.O_CLOEXEC}
	var number uintptr
	for number, err = 0, unix.EINTR; errors.Is(err, unix.EINTR); {
		number, err = ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&added))
	}
	if err != nil {
		return err
	}
	return respond(listener, response{id: n.id, value: int64(number)})
}

func respond(listener int, r response) error {
	for {
		if _, err := ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&r)); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func ioctl(fd int, request uintptr, argument unsafe.Pointer) (uintptr, error) {
	result, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(argument))
	if errno != 0 {
		return 0, errno
	}
	return result, nil
}

func receiveFD(socket *os.File) (int, error) {
	conn, err := net.FileConn(socket)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	control := make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := conn.(*net.UnixConn).ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return 0, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:n])
	if err != nil || len(messages) != 1 {
		return 0, errors.Join(err, errors.New("the helper sent no listener"))
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return 0, err
	}
	return fds[0], nil
}
