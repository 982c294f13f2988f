package resend

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func setWait(raw syscall.RawConn, wait time.Duration) {
	// A socket that refuses works as before.
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(wait.Microseconds()))
	})
}
