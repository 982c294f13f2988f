//go:build !race

package direct

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"sluice.dev/sluice/internal/base/threads"
)

// Conn returns a connection whose calls are direct, or conn itself if that is no TCP or Unix stream. What is read may start a long
// computation, which only the monitor thread can preempt. So reads are direct only while a timer keeps waking that thread.
func Conn(conn net.Conn) net.Conn {
	switch conn := conn.(type) {
	case *net.TCPConn:
		if c := newDirectConn(conn); c != nil {
			return &tcpConn{conn, c}
		}
	case *net.UnixConn:
		if c := newDirectConn(conn); c != nil {
			return c
		}
	}
	return conn
}

// tcpConn keeps the methods that only TCP has.
type tcpConn struct {
	*net.TCPConn
	direct *directConn
}

func (c *tcpConn) Read(p []byte) (int, error)  { return c.direct.Read(p) }
func (c *tcpConn) Write(p []byte) (int, error) { return c.direct.Write(p) }

type directConn struct {
	net.Conn
	in, out half
}

// newDirectConn returns nil for a connection that is not open.
func newDirectConn(conn interface {
	net.Conn
	syscall.Conn
},
) *directConn {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil
	}
	c := &directConn{Conn: conn}
	c.in.prepare(syscall.SYS_READ, "read", raw.Read, threads.Watched)
	c.out.prepare(syscall.SYS_WRITE, "write", raw.Write, func() bool { return true })
	return c
}

func (c *directConn) Write(p []byte) (written int, _ error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	if len(p) == 0 || len(p) > mostBytes {
		return c.Conn.Write(p)
	}
	for written < len(p) {
		n, err := c.out.move(c, p[written:])
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c *directConn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return c.Conn.Read(p)
	}
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	return c.in.move(c, p[:min(len(p), mostBytes)])
}

// half is one direction of a connection. It holds a call's arguments and results, so that no call allocates.
type half struct {
	op string
	// wait calls try each time that the socket may be ready, until it returns true.
	wait func(func(fd uintptr) bool) error
	try  func(fd uintptr) bool

	mu     sync.Mutex
	buffer []byte
	moved  uintptr
	errno  syscall.Errno
}

func (h *half) prepare(call uintptr, op string, wait func(func(uintptr) bool) error, direct func() bool) {
	h.op, h.wait, h.try = op, wait, func(fd uintptr) bool {
		for h.errno = syscall.EINTR; h.errno == syscall.EINTR; {
			if direct() {
				h.moved, _, h.errno = syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&h.buffer[0])), uintptr(len(h.buffer)))
			} else {
				h.moved, _, h.errno = syscall.Syscall(call, fd, uintptr(unsafe.Pointer(&h.buffer[0])), uintptr(len(h.buffer)))
			}
		}
		return h.errno != syscall.EAGAIN
	}
}

// move moves some of p, which is not empty. The caller has mu.
func (h *half) move(conn net.Conn, p []byte) (int, error) {
	h.buffer = p
	err := h.wait(h.try)
	h.buffer = nil
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		failure.Op = h.op // net/http goes by this name.
	}
	switch {
	case err != nil:
		return 0, err
	case h.errno != 0:
		return 0, &net.OpError{Op: h.op, Net: conn.LocalAddr().Network(), Source: conn.LocalAddr(), Addr: conn.RemoteAddr(), Err: os.NewSyscallError(h.op, h.errno)}
	case h.moved == 0:
		return 0, io.EOF
	}
	return int(h.moved), nil
}
