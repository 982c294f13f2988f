package front

import (
	"crypto/tls"
	"net"
	"sync/atomic"

	"sluice.dev/sluice/internal/base/threads"
)

// Secure returns a listener of TLS whose handshakes together compute on a quarter of the processors at most. When requests are
// held, their clients open connections by the thousand, and those would otherwise keep every request that can be served waiting.
func Secure(inner net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(rationing{inner, make(chan struct{}, max(threads.Cores()/4, 1))}, config)
}

type rationing struct {
	net.Listener
	turns chan struct{}
}

func (l rationing) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &rationedConn{Conn: conn, turns: l.turns}, nil
}

// rationedConn is what TLS reads and writes. A handshake has a turn from the end of one read until it
// next reads or writes, so a client that is slow to send or to receive keeps no other waiting.
type rationedConn struct {
	net.Conn
	turns           chan struct{}
	hasTurn, shaken atomic.Bool
}

func (c *rationedConn) NetConn() net.Conn { return c.Conn }

func (c *rationedConn) Read(p []byte) (int, error) {
	c.endTurn()
	n, err := c.Conn.Read(p)
	if n > 0 && !c.shaken.Load() {
		c.turns <- struct{}{}
		c.hasTurn.Store(true)
	}
	return n, err
}

func (c *rationedConn) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

func (c *rationedConn) endTurn() {
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		<-c.turns
	}
}

// handshake runs that of a connection, and then ends its rationing, if it came from Secure.
func handshake(secure *tls.Conn) error {
	if c, rationed := secure.NetConn().(*rationedConn); rationed {
		defer c.endTurn()
		defer c.shaken.Store(true)
	}
	return secure.Handshake()
}
