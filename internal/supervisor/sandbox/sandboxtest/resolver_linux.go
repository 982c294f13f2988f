package sandboxtest

import (
	"errors"

	"golang.org/x/sys/unix"
)

// ActAsResolver makes the calls by which the C library looks a name up and Node.js prepares a fetch, and sends nothing.
func ActAsResolver() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	if _, _, errno := unix.Syscall6(unix.SYS_SENDMMSG, uintptr(socket), 0, 0, unix.MSG_NOSIGNAL, 0, 0); errno != 0 {
		return errno
	}
	_, err = unix.IoctlGetInt(socket, unix.TIOCINQ)
	if unix.SetsockoptInt(socket, unix.IPPROTO_IP, unix.IP_TTL, 1) == nil {
		err = errors.New("an option that no resolver needs was set")
	}
	return errors.Join(err, unix.SetsockoptInt(socket, unix.IPPROTO_IP, unix.IP_RECVERR, 1), unix.SetsockoptInt(socket, unix.IPPROTO_IP, unix.IP_TOS, 0))
}
