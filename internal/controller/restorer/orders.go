package restorer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/restore"
	"sluice.dev/sluice/internal/controller/restore/mail"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// This file gets orders to every range, and notices to every node.

// strandedRange is the failure of a sweep that needs a range which no node can serve.
type strandedRange struct{ reason string }

func (e strandedRange) Error() string { return e.reason }

// Unwrap makes it a conflict to the API.
func (e strandedRange) Unwrap() error { return fleet.ConflictError(e.reason) }

// lastingRefusal returns nil if an order that failed is worth repeating. Its words name no cell.
func lastingRefusal(node string, err error) error {
	refusal, refused := errors.AsType[*rpc.Error](err)
	switch {
	case errors.As(err, new(fleet.ConflictError)):
		return err
	case errors.Is(err, rpc.ErrTooLong):
		return fleet.ConflictError(fmt.Sprintf("node %s: %v", node, err))
	case !refused:
		return nil
	case refusal.Status == http.StatusBadRequest:
		return fleet.InvalidError(fmt.Sprintf("%.300s", refusal.Message))
	case refusal.Status == http.StatusUnprocessableEntity:
		return fleet.ConflictError(fmt.Sprintf("the history that node %s holds is damaged: restore cells one at a time, or from a backup", node))
	}
	return nil
}

// isLasting reports whether a step would only fail in the same way again.
func isLasting(err error) bool {
	return errors.As(err, new(fleet.ConflictError)) || errors.As(err, new(fleet.InvalidError))
}

// rangeOrder is the order that a sweep gives to each range.
type rangeOrder func(context.Context, cellops.Node, sweep.Order) error

// sweep is sweep.Run over the fleet as the leader sees it. An order is repeated unless a node has refused it for good.
func (s *Restorer) sweep(ctx context.Context, plan sweep.Plan, order rangeOrder, see func(sweep.Progress) error) (sweep.Progress, error) {
	var live sync.Map // each Node, by its name
	layout := func() sweep.Layout {
		nodes := s.Fleet.Nodes()
		for _, n := range nodes.Live {
			live.Store(n.Name, n)
		}
		return sweep.Layout{Holders: nodes.holders(), Stranded: nodes.Stranded}
	}
	visit := func(ctx context.Context, o sweep.Order) ([]keyspace.Range, error) {
		n, _ := live.Load(o.Node.Name)
		err := s.Fleet.Call(ctx, n.(Node), o.Patience, func(ctx context.Context, node cellops.Node) error { return order(ctx, node, o) })
		return nil, cmp.Or(lastingRefusal(o.Node.Name, err), sweep.Again(err))
	}
	return sweep.Run(ctx, s.Store.Clock, sweep.Job{Plan: plan, Layout: layout, Visit: visit, See: see})
}

// each returns a sweep for orders that count nothing. It fails if a wanted range is stranded. It calls explain with what holds it up.
func (s *Restorer) each(explain func(reason string)) mail.Each {
	return func(ctx context.Context, wanted func(keyspace.Range) bool, do func(context.Context, cellops.Node, keyspace.Range) error) error {
		order := func(ctx context.Context, node cellops.Node, o sweep.Order) error { return do(ctx, node, o.Range) }
		_, err := s.sweep(ctx, sweep.Plan{Wanted: wanted}, order, func(p sweep.Progress) error {
			explain(p.Reason)
			if p.Stranded {
				return strandedRange{p.Reason}
			}
			return nil
		})
		return err
	}
}

// Announce returns once every node acts on what the fleet's records now say of restores and holds.
func (s *Restorer) Announce(ctx context.Context) error {
	ctx, cancel := s.within(ctx)
	defer cancel()
	if _, err := s.all(ctx); err != nil {
		return err
	}
	return s.announce(ctx, sweep.Everywhere, func(string) {})
}

// announce returns once every live node has acknowledged the present notice, and the wanted ranges are all on such nodes.
// A node that was given up has by then lost those ranges, so nothing that it still does can take effect in them.
func (s *Restorer) announce(ctx context.Context, wanted sweep.Wanted, explain func(reason string)) error {
	notice := s.Notice()
	acknowledged := map[string]bool{}
	for {
		nodes := s.Fleet.Nodes()
		waiting := slices.DeleteFunc(slices.Clone(nodes.Live), func(n Node) bool { return acknowledged[n.Name] })
		reason := restore.Unserved(nodes.holders(), nodes.Stranded, wanted, 0)
		if len(waiting) == 0 && reason == "" {
			return nil
		}
		failures := make([]error, len(waiting))
		var calls sync.WaitGroup
		for i, n := range waiting {
			calls.Go(func() {
				failures[i] = s.Fleet.Call(ctx, n, timing.Copy.First, func(ctx context.Context, node cellops.Node) error { return node.Notify(ctx, *notice) })
			})
		}
		calls.Wait()
		progressed := false
		for i, n := range waiting {
			if failures[i] == nil {
				acknowledged[n.Name], progressed = true, true
			} else {
				reason = fmt.Sprintf("waiting for node %s: %.200v", n.Name, failures[i])
			}
		}
		explain(reason)
		if ctx.Err() != nil || !progressed && !s.sleep(ctx, timing.BusyTick) {
			return context.Cause(ctx)
		}
	}
}

// keepHoldNarrow tells each holder which cells of its ranges are in a plan, also of those that it gains, until ctx ends.
// A node that has not been told holds all of a range, which is safe.
func (s *Restorer) keepHoldNarrow(ctx context.Context, id int, moves []cellops.Move) {
	// told has, for each node, the ranges that it knows of. A node has one order under way at a time.
	told, busy := map[string]map[keyspace.Range]bool{}, sync.Map{}
	var calls sync.WaitGroup
	defer calls.Wait()
	for ok := true; ok; ok = s.sleep(ctx, timing.CalmTick) {
		for _, n := range s.Fleet.Nodes().Live {
			if _, underWay := busy.LoadOrStore(n.Name, true); underWay {
				continue
			}
			if told[n.Name] == nil {
				told[n.Name] = map[keyspace.Range]bool{}
			}
			known := told[n.Name]
			calls.Go(func() {
				defer busy.Delete(n.Name)
				s.narrowHold(ctx, n, id, moves, known)
			})
		}
	}
}

// narrowHold tells a node of its ranges that are not yet known to it, and adds them to known.
func (s *Restorer) narrowHold(ctx context.Context, n Node, id int, moves []cellops.Move, known map[keyspace.Range]bool) {
	order := cellops.NarrowHold{ID: id, Cells: map[keyspace.Range][]keyspace.Hash{}}
	for _, span := range n.Ranges {
		if known[span] {
			continue
		}
		order.Cells[span] = nil
		for _, m := range keyspace.Within(moves, span, cellops.Move.Hash) {
			order.Cells[span] = append(order.Cells[span], m.Hash())
		}
	}
	if len(order.Cells) == 0 {
		return
	}
	if s.Fleet.Call(ctx, n, timing.Copy.First, func(ctx context.Context, node cellops.Node) error { return node.NarrowHold(ctx, order) }) == nil {
		for span := range order.Cells {
			known[span] = true
		}
	}
}
