// Package remote calls an engine across a simulated network.
package remote

import (
	"bytes"
	"context"
	"errors"
	"io"

	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/world"
)

// Node is one process's view of another's engine. With no To, every call is refused.
type Node struct {
	From, To *world.Process
	// Engine and Reporter run in To, when a call arrives.
	Engine   func(context.Context) (*owner.Engine, error)
	Reporter func(*owner.Engine, context.Context, control.ReportOrder) (control.Report, error)
}

// Call runs f at the node.
func Call[In, Out any](ctx context.Context, n Node, verb, subject string, in In, f func(*owner.Engine, context.Context, In) (Out, error)) (Out, error) {
	var none Out
	if n.To == nil {
		return none, world.ErrRefused
	}
	return world.Call(ctx, world.Message{From: n.From, To: n.To, Verb: verb, Subject: subject}, func(ctx context.Context) (Out, error) {
		e, err := n.Engine(ctx)
		if err != nil {
			return none, err
		}
		return f(e, ctx, in)
	})
}

func command[In any](ctx context.Context, n Node, verb string, in In, f func(*owner.Engine, context.Context, In) error) error {
	_, err := Call(ctx, n, verb, "", in, func(e *owner.Engine, ctx context.Context, in In) (struct{}, error) {
		return struct{}{}, f(e, ctx, in)
	})
	return err
}

// Report implements control.Node.
func (n Node) Report(ctx context.Context, o control.ReportOrder) (control.Report, error) {
	return Call(ctx, n, "report", "", o, n.Reporter)
}

// Prepare implements control.Node.
func (n Node) Prepare(ctx context.Context, o control.PrepareOrder) error {
	return command(ctx, n, "prepare", o, (*owner.Engine).Prepare)
}

// Handoff implements control.Node.
func (n Node) Handoff(ctx context.Context, o control.HandoffOrder) error {
	return command(ctx, n, "handoff", o, (*owner.Engine).Handoff)
}

// Acquire implements control.Node.
func (n Node) Acquire(ctx context.Context, o control.AcquireOrder) error {
	return command(ctx, n, "acquire", o, (*owner.Engine).Acquire)
}

// Recover implements control.Node.
func (n Node) Recover(ctx context.Context, o control.RecoverOrder) error {
	return command(ctx, n, "recover "+o.Lost, o, (*owner.Engine).Recover)
}

// Split implements control.Node.
func (n Node) Split(ctx context.Context, o control.SplitOrder) error {
	return command(ctx, n, "split", o, (*owner.Engine).Split)
}

// Renumber implements control.Node.
func (n Node) Renumber(ctx context.Context, o control.RenumberOrder) error {
	return command(ctx, n, "renumber", o, (*owner.Engine).Renumber)
}

// Retire implements control.Node.
func (n Node) Retire(ctx context.Context, o control.Order) error {
	return command(ctx, n, "retire", o, (*owner.Engine).Retire)
}

// Offer implements owner.Peer.
func (n Node) Offer(ctx context.Context, o owner.Offer) ([]lease.Pack, error) {
	return Call(ctx, n, "offer", "", o, (*owner.Engine).Offer)
}

// Bequeath implements owner.Peer.
func (n Node) Bequeath(ctx context.Context, b owner.Bequest) error {
	return command(ctx, n, "bequeath", b, (*owner.Engine).Bequeath)
}

// Inherit implements owner.Peer.
func (n Node) Inherit(ctx context.Context, tails []owner.Tail) error {
	return command(ctx, n, "inherit", tails, (*owner.Engine).Inherit)
}

// Carry implements owner.Peer.
func (n Node) Carry(ctx context.Context, estate owner.Estate) error {
	return command(ctx, n, "carry", estate, (*owner.Engine).Carry)
}

// Settled implements owner.Peer.
func (n Node) Settled(ctx context.Context, span keyspace.Range) error {
	return command(ctx, n, "settled", span, (*owner.Engine).Settled)
}

// Serving implements owner.Peer.
func (n Node) Serving(ctx context.Context, name string) (bool, error) {
	serving, err := Call(ctx, n, "serving", "", name, (*owner.Engine).Serving)
	if errors.Is(err, world.ErrRefused) {
		return false, nil
	}
	return serving, err
}

// Expect implements owner.Peer.
func (n Node) Expect(ctx context.Context, notice owner.Notice) error {
	return command(ctx, n, "expect", notice, (*owner.Engine).Expect)
}

// Adopt implements owner.Peer.
func (n Node) Adopt(ctx context.Context, parcel owner.Parcel) error {
	return command(ctx, n, "adopt", parcel, (*owner.Engine).Adopt)
}

// ReadPack implements owner.Peer.
func (n Node) ReadPack(ctx context.Context, p lease.Pack) (io.ReadCloser, error) {
	return Call(ctx, n, "read", p.Key(), p, func(e *owner.Engine, ctx context.Context, p lease.Pack) (io.ReadCloser, error) {
		body, err := e.ReadPack(ctx, p)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		data, err := io.ReadAll(body)
		return io.NopCloser(bytes.NewReader(data)), err
	})
}
