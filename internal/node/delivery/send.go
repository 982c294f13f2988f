package delivery

import (
	"cmp"
	"context"
	"errors"
	"time"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/routes"
)

// Relay takes a request to the node that holds its cell, given where this one last saw it go.
type Relay func(context.Context, *link.Request, *engine.MovedError) *link.Response

// NewRelay works for the view's life, so also after the node has retired.
func NewRelay(view *routes.View, config launch.Config) Relay {
	nodes := courier.New(view, config.Credentials, func(link.Outcome) {})
	handler := time.Duration(config.Limits.HandlerMillis) * time.Millisecond
	// Its sender tries again by itself, after a rest.
	patience := courier.Patience{Hold: courier.HoldTime, Total: link.RetryWindow + handler, Losses: 1}
	return func(ctx context.Context, r *link.Request, moved *engine.MovedError) *link.Response {
		view.Learn(moved.Routes)
		return nodes.Deliver(ctx, r, patience, func(context.Context, int64) error { return nil })
	}
}

// Sender takes parcels from a node to their cells.
type Sender struct {
	kernel *kernel.Live
	local  func(context.Context, *link.Request) (*link.Response, error)
	// Relay is nil on a node that can reach no other. It is set before the node holds any cell.
	Relay Relay
}

// NewSender gives local the parcels for the node's own cells.
func NewSender(k *kernel.Live, local func(context.Context, *link.Request) (*link.Response, error)) *Sender {
	return &Sender{kernel: k, local: local}
}

// Send takes a parcel to its cell, here or on another node. A confined node has no relay.
func (s *Sender) Send(ctx context.Context, cell string, kind link.Delivery, p Parcel, w Window) Receipt {
	r := &link.Request{Cell: cell, Errand: kind, Header: p.header(s.kernel.Engine.Release()), Body: p.encode(), Window: w}
	// This node's own load must not hold back a parcel for another's cell, so it looks where the cell is before it admits one.
	var response *link.Response
	err := s.kernel.Engine.Holds(ctx, cell)
	if !kernel.IsMoved(err) {
		response, err = s.local(ctx, r)
	}
	if moved, ok := errors.AsType[*engine.MovedError](err); ok && s.Relay != nil {
		s.addCauses(r, p)
		response = s.Relay(ctx, r, moved)
	} else if err != nil {
		response = kernel.OutcomeOf(err)
	}
	if response.Outcome != link.Answered {
		return Receipt{Reason: cmp.Or(response.Reason, "the cell is between nodes")}
	}
	body := codec.NewReader(response.Body)
	return Receipt{Taken: min(int(body.Int()), len(p.Items)), Status: response.Status, Reason: string(body.Bytes())}
}
