package owner

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// splitter halves held ranges.
type splitter struct {
	*life
	table *table
	books *books
}

func (s *splitter) splitAll(ctx context.Context, ranges []keyspace.Range) error {
	var splits errgroup.Group
	splits.SetLimit(parallelLeases)
	for _, h := range s.table.of(ranges) {
		splits.Go(func() error { return s.split(ctx, h) })
	}
	return splits.Wait()
}

// split needs no pause in serving: the halves keep the epoch, so the log's entries count for them too.
func (s *splitter) split(ctx context.Context, h *holding) error {
	if h.span.Depth() >= keyspace.MaxDepth {
		return fmt.Errorf("range %s is as small as a range can be", h.span)
	}
	// The halves of a range that cannot be loaded are as damaged as it is.
	if err := s.books.load(ctx, h); err != nil && !errors.As(err, new(packDamage)) {
		return err
	}
	if !h.takeTurn(ctx, forSplit) {
		return context.Cause(ctx)
	}
	defer h.endTurn()
	current := h.lease()
	final := current.Value
	final.Split = true
	current, err := h.amend(s.life, current, final)
	if err != nil {
		return err
	}
	halves, err := lease.FinishSplit(s.ctx, s.Store, current)
	for _, half := range halves {
		if err == nil && half.Value.Epoch != h.epoch {
			err = fmt.Errorf("%w: range %s was taken", engine.ErrFenced, half.Value.Range)
		}
	}
	if err != nil {
		s.stop(err)
		return err
	}

	s.table.split(h, func() [2]*holding { return [2]*holding{s.inherit(h, halves[0]), s.inherit(h, halves[1])} })
	return nil
}

// inherit returns the holding of one half of h. The caller has h.mu.
func (s *splitter) inherit(h *holding, l lease.Record) *holding {
	half := newHolding(s.life, l, h.giver)
	half.origin, half.forgotten = h.origin, h.forgotten
	half.salvaged.Store(h.salvaged.Load())
	half.arrival.Store(h.arrival.Load())
	half.stock = stock{partial: h.stock.partial, owed: slices.Clone(h.stock.owed)}
	if h.cells == nil {
		half.failedLoads = h.failedLoads
		return half
	}
	half.layers, half.cells, half.timers, half.owingClose = h.layers, map[string]*cell{}, map[*cell]struct{}{}, map[*cell]struct{}{}
	for name, c := range h.cells {
		if half.span.Contains(keyspace.HashOf(name)) {
			half.count(c)
		}
	}
	for _, commit := range h.tail {
		if half.cells[commit.Cell] != nil {
			half.tail, half.tailBytes = append(half.tail, commit), half.tailBytes+weight(commit.Patch)
		}
	}
	return half
}
