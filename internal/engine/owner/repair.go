package owner

import (
	"context"
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

var errChanged = fmt.Errorf("%w: the range has changed meanwhile", engine.ErrAgain)

// repairer gives up what the store has lost of a range, when an operator says so.
//
// If the range knows its cells, only those with a lost block are overwritten, and a merge then drops the damaged packs.
// If it has lost an index, it is first salvaged: one swap replaces its packs with a merge of each cell's last whole state, and a gap.
// The gap keeps everybody but the repair out, on any node, until each cell has been told what has happened to it.
type repairer struct {
	*life
	books     *books
	inspector *inspector
	compactor *compactor
}

// repair implements engine.Repair.
type repair struct {
	*repairer
	holding *holding
	assessment
}

// BeginRepair implements engine.Repairer.
func (e *Engine) BeginRepair(ctx context.Context, of keyspace.Range, objects []string) (engine.Repair, error) {
	held := e.table.of([]keyspace.Range{of})
	if len(held) == 0 {
		return nil, e.table.movedError()
	}
	r, h := e.repairer, held[0]
	a, err := r.assess(ctx, h)
	if err != nil {
		return nil, err
	}
	// A gap has been given up already, by an earlier attempt or with a log.
	gaps := slices.DeleteFunc(slices.Clone(a.of.Value.Packs), func(p lease.Pack) bool { return !p.IsGap() })
	for _, key := range a.loss.Objects {
		if !slices.Contains(objects, key) && !slices.ContainsFunc(gaps, func(p lease.Pack) bool { return p.Key() == key }) {
			return nil, engine.ErrMoreDamage
		}
	}
	if a.salvaged != nil {
		if err := h.withTurn(ctx, func(ctx context.Context) error { return r.salvage(ctx, h, a) }); err != nil {
			return nil, err
		}
		merged, err := r.assess(ctx, h) // What is left is in other packs now.
		if err != nil {
			return nil, err
		}
		for name, image := range merged.left {
			if exists(a.left[name]) || !exists(image) {
				a.left[name] = image
			}
		}
	}
	return &repair{r, h, a}, nil
}

// withTurn runs work that gives way to a move or a split, as an erasure does.
func (h *holding) withTurn(ctx context.Context, work func(context.Context) error) error {
	if !h.takeTurn(ctx, forErasure) {
		return errChanged
	}
	defer h.endTurn()
	ctx, giveWay := context.WithCancel(ctx)
	defer giveWay()
	defer context.AfterFunc(h.tenure, giveWay)()
	h.mu.Lock()
	if h.rest.abandon = giveWay; h.rest.handoffs > 0 {
		giveWay()
	}
	h.mu.Unlock()
	if err := context.Cause(ctx); err == nil {
		if err = work(ctx); err == nil || ctx.Err() == nil {
			return err
		}
	}
	return fmt.Errorf("%w: %w", engine.ErrAgain, errGaveWay)
}

// salvage takes the place of a load, so that none brings in the packs which it replaces. The caller has the turn.
func (r *repairer) salvage(ctx context.Context, h *holding, a assessment) error {
	for {
		h.mu.Lock()
		loading, changed := h.loading, h.cells != nil || h.record.Revision != a.of.Revision
		if loading == nil && !changed {
			h.loading = startTask(func() error { return r.replacePacks(ctx, h, a) })
			own := h.loading
			h.mu.Unlock()
			<-own.done
			return own.err
		}
		h.mu.Unlock()
		if changed {
			return errChanged
		}
		if _ = loading.wait(ctx); ctx.Err() != nil { // The next look shows its outcome.
			return context.Cause(ctx)
		}
	}
}

func (r *repairer) replacePacks(ctx context.Context, h *holding, a assessment) error {
	job := &compaction{ctx: ctx, after: a.of, layers: a.salvaged, repairs: true}
	gap := damage.Pack{Pack: lease.GapAfter(a.of, r.Calendar.Now()), Met: r.Calendar.Now().UTC()}
	for _, f := range r.damage.of(h) {
		if f.Met.Before(gap.Met) { // It is no news to a rollout.
			gap.Met = f.Met
		}
	}
	gap.Cause = checkSize(gap.Pack).Error()
	current, err := a.of, r.compactor.save(h, job)
	if err == nil {
		next := current.Value
		next.Packs, next.History = nil, job.history.History
		for _, l := range job.merged {
			next.Packs = append(next.Packs, l.Pack)
		}
		// Safeguard: a salvaged range that stays closed.
		next.Packs = append(next.Packs, gap.Pack)
		if a.loss.AllHistory {
			lost := next.History.Newest.Max(r.stamp(r.number.get()))
			next.History = lease.History{Begun: true, Lost: lost, Newest: lost}
		}
		current, err = h.amend(r.life, current, next)
	}
	h.mu.Lock()
	if err != nil {
		h.loading = nil
		h.mu.Unlock()
		return err
	}
	h.record = current
	h.salvaged.Store(true)
	h.mu.Unlock()
	r.damage.add(gap, sparse.Span{}) // This node never reads it, and the repair may get no further.
	r.compactor.sweeper.schedule(h.sweepable())
	return r.books.loadIndexes(h, current.Value.Packs, nil)
}

// closedForRepair is the refusal of a range that has been salvaged, or nil.
func (h *holding) closedForRepair(ctx context.Context) error {
	if !h.salvaged.Load() || engine.IsRepair(ctx) {
		return nil
	}
	return packDamage{fmt.Errorf("%w: range %s has lost writes, and is closed until `sluice fleet repair` has ended", record.ErrDamaged, h.span)}
}

func (r *repair) Loss() damage.Loss { return r.loss }

func (r *repair) Left(cell string) (engine.Image, bool) {
	image, ok := r.left[cell]
	return image, ok
}

func (r *repair) Awaits(cell string) bool {
	h := r.holding
	found := r.damage.of(h)
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.closed() || h.salvaged.Load() || slices.ContainsFunc(found, func(f finding) bool {
		return f.flaws == nil || slices.ContainsFunc(f.flaws.blocks, func(b flawedBlock) bool { return b.cell == cell && b.lost && h.needs(f.Pack.Pack, b) })
	})
}

func (r *repair) Finish(ctx context.Context) error {
	if len(r.loss.Objects) == 0 {
		return nil
	}
	h := r.holding
	err := h.withTurn(ctx, func(ctx context.Context) error {
		r.books.checkpoint(h)
		if slices.ContainsFunc(r.damage.of(h), func(f finding) bool { return !f.IsGap() }) {
			if err := r.compactor.compactAll(ctx, h, &compaction{repairs: true}); err != nil {
				return err
			}
		}
		return r.reopen(h)
	})
	if err == nil {
		r.Log.Warn("gave up damaged data", "range", h.span, "objects", r.loss.Objects, "cells", len(r.loss.Cells))
		r.damage.failure.Store(nil)
	}
	return err
}

// reopen takes the gap out of a lease. The caller has the turn.
func (r *repairer) reopen(h *holding) error {
	current := h.lease()
	next := current.Value
	if next.Packs = slices.DeleteFunc(slices.Clone(next.Packs), lease.Pack.IsGap); len(next.Packs) < len(current.Value.Packs) {
		var err error
		if current, err = h.amend(r.life, current, next); err != nil {
			return err
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.record, h.layers = current, slices.DeleteFunc(slices.Clone(h.layers), func(l pack.Layer) bool { return l.Pack.IsGap() })
	if h.rest.until = r.clock.Now(); h.salvaged.Swap(false) {
		r.books.table.noteArrival(h)
	}
	return nil
}
