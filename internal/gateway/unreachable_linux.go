package gateway

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// isUnreachable reports whether a client's machine has acknowledged nothing for deadTime, though it was asked to. It is false if that cannot be told.
func isUnreachable(conn net.Conn) (unreachable bool) {
	tcp, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails if the connection is closed.
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			// The probes of a full window can be two minutes apart, and the answer to one may be on its way.
			unreachable = err == nil && (info.Retransmits > 1 || info.Probes > 1) && time.Duration(info.Last_ack_recv)*time.Millisecond >= deadTime
		})
	}
	return unreachable
}
