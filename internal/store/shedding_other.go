//go:build !linux

package store

import "net"

func abandoned(net.Conn) bool { return false }
