//go:build !linux

package resend

import (
	"syscall"
	"time"
)

func setWait(syscall.RawConn, time.Duration) {}
