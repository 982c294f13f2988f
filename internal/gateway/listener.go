package gateway

import (
	"cmp"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/direct"
	"sluice.dev/sluice/internal/protocol/link"
)

// connectionLimit is wanted, or less if clients would otherwise take the
// descriptors that links and the store need.
func connectionLimit(wanted int64) int64 {
	const fewest, mostReserved = 64, 2048
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		available := int64(min(files.Cur, 1<<30))
		wanted = min(wanted, available-min(available/8, mostReserved))
	}
	return max(wanted, fewest)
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
	// idlest is what is left of the last sweep's finds, in order. Only Accept uses it.
	idlest []idleConn
}

type idleConn struct {
	*countedConn
	since int64
}

// limitConnections returns the listener for server, whose Handler it wraps and whose ConnState it sets.
func limitConnections(listener net.Listener, limit int64, server *http.Server) *limitedListener {
	l := &limitedListener{
		Listener: listener, tokens: make(chan struct{}, limit), closed: make(chan struct{}), sweepEvery: 20 * time.Millisecond, leastIdle: leastIdle,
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

func noteState(conn net.Conn, state http.ConnState) {
	for wrapped, ok := conn.(wrapper); ok; wrapped, ok = conn.(wrapper) {
		conn = wrapped.NetConn()
	}
	var since time.Duration
	if state == http.StateIdle {
		since = time.Since(origin) + 1
	}
	conn.(*countedConn).idleSince.Store(int64(since))
}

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
	if !slices.ContainsFunc(l.idlest, unused) {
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
}

func (c *countedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver an error to a client that is still sending.
func (c *countedConn) CloseWrite() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return nil
}
