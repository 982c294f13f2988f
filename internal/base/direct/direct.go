// Package direct reads and writes TCP connections, and reads cached files, without telling Go's scheduler of each system call.
//
// The scheduler assumes that any call may block. So each one wakes its monitor thread, which then polls every 20 µs, and
// hands the caller's work to another thread if the kernel runs something else meanwhile. A socket of Go's never blocks,
// so for short calls all of that is waste. Waiting, deadlines, closing and errors stay those of package net.
package direct

import (
	"context"
	"net"

	"sluice.dev/sluice/internal/base/resend"
)

// Dial is resend.Dial, for a direct connection.
func Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := resend.Dial(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return Conn(conn), nil
}

// Listener returns a listener whose connections are direct.
func Listener(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Conn(conn), nil
}
