// Package front serves the commonest requests ahead of net/http, for a fraction of the work: those of HTTP/1.1, with or without TLS,
// that are short, arrive whole and ask nothing of their connection. At the first request of any other kind, valid or not,
// net/http gets the connection and every byte of that request. So this package refuses nothing.
//
// A handler sees these differences:
//   - A request, its header and the answer's header are used again once the handler has returned.
//   - A request's context is its connection's. It may end up to watchAfter later than the client leaves.
//   - An answer without a Content-Length is chunked, and one without a Content-Type has none.
//   - Trailers must be declared. There are no 1xx answers, and no hijacking.
package front

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// Listener yields only the connections that need net/http.
type Listener struct {
	net.Listener
	server  *http.Server
	passed  chan accepted
	closed  chan struct{}
	closing sync.Once

	mu      sync.Mutex
	conns   map[*conn]struct{}
	serving sync.WaitGroup
}

type accepted struct {
	conn net.Conn
	err  error
}

// Listen begins to serve inner as server would, which must then Serve the result. It goes by the server's
// Handler, ReadHeaderTimeout, IdleTimeout, ConnState and ErrorLog, all of which must be set, and by any ConnContext. inner may be one of package tls.
func Listen(inner net.Listener, server *http.Server) *Listener {
	l := &Listener{
		Listener: inner, server: server, passed: make(chan accepted), closed: make(chan struct{}),
		conns: map[*conn]struct{}{},
	}
	go func() {
		for open := true; open; {
			if raw, err := inner.Accept(); err != nil {
				open = l.pass(accepted{err: err}) // The server decides whether to go on, and when.
			} else {
				l.start(raw)
			}
		}
	}()
	return l
}

func (l *Listener) start(raw net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isClosed() {
		_ = raw.Close() // Nothing has been read from it.
		return
	}
	c := newConn(l, raw)
	l.conns[c] = struct{}{}
	l.serving.Go(func() {
		rest := c.serve()
		l.mu.Lock()
		delete(l.conns, c)
		l.mu.Unlock()
		if rest == nil || !l.pass(accepted{conn: rest}) {
			_ = raw.Close() // It may be closed already.
		}
	})
}

// pass reports whether the server has taken a.
func (l *Listener) pass(a accepted) bool {
	select {
	case l.passed <- a:
		return true
	case <-l.closed:
		return false
	}
}

// Accept returns a connection of the inner listener, or one whose NetConn method gives that.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case a := <-l.passed:
		return a.conn, a.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *Listener) isClosed() bool {
	select {
	case <-l.closed:
		return true
	default:
		return false
	}
}

// Close also closes each connection, as soon as it has no request in progress.
func (l *Listener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	l.each(func(c *conn) {
		if c.state.CompareAndSwap(waiting, ended) {
			c.cut()
		}
	})
	return l.Listener.Close()
}

// Wait returns once the connections of a closed listener have ended. If ctx ends first, it cuts them off.
func (l *Listener) Wait(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		l.serving.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-ctx.Done():
		l.each((*conn).cut)
	}
}

func (l *Listener) each(f func(*conn)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c := range l.conns {
		f(c)
	}
}

// passOn returns raw as net/http is to have it.
func passOn(raw net.Conn, unserved []byte) net.Conn {
	passed := &passedConn{raw, unserved}
	if secure, ok := raw.(*tls.Conn); ok {
		return securePassedConn{passed, secure}
	}
	return passed
}

// securePassedConn has the method by which net/http fills in a request's TLS.
type securePassedConn struct {
	*passedConn
	secure *tls.Conn
}

func (c securePassedConn) ConnectionState() tls.ConnectionState { return c.secure.ConnectionState() }

// passedConn gives again what has been read from a connection and not served.
type passedConn struct {
	net.Conn
	unserved []byte
}

func (c *passedConn) NetConn() net.Conn { return c.Conn }

func (c *passedConn) Read(p []byte) (int, error) {
	if c.unserved == nil {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unserved)
	if c.unserved = c.unserved[n:]; len(c.unserved) == 0 {
		c.unserved = nil
	}
	return n, nil
}

// CloseWrite lets net/http deliver an error to a client that is still sending.
func (c *passedConn) CloseWrite() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return nil
}
