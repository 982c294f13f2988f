package owner

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/control"
)

// CheckOrder implements control.Server.
func (e *Engine) CheckOrder(o control.Order) error {
	if o.Target != e.Node.Name {
		return refusal("this is %s, not %s", e.Node.Name, o.Target)
	}
	return e.orders.check(o)
}

// obey checks an order, and takes the settings that it carries.
func (e *Engine) obey(o control.Order) error {
	if err := e.CheckOrder(o); err != nil {
		return err
	}
	e.Calendar.Follow(o.Clock)
	e.governor.Obey(o)
	if o.History != nil {
		e.historian.archivist.keep.Store(int64(*o.History))
	}
	return context.Cause(e.ctx)
}

// beginMove is obey for an order that may move or split ranges. The caller calls end once it can no longer do so.
func (e *Engine) beginMove(o control.Order) (end func(), err error) {
	if err := e.obey(o); err != nil {
		return nil, err
	}
	return e.orders.begin(o)
}

func refusal(format string, args ...any) error {
	return &rpc.Error{Status: http.StatusConflict, Message: fmt.Sprintf(format, args...)}
}

// Report implements control.Node.
func (e *Engine) Report(ctx context.Context, o control.ReportOrder) (control.Report, error) {
	if err := e.obey(o.Order); err != nil {
		return control.Report{}, err
	}
	e.copier.noteRest(o.AtRest)
	e.rewriter.all.Store(o.RewriteLeases)
	if o.Relays != nil {
		e.relays.Choose(o.Relays)
	}
	if o.Successor != nil {
		e.giver.expect(*o.Successor)
	}
	// The count comes first, so that the ranges show all that an order which it misses has done.
	abandoned := e.orders.settle(o)
	report := e.reporter.report(o)
	// Safeguard: reporting an abandoned order.
	report.Storage.Abandoned = abandoned
	report.Storage.FallenBehind = e.books.fallenBehind()
	if report.Storage.RangesVersion != o.KnownRanges {
		report.Storage.Handoff = e.giver.times.Load()
	}
	return report, nil
}

// Prepare implements control.Node.
func (e *Engine) Prepare(ctx context.Context, o control.PrepareOrder) error {
	if err := e.obey(o.Order); err != nil || o.From.Name == e.Node.Name {
		return err
	}
	e.receiver.noteDir(o.From, o.Dir)
	packs, err := e.Dial(o.From).Offer(ctx, Offer{o.Ranges, e.self()})
	if err != nil {
		return fmt.Errorf("ask %s for its packs: %w", o.From.Name, err)
	}
	return e.receiver.expect(ctx, Notice{From: o.From, To: e.Node.Name, Packs: packs})
}

// Handoff implements control.Node.
func (e *Engine) Handoff(ctx context.Context, o control.HandoffOrder) error {
	end, err := e.beginMove(o.Order)
	if err != nil {
		return err
	}
	defer end()
	stillWanted := func() error { return errors.Join(e.CheckOrder(o.Order), context.Cause(e.ctx)) }
	var moves errgroup.Group
	for _, move := range o.Moves {
		moves.Go(func() error { return e.giver.handOff(ctx, handover{move, o.MayWill, !o.Purging}, stillWanted) })
	}
	return moves.Wait()
}

// Acquire implements control.Node.
func (e *Engine) Acquire(ctx context.Context, o control.AcquireOrder) error {
	end, err := e.beginMove(o.Order)
	if err != nil {
		return err
	}
	return startTask(func() error {
		defer end()
		return e.taker.acquire(o)
	}).wait(ctx)
}

// Recover implements control.Node.
func (e *Engine) Recover(ctx context.Context, o control.RecoverOrder) error {
	end, err := e.beginMove(o.Order)
	if err != nil {
		return err
	}
	if o.Lost == e.Node.Name {
		end()
		return errors.New("a node cannot fence itself")
	}
	return e.taker.startRecovery(ctx, o, end).wait(ctx)
}

// Split implements control.Node.
func (e *Engine) Split(ctx context.Context, o control.SplitOrder) error {
	end, err := e.beginMove(o.Order)
	if err != nil {
		return err
	}
	defer end()
	return e.splitter.splitAll(ctx, o.Ranges)
}

// Retire implements control.Node.
func (e *Engine) Retire(_ context.Context, o control.Order) error {
	if err := e.obey(o); err != nil {
		return err
	}
	if held := e.table.retire(); held > 0 {
		return refusal("%s still holds %d leases", e.Node.Name, held)
	}
	e.checkpointer.wake()
	return nil
}
