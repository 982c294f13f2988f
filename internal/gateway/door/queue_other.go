//go:build !linux

package door

import (
	"net"
	"time"
)

// kernelQueue knows of no wait, and so refuses nothing.
type kernelQueue struct{ net.Listener }

func (kernelQueue) length() int                            { return 0 }
func (kernelQueue) limit(int)                              {}
func (kernelQueue) refuse(int) int                         { return 0 }
func (kernelQueue) inspect(net.Conn) (time.Duration, bool) { return 0, false }
