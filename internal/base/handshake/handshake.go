// Package handshake limits how many handshakes of TLS compute at once. When requests are held, clients open connections
// by the thousand, and their handshakes would otherwise keep every request that has a connection waiting.
package handshake

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"
)

// Turns lets some handshakes compute at a time. A handshake has a turn from the end of one read until it next
// reads or writes, so a peer that is slow to send or to receive keeps no other waiting.
type Turns struct {
	computing chan struct{}
	// door lets only one new handshake queue for a turn. So a handshake that has begun does not wait behind the whole crowd again.
	door           chan struct{}
	waiting, spent *atomic.Int64
}

// NewTurns leaves a quarter of a process's cores to its other work.
func NewTurns(cores int) Turns {
	return Turns{
		computing: make(chan struct{}, max(cores*3/4, 1)), door: make(chan struct{}, 1),
		waiting: new(atomic.Int64), spent: new(atomic.Int64),
	}
}

// Waiting counts the handshakes that wait for a turn.
func (t Turns) Waiting() int { return int(t.waiting.Load()) }

// Spent adds up the turns that have ended.
func (t Turns) Spent() time.Duration { return time.Duration(t.spent.Load()) }

// Server returns the server's end of a connection, which must be given to Run before any other use.
func (t Turns) Server(raw net.Conn, config *tls.Config) *tls.Conn {
	return tls.Server(&conn{Conn: raw, turns: t}, config)
}

// Client is Server for the other end.
func (t Turns) Client(raw net.Conn, config *tls.Config) *tls.Conn {
	return tls.Client(&conn{Conn: raw, turns: t, speaksFirst: true}, config)
}

// Run runs a connection's handshake. It takes turns if the connection came from Turns.
func Run(ctx context.Context, secure *tls.Conn) error {
	if c, rationed := secure.NetConn().(*conn); rationed {
		defer c.endTurn()
		defer c.shaken.Store(true)
		if c.speaksFirst {
			c.takeTurn()
		}
	}
	return secure.HandshakeContext(ctx)
}

// conn is what TLS reads and writes.
type conn struct {
	net.Conn
	turns              Turns
	speaksFirst, begun bool
	hasTurn, shaken    atomic.Bool
	turnBegan          time.Time
}

func (c *conn) NetConn() net.Conn { return c.Conn }

func (c *conn) Read(p []byte) (int, error) {
	c.endTurn()
	n, err := c.Conn.Read(p)
	if n > 0 && !c.shaken.Load() {
		c.takeTurn()
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

func (c *conn) takeTurn() {
	c.turns.waiting.Add(1)
	defer c.turns.waiting.Add(-1)
	if c.begun {
		c.turns.computing <- struct{}{}
	} else {
		c.turns.door <- struct{}{}
		c.turns.computing <- struct{}{}
		<-c.turns.door
	}
	c.begun, c.turnBegan = true, time.Now()
	c.hasTurn.Store(true)
}

func (c *conn) endTurn() {
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		c.turns.spent.Add(int64(time.Since(c.turnBegan)))
		<-c.turns.computing
	}
}
