package gateway

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/direct"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/link"
)

// connectionLimit is wanted, or less if clients would otherwise take the
// descriptors that links and the store need.
func connectionLimit(wanted int64) int64 {
	const fewest = 64
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		available := int64(min(files.Cur, 1<<30))
		wanted = min(wanted, available-spareDescriptors(available))
	}
	return max(wanted, fewest)
}

// spareDescriptors is how many descriptors clients never get. A gateway has a link to each node, and a rollout may double the nodes.
func spareDescriptors(available int64) int64 {
	const forLinks, forTheRest = 2 * fleet.MaxNodes, 2048
	return min(available/6, forLinks+forTheRest)
}

// leastIdle is how long a connection must have been unused before it is closed without notice. A request may be on its way to any other.
const leastIdle = time.Second

// limitedListener accepts no connection beyond its limit. It makes room for each by closing the
// one that has been idle longest. If all are in use, answers tell their clients to close.
type limitedListener struct {
	net.Listener
	tokens                chan struct{}
	closed                chan struct{}
	closing               sync.Once
	sweepEvery, leastIdle time.Duration
	// wanted says that a connection waits for room.
	wanted atomic.Bool
	conns  sync.Map // Its keys are *countedConns.
	// idlest is what is left of the last sweep's finds, in order. Only Accept uses it, and swept.
	idlest []idleConn
	swept  time.Time
}

type idleConn struct {
	*countedConn
	since int64
}

// limitConnections returns the listener for server, whose Handler it wraps and whose ConnState and ConnContext it sets.
func limitConnections(listener net.Listener, limit int64, server *http.Server) *limitedListener {
	l := &limitedListener{
		Listener: listener, tokens: make(chan struct{}, limit), closed: make(chan struct{}), sweepEvery: 20 * time.Millisecond, leastIdle: leastIdle,
	}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, conn)
	}
	handler := server.Handler
	server.ConnState, server.Handler = noteState, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if l.wanted.Load() {
			w.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(w, r)
	})
	return l
}

// origin makes readings of the monotonic clock fit in a word.
var origin = time.Now()

// wrapper is a connection of TLS, or of package front.
type wrapper interface{ NetConn() net.Conn }

func unwrap(conn net.Conn) *countedConn {
	for wrapped, ok := conn.(wrapper); ok; wrapped, ok = conn.(wrapper) {
		conn = wrapped.NetConn()
	}
	return conn.(*countedConn)
}

func noteState(conn net.Conn, state http.ConnState) {
	var since time.Duration
	if state == http.StateIdle {
		since = time.Since(origin) + 1
	}
	unwrap(conn).idleSince.Store(int64(since))
}

type connKey struct{}

// connOf returns a request's connection.
func connOf(r *http.Request) *countedConn { return unwrap(r.Context().Value(connKey{}).(net.Conn)) }

func (l *limitedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// Linux wakes a blocked writer only once much of its queue has gone. Behind megabytes, a slow client would seem stalled.
	link.LimitUnsent(conn)
	defer l.wanted.Store(false)
	for {
		if len(l.tokens) == cap(l.tokens) && !l.closeIdlest() {
			l.wanted.Store(true)
		}
		select {
		case l.tokens <- struct{}{}:
			counted := &countedConn{Conn: direct.Conn(conn)}
			counted.release = sync.OnceFunc(func() {
				l.conns.Delete(counted)
				<-l.tokens
			})
			l.conns.Store(counted, nil)
			return counted, nil
		case <-l.closed:
			_ = conn.Close() // Nothing has been read from it.
			return nil, net.ErrClosed
		case <-time.After(l.sweepEvery):
		}
	}
}

// closeIdlest reports whether a connection had been idle for long enough to be closed.
func (l *limitedListener) closeIdlest() bool {
	unused := func(c idleConn) bool { return c.idleSince.Load() == c.since }
	// A sweep looks at every connection, so a crowd must not bring on one for each newcomer.
	if !slices.ContainsFunc(l.idlest, unused) && time.Since(l.swept) >= l.sweepEvery {
		defer func() { l.swept = time.Now() }()
		l.idlest = nil
		before := int64(time.Since(origin) - l.leastIdle)
		for key := range l.conns.Range {
			c := key.(*countedConn)
			if since := c.idleSince.Load(); since != 0 && since <= before {
				l.idlest = append(l.idlest, idleConn{c, since})
			}
		}
		slices.SortFunc(l.idlest, func(a, b idleConn) int { return cmp.Compare(a.since, b.since) })
	}
	i := slices.IndexFunc(l.idlest, unused)
	if i >= 0 {
		_ = l.idlest[i].Close() // If it was closed already, there is room too.
		l.idlest = l.idlest[i+1:]
	}
	return i >= 0
}

func (l *limitedListener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

type countedConn struct {
	net.Conn
	release func()
	// idleSince counts from origin, and is zero unless the connection is between requests.
	idleSince atomic.Int64
	in, out   turns

	mu sync.Mutex
	// readBy is the read deadline, unless that was set to interrupt a read or has been extended.
	readBy time.Time
}

const (
	// A deadline that is noticed this late has passed while the gateway was paused. What the client sent meanwhile is in time.
	overslept = 50 * time.Millisecond
	// wakingTime is how long the gateway then has to read that.
	wakingTime = time.Second
)

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n == 0 && errors.Is(err, os.ErrDeadlineExceeded) && c.extendIfOverslept() {
		n, err = c.Conn.Read(p)
	}
	c.in.moved.Add(int64(n))
	return n, err
}

func (c *countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.out.moved.Add(int64(n))
	return n, err
}

func (c *countedConn) extendIfOverslept() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readBy.IsZero() || time.Since(c.readBy) < overslept {
		return false
	}
	c.readBy = time.Time{}
	return c.Conn.SetReadDeadline(time.Now().Add(wakingTime)) == nil
}

func (c *countedConn) SetReadDeadline(at time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readBy = at; time.Until(at) <= 0 {
		c.readBy = time.Time{}
	}
	return c.Conn.SetReadDeadline(at)
}

func (c *countedConn) SetDeadline(at time.Time) error {
	return errors.Join(c.SetReadDeadline(at), c.SetWriteDeadline(at))
}

func (c *countedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}

func (c *countedConn) resetOnClose(reset bool) {
	seconds := -1
	if reset {
		seconds = 0
	}
	if tcp, ok := c.Conn.(interface{ SetLinger(int) error }); ok {
		_ = tcp.SetLinger(seconds) // If this fails, the connection is closed already.
	}
}

// CloseWrite lets net/http deliver an error to a client that is still sending.
func (c *countedConn) CloseWrite() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return nil
}
