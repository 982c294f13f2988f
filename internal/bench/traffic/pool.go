package traffic

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/handshake"
)

const (
	// idleLimit is shorter than any gateway keeps an idle connection, and unusedLimit than it waits for a connection's first request.
	idleLimit, unusedLimit = 45 * time.Second, 10 * time.Second
	dialTime               = 10 * time.Second
	// orphanLimit keeps a failed dial from being charged to a later load.
	orphanLimit = 250 * time.Millisecond
)

var (
	errUnsent = errors.New("not sent")
	// handshakes take turns because real clients have a processor each: one that connects does not delay the others' answers.
	handshakes = handshake.NewTurns(runtime.GOMAXPROCS(0))
	// pooled counts the connections of all the process's pools, and those that are being made.
	pooled atomic.Int64
)

// pool makes requests of one gateway. Unlike http.Transport, it never sends a request again unasked, which would hide a failure from the record.
// Like http.Transport, it gives a request that finds no idle connection of HTTP/1.1 the first that is free, whether that is new or not.
type pool struct {
	addr string
	// secure is nil for plain HTTP.
	secure *tls.Config
	// shared is nil for HTTP/1.1, and otherwise takes the place of the fields below.
	shared *sharedConns

	mu   sync.Mutex
	idle []*conn
	// waiting has the requests that lack a connection, oldest first. There are never fewer dials.
	waiting []chan<- offer
	dials   int
	// orphan is the error of a dial whose request had got another connection. The next request gets it, or the record would not show it.
	orphan        error
	orphanExpires time.Time
}

type offer struct {
	conn *conn
	err  error
}

type conn struct {
	net.Conn
	reader  *bufio.Reader
	expires time.Time
}

func newPool(addr string, t Target) *pool {
	p := &pool{addr: addr, secure: t.HTTPS.config(t.Host)}
	if t.HTTP2 {
		p.shared = newSharedConns(addr, p.secure)
	}
	return p
}

// dial makes a connection of plain TCP if secure is nil.
func dial(ctx context.Context, addr string, secure *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil || secure == nil {
		return raw, err
	}
	secured := handshakes.Client(raw, secure)
	if err := handshake.Run(ctx, secured); err != nil {
		_ = raw.Close()
		return nil, err
	}
	return secured, nil
}

// get reports whether the request had to wait.
func (p *pool) get(ctx context.Context) (_ *conn, waited bool, _ error) {
	p.mu.Lock()
	if err := p.orphan; err != nil {
		if p.orphan = nil; time.Now().Before(p.orphanExpires) {
			p.mu.Unlock()
			return nil, false, err
		}
	}
	for len(p.idle) > 0 {
		c := p.idle[len(p.idle)-1]
		if p.idle = p.idle[:len(p.idle)-1]; time.Now().Before(c.expires) {
			p.mu.Unlock()
			return c, false, nil
		}
		go c.discard()
	}
	offered := make(chan offer, 1)
	if p.waiting = append(p.waiting, offered); p.dials < len(p.waiting) {
		p.dials++
		go p.grow(context.WithoutCancel(ctx))
	}
	p.mu.Unlock()
	select {
	case o := <-offered:
		return o.conn, true, o.err
	case <-ctx.Done():
		go func() {
			if o := <-offered; o.err == nil {
				o.conn.discard()
			}
		}()
		return nil, true, ctx.Err()
	}
}

// grow adds a connection. If it cannot, a request fails.
func (p *pool) grow(ctx context.Context) {
	pooled.Add(1)
	raw, err := dial(ctx, p.addr, p.secure)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.dials--; err == nil {
		p.free(&conn{raw, bufio.NewReader(raw), time.Now().Add(unusedLimit)})
	} else if pooled.Add(-1); p.dials < len(p.waiting) {
		p.answerOldest(offer{err: err})
	} else {
		p.orphan, p.orphanExpires = err, time.Now().Add(orphanLimit)
	}
}

func (p *pool) put(c *conn) {
	c.expires = time.Now().Add(idleLimit)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free(c)
}

// free needs mu.
func (p *pool) free(c *conn) {
	switch {
	case len(p.waiting) > 0:
		p.answerOldest(offer{conn: c})
	case pooled.Load() > int64(cap(inFlight)): // Another gateway's pool needs the descriptor.
		c.discard()
	default:
		p.idle = append(p.idle, c)
	}
}

// answerOldest needs mu.
func (p *pool) answerOldest(o offer) {
	p.waiting[0] <- o
	p.waiting = p.waiting[1:]
}

// closeIdle drops every idle connection.
func (p *pool) closeIdle() {
	if p.shared != nil {
		p.shared.closeIdle()
	}
	p.mu.Lock()
	idle := p.idle
	p.idle = nil
	p.mu.Unlock()
	for _, c := range idle {
		c.discard()
	}
}

// discard is called once for each connection.
func (c *conn) discard() {
	pooled.Add(-1)
	_ = c.Close()
}

// exchange sends a whole request, which is written as in HTTP/1.1, and returns the answer and its body. If it has to wait for a connection, it sets connecting.
func (p *pool) exchange(ctx context.Context, request []byte, timeout time.Duration, connecting *time.Duration) (*http.Response, []byte, error) {
	if p.shared != nil {
		return p.shared.exchange(ctx, request, timeout, connecting)
	}
	began := time.Now()
	c, waited, err := p.get(ctx)
	if err != nil {
		return nil, nil, errors.Join(errUnsent, err)
	}
	if waited {
		*connecting = time.Since(began)
	}
	_ = c.SetDeadline(time.Now().Add(timeout)) // Only a closed connection refuses, and then so does Write.
	stop := context.AfterFunc(ctx, func() { _ = c.Close() })
	response, body, err := c.exchange(request)
	if stop() && err == nil && !response.Close {
		p.put(c)
		return response, body, nil
	}
	c.discard()
	if timeout, ok := errors.AsType[net.Error](err); err != nil && (!ok || !timeout.Timeout()) {
		p.closeIdle() // The gateway is gone, and each of them would cost a request.
	}
	return response, body, err
}

func (c *conn) exchange(request []byte) (*http.Response, []byte, error) {
	if _, err := c.Write(request); err != nil {
		return nil, nil, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response, body, err
}
