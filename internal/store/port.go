package store

import (
	"net"
	"sync"
)

// sharedPort keeps a port open from one life of the store to the next, though the server of each closes its listener.
type sharedPort struct {
	addr     net.Addr
	arrivals chan arrival
	closed   chan struct{}
}

type arrival struct {
	conn net.Conn
	err  error
}

// sharePort accepts until close has been called, and listener closed.
func sharePort(listener net.Listener) *sharedPort {
	p := &sharedPort{addr: listener.Addr(), arrivals: make(chan arrival), closed: make(chan struct{})}
	go func() {
		for {
			conn, err := listener.Accept()
			select {
			case p.arrivals <- arrival{conn, err}:
			case <-p.closed:
				if err == nil {
					_ = conn.Close() // Nothing was written to it.
				}
				return
			}
		}
	}()
	return p
}

func (p *sharedPort) close() { close(p.closed) }

func (p *sharedPort) listener() net.Listener {
	return &portListener{port: p, closed: make(chan struct{})}
}

type portListener struct {
	port    *sharedPort
	closing sync.Once
	closed  chan struct{}
}

func (l *portListener) Addr() net.Addr { return l.port.addr }

func (l *portListener) Accept() (net.Conn, error) {
	select {
	case a := <-l.port.arrivals:
		return a.conn, a.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *portListener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return nil
}
