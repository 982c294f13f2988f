package rpc

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// lineIdle is how long an unused line keeps its connections. Nothing reads them meanwhile, so it cannot tell that the server has gone.
const lineIdle = 10 * time.Second

// Line is for many short calls to one server. The caller's own goroutine writes the request and reads the answer, which takes a third
// of the processor time of net/http's three. A server sees no difference.
type Line struct {
	client *Client
	addr   string
	header atomic.Pointer[lineHeader]

	mu     sync.Mutex
	idle   []*wire
	expiry *time.Timer
}

// Line returns a line to the server at addr. It needs no closing.
func (c *Client) Line(addr string) *Line { return &Line{client: c, addr: addr} }

// lineHeader has the lines that every request has while the token stays the same.
type lineHeader struct {
	token string
	lines []byte
}

func (l *Line) headerLines() []byte {
	token := l.client.credentials.Now().Token
	if known := l.header.Load(); known != nil && known.token == token {
		return known.lines
	}
	header := http.Header{"Host": {l.addr}}
	l.client.credentials.Authorize(header)
	var written bytes.Buffer
	_ = header.Write(&written) // A buffer takes everything.
	l.header.Store(&lineHeader{token, written.Bytes()})
	return written.Bytes()
}

// CallOn is Call on a line.
func CallOn[Out, In any](ctx context.Context, l *Line, path string, in In) (out Out, _ error) {
	request, err := json.Marshal(in)
	if err != nil {
		return out, err
	}
	answer, err := l.post(ctx, path, request)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == StatusUnproved {
		l.client.credentials.Prove(ctx, l.addr)
		answer, err = l.post(ctx, path, request)
	}
	if err != nil {
		return out, err
	}
	err = json.Unmarshal(answer, &out)
	return out, err
}

// CommandOn is Command on a line.
func CommandOn[In any](ctx context.Context, l *Line, path string, in In) error {
	_, err := CallOn[struct{}](ctx, l, path, in)
	return err
}

// post sends a request once only: a second sending might come long after its reason had passed.
func (l *Line) post(ctx context.Context, path string, body []byte) ([]byte, error) {
	w, err := l.take(ctx)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, w.close)
	response, err := w.exchange(path, l.headerLines(), body)
	var answer []byte
	if err == nil {
		w.allowed.N = 2*l.client.answerBytes + maxHeaderBytes // Chunks have heads.
		if err = RefusalIn(response); err == nil {
			answer, err = l.client.readAnswer(path, response.Body)
		}
	}
	switch open := stop(); {
	case err == nil && open && !response.Close && w.in.Buffered() == 0:
		l.keep(w)
	case open:
		w.close()
		l.hangUp() // The others may have broken too.
	case err != nil:
		err = context.Cause(ctx)
	}
	return answer, err
}

func (l *Line) take(ctx context.Context) (*wire, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	l.mu.Lock()
	if last := len(l.idle) - 1; last >= 0 {
		defer l.mu.Unlock()
		w := l.idle[last]
		l.idle = l.idle[:last]
		return w, nil
	}
	l.mu.Unlock()
	return l.dial(ctx)
}

func (l *Line) dial(ctx context.Context) (*wire, error) {
	conn, err := l.client.credentials.Dial(ctx, l.addr)
	if err != nil {
		return nil, err
	}
	w := &wire{conn: conn, allowed: io.LimitedReader{R: conn}}
	w.in = bufio.NewReader(&w.allowed)
	return w, nil
}

func (l *Line) keep(w *wire) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.idle = append(l.idle, w); l.expiry == nil {
		l.expiry = time.AfterFunc(lineIdle, l.hangUp)
	} else {
		l.expiry.Reset(lineIdle)
	}
}

func (l *Line) hangUp() {
	l.mu.Lock()
	idle := l.idle
	l.idle = nil
	l.mu.Unlock()
	for _, w := range idle {
		w.close()
	}
}

// wire is one connection of a line.
type wire struct {
	conn net.Conn
	// in reads conn, for as many bytes as are allowed.
	in      *bufio.Reader
	allowed io.LimitedReader
}

func (w *wire) close() { _ = w.conn.Close() } // Its call has failed, or there is none.

func (w *wire) exchange(path string, header, body []byte) (*http.Response, error) {
	request := make([]byte, 0, len(path)+len(header)+len(body)+64)
	request = append(append(append(append(request, "POST "...), path...), " HTTP/1.1\r\n"...), header...)
	request = strconv.AppendInt(append(request, "Content-Length: "...), int64(len(body)), 10)
	if _, err := w.conn.Write(append(append(request, "\r\n\r\n"...), body...)); err != nil {
		return nil, err
	}
	w.allowed.N = maxHeaderBytes
	response, err := http.ReadResponse(w.in, nil)
	if err != nil {
		return nil, fmt.Errorf("no answer to %s from %s: %w", path, w.conn.RemoteAddr(), err)
	}
	return response, nil
}
