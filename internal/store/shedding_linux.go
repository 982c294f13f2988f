package store

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// abandonedAfterMillis spares a client that ends its half of a connection as soon as it has sent its request.
const abandonedAfterMillis = 500

// abandoned reports whether a connection's client has closed it, and sent its request long ago.
func abandoned(conn net.Conn) (gone bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // In doubt, it is served.
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			gone = err == nil && info.State != unix.BPF_TCP_ESTABLISHED && info.Last_data_recv >= abandonedAfterMillis
		})
	}
	return gone
}
