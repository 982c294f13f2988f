package owner

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// assessment is what a range has lost, and what is left of it.
type assessment struct {
	loss damage.Loss
	// left has the last whole states of the loss's cells, and of those that it may hide a deletion of.
	left map[string]engine.Image
	// salvaged, unless nil, is what can be merged of a range that cannot be loaded. It is of the lease in of.
	salvaged []pack.Layer
	of       lease.Record
}

// Damaged implements engine.Repairer.
func (e *Engine) Damaged() (ranges []keyspace.Range) {
	for _, h := range e.table.all() {
		h.mu.Lock()
		unloadable := h.cells == nil && h.failedLoads > 0
		h.mu.Unlock()
		if unloadable || len(e.damage.of(h)) > 0 {
			ranges = append(ranges, h.span)
		}
	}
	return ranges
}

// Loss implements engine.Repairer.
func (e *Engine) Loss(ctx context.Context, of keyspace.Range) (damage.Loss, error) {
	held := e.table.of([]keyspace.Range{of})
	if len(held) == 0 {
		return damage.Loss{}, e.table.movedError()
	}
	a, err := e.repairer.assess(ctx, held[0])
	return a.loss, err
}

// assess reads the damaged packs afresh, so that nothing is given up which has come back.
func (r *repairer) assess(ctx context.Context, h *holding) (a assessment, _ error) {
	a = assessment{loss: damage.Loss{Range: h.span}, left: map[string]engine.Image{}}
	unloadable := r.books.load(engine.ForRepair(ctx), h)
	if unloadable != nil && !errors.Is(unloadable, record.ErrDamaged) {
		return a, unloadable
	}
	h.mu.Lock()
	wreck := pack.Wreck{Layers: h.layers, PackBytes: r.MergedBytes}
	a.of = h.record
	h.mu.Unlock()
	if unloadable != nil {
		for _, p := range a.of.Value.Packs {
			index, err := r.books.library.index(ctx, p)
			if err != nil && !errors.Is(err, record.ErrDamaged) {
				return a, err
			}
			wreck.Layers = append(wreck.Layers, pack.Layer{Pack: p, Index: index})
		}
	}
	found, err := r.inspector.inspectAfresh(ctx, h)
	if err != nil {
		return a, err
	}
	wreck.Lost = lostIn(found)
	for _, f := range found {
		a.loss.Objects = append(a.loss.Objects, f.Key())
	}
	if unloadable == nil {
		r.assessLoaded(h, found, wreck, &a)
	} else if err := r.assessWreck(h, found, wreck, &a); err != nil {
		return a, err
	}
	a.noteDeletions()
	return a, r.damage.unfenced(ctx)
}

func lostIn(found []finding) func(lease.Pack, pack.Block) bool {
	type place struct {
		pack   lease.Pack
		offset int64
	}
	lost := map[place]bool{}
	for _, f := range found {
		for _, b := range f.flaws.blocks {
			lost[place{f.Pack.Pack, b.Offset}] = b.lost
		}
	}
	return func(p lease.Pack, b pack.Block) bool { return lost[place{p, b.Offset}] }
}

// assessWreck is for a range that cannot be loaded.
func (r *repairer) assessWreck(h *holding, found []finding, wreck pack.Wreck, a *assessment) error {
	for _, l := range wreck.Layers {
		if l.Index == nil && !slices.ContainsFunc(found, func(f finding) bool { return f.Pack.Pack == l.Pack && f.flaws.index }) {
			return errChanged
		}
	}
	if len(found) == 0 {
		if _, err := cellsOf(h.span, wreck.Layers); err == nil {
			return errChanged
		}
		a.loss.Objects = []string{lease.Key(h.span)} // It names packs that do not follow each other.
	}
	salvaged, keepsHistory := wreck.Salvage(h.span)
	a.salvaged, a.loss.Whole, a.loss.AllHistory = salvaged, true, !keepsHistory
	if keepsHistory {
		a.loss.Merged = a.of.Value.History.Newest.At
	}
	if a.loss.LostSince = anyTime; keepsHistory && !mayBeSalvaged(a.of.Value) {
		a.loss.LostSince = max(damage.LettersSince(a.loss.Merged), anyTime)
	}
	names := pack.Cells(wreck.Layers, h.span)
	slices.Sort(names)
	for _, name := range names {
		whole, all := pack.Pieces(salvaged, name), pack.Pieces(wreck.Layers, name)
		r.leave(a, name, all, whole)
		if len(whole) < len(all) || all[len(all)-1].Exists() {
			a.list(name)
		}
	}
	return nil
}

