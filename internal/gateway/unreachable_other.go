//go:build !linux

package gateway

import "net"

func isUnreachable(net.Conn) bool { return false }
