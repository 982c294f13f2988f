package traffic

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// idleLimit is shorter than any gateway keeps an idle connection.
const idleLimit = 45 * time.Second

var errUnsent = errors.New("not sent")

// pool makes HTTP/1.1 requests of one gateway. Unlike http.Transport, it never
// sends a request again unasked, which would hide a failure from the record.
type pool struct {
	addr string
	// secure is nil for plain HTTP.
	secure *tls.Config

	mu   sync.Mutex
	idle []*conn
}

type conn struct {
	net.Conn
	reader *bufio.Reader
	used   time.Time
}

func (p *pool) dial(ctx context.Context) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: 10 * time.Second}
	if p.secure != nil {
		return (&tls.Dialer{NetDialer: dialer, Config: p.secure}).DialContext(ctx, "tcp", p.addr)
	}
	return dialer.DialContext(ctx, "tcp", p.addr)
}

func (p *pool) get(ctx context.Context) (*conn, error) {
	p.mu.Lock()
	if last := len(p.idle) - 1; last >= 0 && time.Since(p.idle[last].used) < idleLimit {
		c := p.idle[last]
		p.idle = p.idle[:last]
		p.mu.Unlock()
		return c, nil
	} else if last >= 0 {
		go closeAll(p.idle) // The others have been idle for longer still.
		p.idle = nil
	}
	p.mu.Unlock()
	raw, err := p.dial(ctx)
	if err != nil {
		return nil, errors.Join(errUnsent, err)
	}
	return &conn{Conn: raw, reader: bufio.NewReader(raw)}, nil
}

func (p *pool) put(c *conn) {
	c.used = time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, c)
}

// closeIdle drops every idle connection.
func (p *pool) closeIdle() {
	p.mu.Lock()
	idle := p.idle
	p.idle = nil
	p.mu.Unlock()
	closeAll(idle)
}

func closeAll(conns []*conn) {
	for _, c := range conns {
		_ = c.Close()
	}
}

// exchange sends a whole request and returns the answer and its body. If it has to make a connection, it sets connecting.
func (p *pool) exchange(ctx context.Context, request []byte, timeout time.Duration, connecting *time.Duration) (*http.Response, []byte, error) {
	began := time.Now()
	c, err := p.get(ctx)
	if err != nil {
		return nil, nil, err
	}
	if c.used.IsZero() {
		*connecting = time.Since(began)
	}
	_ = c.SetDeadline(time.Now().Add(timeout)) // Only a closed connection refuses, and then so does Write.
	stop := context.AfterFunc(ctx, func() { _ = c.Close() })
	response, body, err := c.exchange(request)
	if stop() && err == nil && !response.Close {
		p.put(c)
		return response, body, nil
	}
	_ = c.Close()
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
