//go:build linux || darwin

package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// Uptime is the time since the machine booted, suspensions included. It takes a system call.
func Uptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(uptimeClock, &t) // It fails only for an unknown clock.
	return time.Duration(t.Nano())
}
