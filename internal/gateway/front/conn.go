package front

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/handshake"
)

const (
	// mostBytes is the size of the longest request, with its body.
	mostBytes = 8 << 10
	// mostFields bounds a request's header, and the maps that an idle connection keeps.
	mostFields = 64
	// wholeWithin is how long a request has from its first byte to its last. net/http has the limits for slower ones.
	wholeWithin = 100 * time.Millisecond
	// watchAfter is when a connection begins to be read while its handler runs, to learn if the client leaves.
	// That costs a third of a request, so the waits of a busy moment must not bring it on.
	watchAfter = 500 * time.Millisecond
)

// The states of a connection.
const (
	waiting int32 = iota
	handling
	ended
)

type conn struct {
	listener *Listener
	raw      net.Conn
	state    atomic.Int32
	// in has what has been read and not served.
	in            []byte
	reads, writes deadline
	// blank is what each request begins as.
	blank   *http.Request
	gone    context.CancelFunc
	request request
	answer  answer

	// slow begins the watch.
	slow     *time.Timer
	watching sync.WaitGroup
	// mu orders the beginning of the watch and its end. While there is one, in is the watcher's.
	mu        sync.Mutex
	unwatched bool
}

func newConn(l *Listener, raw net.Conn) *conn {
	c := &conn{listener: l, raw: raw, in: make([]byte, 0, mostBytes)}
	ctx := context.Background()
	if l.server.ConnContext != nil {
		ctx = l.server.ConnContext(ctx, raw)
	}
	ctx, gone := context.WithCancel(ctx)
	blank := http.Request{Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{}, RemoteAddr: raw.RemoteAddr().String()}
	c.blank, c.gone = blank.WithContext(ctx), gone
	c.reads.set, c.writes.set = raw.SetReadDeadline, raw.SetWriteDeadline
	c.slow = time.AfterFunc(math.MaxInt64, c.watch) // Each request sets it.
	c.slow.Stop()
	c.answer = answer{conn: c, header: http.Header{}, out: bufio.NewWriter(c)}
	return c
}

// serve returns the connection as net/http is to have it, or nil if it is to be closed.
func (c *conn) serve() net.Conn {
	defer c.gone()
	server := c.listener.server
	defer func() {
		if p := recover(); p != nil && p != http.ErrAbortHandler { //nolint:errorlint // As in net/http, only the very value is quiet.
			server.ErrorLog.Printf("panic serving %s: %v\n%s", c.blank.RemoteAddr, p, debug.Stack())
		}
	}()
	if secure, ok := c.raw.(*tls.Conn); ok && !c.shakeHands(secure) {
		return secure // net/http meets the same error, or speaks HTTP/2.
	}
	for patience := server.ReadHeaderTimeout; ; patience = server.IdleTimeout {
		length, err := c.read(patience)
		if errors.Is(err, errUncommon) {
			if c.raw.SetDeadline(time.Time{}) != nil {
				return nil
			}
			return passOn(c.raw, c.in)
		}
		if err != nil || !c.state.CompareAndSwap(waiting, handling) || !c.handle(length) {
			return nil
		}
		if c.state.Store(waiting); c.listener.isClosed() {
			return nil
		}
		server.ConnState(c.raw, http.StateIdle)
	}
}

// shakeHands reports whether the client goes on in HTTP/1.1.
func (c *conn) shakeHands(secure *tls.Conn) bool {
	// A deadline that cannot be set means a closed connection, which the next read reports.
	_ = secure.SetDeadline(time.Now().Add(c.listener.server.ReadHeaderTimeout))
	err := handshake.Run(context.Background(), secure)
	_ = secure.SetDeadline(time.Time{})
	state := secure.ConnectionState()
	c.blank.TLS = &state
	return err == nil && (state.NegotiatedProtocol == "" || state.NegotiatedProtocol == "http/1.1")
}

// cut closes the connection without the last words of TLS, which could wait for the client.
func (c *conn) cut() {
	transport := c.raw
	if secure, ok := transport.(*tls.Conn); ok {
		transport = secure.NetConn()
	}
	_ = transport.Close() // It may be closed already.
}

// read waits for the next request, and returns its length.
func (c *conn) read(patience time.Duration) (length int, err error) {
	strays := 0
	if c.request.Method == http.MethodPost {
		strays = 4 // Some old clients add newlines to the body, and net/http skips this many bytes of them.
	}
	for begun, hurried := false, false; ; {
		for ; strays > 0 && len(c.in) > 0 && (c.in[0] == '\r' || c.in[0] == '\n'); strays-- {
			c.drop(1)
		}
		if len(c.in) == 0 {
			c.reads.move(time.Now().Add(patience))
		} else {
			if !begun {
				begun = true
				c.listener.server.ConnState(c.raw, http.StateActive)
			}
			if length, err = c.request.parse(c.in, c.blank); !errors.Is(err, errPartial) {
				return length, err
			}
			if !hurried {
				hurried = true
				c.reads.move(time.Now().Add(wholeWithin))
			}
		}
		if err := c.fill(); err != nil && len(c.in) > 0 {
			return 0, errUncommon // Even a request that is cut short may be owed an answer.
		} else if err != nil {
			return 0, err
		}
	}
}

// fill reads more, for which there must be room.
func (c *conn) fill() error {
	n, err := c.raw.Read(c.in[len(c.in):cap(c.in)])
	if c.in = c.in[:len(c.in)+n]; n > 0 {
		return nil
	}
	return err
}

func (c *conn) drop(n int) { c.in = c.in[:copy(c.in, c.in[n:])] }

// handle reports whether the connection can take another request.
func (c *conn) handle(length int) bool {
	c.drop(length)
	c.answer.reset(c.request.Method)
	c.watching.Add(1)
	c.slow.Reset(watchAfter)
	defer c.endWatch()
	c.listener.server.Handler.ServeHTTP(&c.answer, &c.request.Request)
	reusable := c.answer.finish()
	if c.blank.TLS != nil {
		c.writes.move(time.Time{}) // TLS also writes between answers, as when a client asks for new keys.
	}
	return reusable
}

// watchNow is for an answer that is to go on for long.
func (c *conn) watchNow() {
	if c.slow.Stop() {
		go c.watch()
	}
}

// watch ends the request's context if the client leaves.
func (c *conn) watch() {
	defer c.watching.Done()
	c.mu.Lock()
	late := c.unwatched
	if !late {
		c.reads.move(time.Time{})
	}
	c.mu.Unlock()
	for !late && len(c.in) < cap(c.in) {
		if err := c.fill(); err != nil {
			if !errors.Is(err, os.ErrDeadlineExceeded) {
				c.gone()
			}
			return
		}
	}
}

func (c *conn) endWatch() {
	if c.slow.Stop() {
		c.watching.Done()
		return
	}
	c.mu.Lock()
	c.unwatched = true
	c.reads.move(time.Now())
	c.mu.Unlock()
	c.watching.Wait()
	c.unwatched = false
}

// deadline spares a busy connection the moving of a timer for each request.
type deadline struct {
	mu  sync.Mutex
	set func(time.Time) error
	at  time.Time
}

// move leaves the deadline as it is, if that is earlier by under a hundredth of the time that is left.
func (d *deadline) move(to time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.at.IsZero() || to.IsZero() {
		if d.at.IsZero() == to.IsZero() {
			return
		}
	} else if early := to.Sub(d.at); early >= 0 && early < time.Until(to)/100 {
		return
	}
	d.at = to
	_ = d.set(to) // If this fails, so does the read or the write.
}
