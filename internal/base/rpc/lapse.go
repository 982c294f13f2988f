package rpc

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// A call can outlast the token that let it in, as a link or a stream does. A server hangs up on it when that token lapses.
// So a caller whose token has changed shows the new one for each call that it still has open, in a call of its own.

const (
	// ticketHeader is random, and names a call in that renewal.
	ticketHeader = "Sluice-Ticket"
	renewPath    = "/renew"
	// renewEvery and renewPatience allow for several attempts in the 10 s for which a rotation accepts a token that nobody sends any more.
	renewEvery    = time.Second
	renewPatience = 3 * time.Second
)

// admitted is a call that a Guard of this process has let in.
type admitted struct {
	by     Credentials
	conn   net.Conn
	ticket string
	// authorization is the newest that its caller has shown.
	authorization string
}

var open = struct {
	sync.Mutex
	calls map[*admitted]struct{}
}{calls: map[*admitted]struct{}{}}

// admit reports whether a request has a token that is accepted. If so, EndLapsedCalls knows of it until done is called.
func (c Credentials) admit(r *http.Request) (done func(), ok bool) {
	conn, served := r.Context().Value(connKey{}).(net.Conn)
	if c.now == nil || !served {
		return func() {}, c.Authorizes(r.Header)
	}
	call := &admitted{c, conn, r.Header.Get(ticketHeader), r.Header.Get("Authorization")}
	open.Lock()
	defer open.Unlock()
	if !c.accepts(call.authorization) {
		return nil, false
	}
	open.calls[call] = struct{}{}
	return func() {
		open.Lock()
		defer open.Unlock()
		delete(open.calls, call)
	}, true
}

// EndLapsedCalls hangs up on each call to this process whose token is no longer accepted. Call it after a change to what credentials are Following.
func EndLapsedCalls() {
	open.Lock()
	defer open.Unlock()
	for call := range open.calls {
		if !call.by.accepts(call.authorization) {
			_ = call.conn.Close() // It may be closed already.
		}
	}
}

// takeRenewal answers a request for renewPath.
func takeRenewal(r *http.Request) {
	ticket, authorization := r.URL.Query().Get("ticket"), r.Header.Get("Authorization")
	open.Lock()
	defer open.Unlock()
	for call := range open.calls {
		if ticket != "" && call.ticket == ticket && call.by.accepts(authorization) {
			call.authorization = authorization
		}
	}
}

// KeepAuthorized is Authorize for a call that may last. It shows each later token to the server at addr, until ctx ends or release is called.
func (c Credentials) KeepAuthorized(ctx context.Context, header http.Header, addr string) (release func()) {
	shown := c.Now().Token // The one that is sent is no older.
	c.Authorize(header)
	if c.now == nil {
		return func() {}
	}
	ticket := rand.Text()
	header.Set(ticketHeader, ticket)
	ctx, cancel := context.WithCancel(ctx)
	var check func()
	check = func() {
		if token := c.Now().Token; token != shown && c.renew(ctx, addr, ticket) {
			shown = token
		}
		if ctx.Err() == nil {
			time.AfterFunc(renewEvery, check)
		}
	}
	first := time.AfterFunc(renewEvery, check)
	return func() {
		cancel()
		first.Stop()
	}
}

// renew reports whether the server has the present token, or does not know of renewals.
func (c Credentials) renew(ctx context.Context, addr, ticket string) bool {
	ctx, cancel := context.WithTimeout(ctx, renewPatience)
	defer cancel()
	client := NewClient(c)
	defer client.Close()
	body, err := client.Stream(ctx, addr, renewPath+"?ticket="+ticket, nil)
	if err != nil {
		refusal, refused := errors.AsType[*Error](err)
		return refused && refusal.Status == http.StatusNotFound
	}
	return body.Close() == nil
}

// releasing returns an answer's body that also calls release when it is closed. That of an upgrade can still be written to.
func releasing(body io.ReadCloser, release func()) io.ReadCloser {
	wrapped := releasingBody{body, release}
	if w, upgraded := body.(io.Writer); upgraded {
		return struct {
			releasingBody
			io.Writer
		}{wrapped, w}
	}
	return wrapped
}

type releasingBody struct {
	io.ReadCloser
	release func()
}

func (b releasingBody) Close() error {
	b.release()
	return b.ReadCloser.Close()
}
