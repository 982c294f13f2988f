package rpc

import (
	"context"
	"crypto/tls"
	"net"

	"sluice.dev/sluice/internal/base/resend"
)

// Package resend hides most of what a lost packet costs. A call that is made to time the network must show all of it.

// NewTimingClient is NewClient for such calls.
func NewTimingClient(c Credentials) *Client { return NewClientThrough(c, new(net.Dialer).DialContext) }

// ShowLoss is for the handler of such a call.
func ShowLoss(ctx context.Context) { resend.After(resend.Usual, ctx.Value(connKey{})) }

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	resend.After(resend.Soon, conn) // A setting of the listener would miss the connections that came before the server began.
	return context.WithValue(ctx, connKey{}, conn)
}
