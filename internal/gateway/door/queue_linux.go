package door

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// kernelQueue knows of no wait and refuses nothing, unless its listener is one of TCP.
type kernelQueue struct{ listener net.Listener }

// control calls f with a socket's descriptor, if it has one and is open.
func control(socket any, f func(fd int)) {
	if s, ok := socket.(syscall.Conn); ok {
		if raw, err := s.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { f(int(fd)) }) // It fails only for a closed socket.
		}
	}
}

func infoOf(socket any) (info unix.TCPInfo) {
	control(socket, func(fd int) {
		if got, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	})
	return info
}

// length is in a field that has another meaning for a connection.
func (q kernelQueue) length() int { return int(infoOf(q.listener).Unacked) }

// limit takes effect up to net.core.somaxconn.
func (q kernelQueue) limit(length int) {
	control(q.listener, func(fd int) { _ = unix.Listen(fd, length) }) // If it fails, the length stays.
}

// refuse costs a fraction of Accept and Close, since Go never hears of these connections. Its listeners do not block.
func (q kernelQueue) refuse(most int) (refused int) {
	control(q.listener, func(fd int) {
		for ; refused < most; refused++ {
			conn, _, errno := unix.Syscall6(unix.SYS_ACCEPT4, uintptr(fd), 0, 0, unix.SOCK_CLOEXEC, 0, 0)
			if errno != 0 {
				return
			}
			_ = unix.Close(int(conn)) // It is closed even if this fails.
		}
	})
	return refused
}

// inspect counts a client that has only stopped sending as one that has left. It could not finish a handshake.
func (kernelQueue) inspect(conn net.Conn) (waited time.Duration, left bool) {
	info := infoOf(conn)
	return time.Duration(info.Last_data_recv) * time.Millisecond, info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE
}
