package control

import (
	"context"
	"errors"
	"net/http"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/base/threads"
)

// statusDamaged carries record.ErrDamaged.
const statusDamaged = http.StatusUnprocessableEntity

// Mount serves n on mux. Each order is checked before its method is called, so a refused one has no effect.
func Mount(mux *http.ServeMux, n Server) {
	rpc.Handle(mux, "/control/report", func(ctx context.Context, o ReportOrder) (Report, error) {
		if err := n.CheckOrder(o.Order); err != nil {
			return Report{}, err
		}
		return n.Report(ctx, o)
	})
	handleOrder(mux, n, "/control/prepare", n.Prepare)
	handleOrder(mux, n, "/control/handoff", n.Handoff)
	handleOrder(mux, n, "/control/acquire", n.Acquire)
	handleOrder(mux, n, "/control/recover", func(ctx context.Context, o RecoverOrder) error {
		err := n.Recover(ctx, o)
		if errors.Is(err, record.ErrDamaged) {
			return &rpc.Error{Status: statusDamaged, Message: err.Error()}
		}
		return err
	})
	handleOrder(mux, n, "/control/split", n.Split)
	handleOrder(mux, n, "/control/renumber", n.Renumber)
	handleOrder(mux, n, "/control/retire", n.Retire)
}

func handleOrder[O interface{ head() Order }](mux *http.ServeMux, n Server, path string, carryOut func(context.Context, O) error) {
	rpc.HandleCommand(mux, path, func(ctx context.Context, o O) error {
		// Safeguard: checking an order before its method.
		if err := n.CheckOrder(o.head()); err != nil {
			return err
		}
		threads.Hurry() // A rollout or a failover waits for each order.
		return carryOut(ctx, o)
	})
}

// remote uses a line, since every step of a rollout waits for a report from every node.
type remote struct{ line *rpc.Line }

// Dial returns the node that listens on addr.
func Dial(client *rpc.Client, addr string) Node { return remote{client.Line(addr)} }

func (r remote) Report(ctx context.Context, o ReportOrder) (Report, error) {
	return rpc.CallOn[Report](ctx, r.line, "/control/report", o)
}

func (r remote) Prepare(ctx context.Context, o PrepareOrder) error {
	return rpc.CommandOn(ctx, r.line, "/control/prepare", o)
}

func (r remote) Handoff(ctx context.Context, o HandoffOrder) error {
	return rpc.CommandOn(ctx, r.line, "/control/handoff", o)
}

func (r remote) Acquire(ctx context.Context, o AcquireOrder) error {
	return rpc.CommandOn(ctx, r.line, "/control/acquire", o)
}

func (r remote) Recover(ctx context.Context, o RecoverOrder) error {
	err := rpc.CommandOn(ctx, r.line, "/control/recover", o)
	if refusal, ok := errors.AsType[*rpc.Error](err); ok && refusal.Status == statusDamaged {
		return damage{err}
	}
	return err
}

// damage is record.ErrDamaged in another process's words.
type damage struct{ error }

func (d damage) Unwrap() []error { return []error{d.error, record.ErrDamaged} }

func (r remote) Split(ctx context.Context, o SplitOrder) error {
	return rpc.CommandOn(ctx, r.line, "/control/split", o)
}

func (r remote) Renumber(ctx context.Context, o RenumberOrder) error {
	return rpc.CommandOn(ctx, r.line, "/control/renumber", o)
}

func (r remote) Retire(ctx context.Context, o Order) error {
	return rpc.CommandOn(ctx, r.line, "/control/retire", o)
}
