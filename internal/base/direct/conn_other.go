//go:build !linux || race

package direct

import "net"

// Conn returns conn. Only Linux has stable system calls, and the race detector learns from Go's own that a write precedes its read.
func Conn(conn net.Conn) net.Conn { return conn }