// anyTime is the LostSince of a range that does not know when its loss began.
const anyTime = 1

// mayBeSalvaged reports whether a lease's last merge may be that of an earlier attempt at its repair, and so later than what it has lost.
func mayBeSalvaged(l lease.Lease) bool {
	gap := slices.IndexFunc(l.Packs, lease.Pack.IsGap)
	return gap == 0 || gap > 0 && !l.Packs[gap-1].Fresh
}

// assessLoaded is for a range that knows its cells. If it has been salvaged, they may all have lost writes.
func (r *repairer) assessLoaded(h *holding, found []finding, wreck pack.Wreck, a *assessment) {
	if a.loss.Whole = h.salvaged.Load(); a.loss.Whole {
		a.loss.Merged, a.loss.LostSince = a.of.Value.History.Newest.At, anyTime
	}
	harmed, pasts := map[string]bool{}, map[string]bool{}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range found {
		for _, b := range f.flaws.within(h.span) {
			if b.lost && h.needs(f.Pack.Pack, b) {
				harmed[b.cell] = true
			} else if b.lost {
				pasts[b.cell] = true
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(h.cells)) {
		switch c := h.cells[name]; {
		case harmed[name]:
			r.leave(a, name, pack.Pieces(wreck.Layers, name), wreck.LastWhole(name))
			if image := h.image(r.life, c); !exists(image) {
				a.left[name] = image
			}
			a.list(name)
		case a.loss.Whole:
			image := h.image(r.life, c)
			image.Pieces = engine.PiecesOf(h.layers, name)
			if a.left[name] = image; exists(image) {
				a.list(name)
			}
		case pasts[name]:
			a.loss.Pasts = append(a.loss.Pasts, name)
		}
	}
}

// leave notes what is left of a cell. That is never a state from before a deletion that is known of, even if what the deletion left is lost.
func (r *repairer) leave(a *assessment, name string, all, whole []pack.Piece) {
	for _, p := range slices.Backward(all) {
		if len(whole) > 0 && p.Pack == whole[len(whole)-1].Pack {
			break
		}
		if !p.Exists() {
			whole = []pack.Piece{p}
			break
		}
	}
	if len(whole) > 0 {
		a.left[name] = r.imageOf(whole)
	}
}

func (a *assessment) noteDeletions() {
	for name, left := range a.left {
		if exists(left) {
			continue
		}
		if a.loss.Deleted == nil {
			a.loss.Deleted = map[string]int64{}
		}
		a.loss.Deleted[name] = left.Stamped
	}
}

func (a *assessment) list(name string) {
	c := damage.Cell{Name: name}
	if left := a.left[name]; exists(left) {
		c.Left, c.Commit = time.Unix(left.Stamped, 0).UTC(), left.Info.Commit
	}
	a.loss.Cells = append(a.loss.Cells, c)
}

func (r *repairer) imageOf(pieces []pack.Piece) engine.Image {
	last := pieces[len(pieces)-1]
	c, layers := cell{name: last.Cell}, make([]pack.Layer, len(pieces))
	c.become(last.Delta)
	for i, p := range pieces {
		layers[i] = pack.Layer{Pack: p.Pack, Index: pack.Index{p.Entry}}
	}
	return engine.Image{Info: c.info(), Holder: r.Node, Pieces: engine.PiecesOf(layers, c.name), Stamped: c.stamped}
}

// exists is false for a deleted cell, even if it has left a remnant.
func exists(image engine.Image) bool {
	return image.Info.Bytes > 0 && image.Info.Schema != cellops.NoSchema
}
