package owner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/history"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Each part that is being rewritten is in memory twice.
const parallelErasures = 4

var errGaveWay = errors.New("the cell's range was about to move or split")

// eraser takes what a cell had out of the store and off the disk, without waiting for it to expire.
type eraser struct {
	*life
	table     *table
	books     *books
	compactor *compactor
	sweeper   *sweeper
	volumes   *volumes
	// rewriting has room for parallelErasures, over all calls.
	rewriting *semaphore.Weighted
}

// Erase implements engine.Engine.
func (e *Engine) Erase(ctx context.Context, cells ...string) error {
	return startTask(func() error { return e.eraser.erase(slices.Clone(cells)) }).wait(ctx)
}

// SweepPacks implements engine.Engine.
func (e *Engine) SweepPacks(ctx context.Context, erased ...keyspace.Hash) error {
	leases := map[keyspace.Range]lease.Record{}
	for _, hash := range erased {
		h := e.eraser.table.find(hash)
		if h == nil {
			return e.eraser.table.movedError()
		}
		l := h.sweepable()
		leases[l.Value.Range] = l
	}
	return startTask(func() error {
		_, err := e.eraser.sweeper.sweep(leases, false)
		for _, span := range slices.Sorted(maps.Keys(leases)) {
			// Safeguard: erasing parts of history that land late.
			err = errors.Join(err, e.eraser.eraseLateParts(leases[span], erased))
		}
		return err
	}).wait(ctx)
}

// Flush implements engine.Engine.
func (e *Engine) Flush(ctx context.Context, erased ...keyspace.Hash) error {
	err := e.checkpointer.flush(ctx)
	if err == nil {
		err = e.books.library.shelf.AwaitWrites(ctx)
	}
	e.eraser.dropCopies(erased)
	e.eraser.volumes.forget()
	if err == nil {
		err = e.books.library.shelf.AwaitWrites(ctx) // A write that began just before the drop removes its own file.
	}
	return err
}

// erase rewrites each range once, for all its cells.
func (e *eraser) erase(cells []string) error {
	for len(cells) > 0 {
		h := e.table.find(keyspace.HashOf(cells[0]))
		if h == nil {
			return e.table.movedError()
		}
		var here []string
		var hashes []keyspace.Hash
		cells = slices.DeleteFunc(cells, func(cell string) bool {
			hash := keyspace.HashOf(cell)
			if h.span.Contains(hash) {
				here, hashes = append(here, cell), append(hashes, hash)
			}
			return h.span.Contains(hash)
		})
		settled, living, err := e.settle(h, here)
		if err == nil {
			err = e.eraseHistory(settled, here, living)
		}
		if err == nil {
			err = e.sweeper.sweepNow(h.sweepable())
		}
		if err != nil {
			return e.unlessReplaced(e.ctx, settled, err)
		}
		e.dropCopies(hashes) // Or a peer could fetch one after its own flush.
	}
	return nil
}

// dropCopies spares those of other ranges, which a successor may have taken long to fetch.
func (e *eraser) dropCopies(erased []keyspace.Hash) {
	e.books.library.trials.clear()
	e.books.library.shelf.DropAllBut(e.table.packs(), func(p lease.Pack) bool { return !slices.ContainsFunc(erased, p.Range.Contains) })
}

// settle leaves all that the cells have so far in one merged pack, and the rest in volumes. It returns those that have anything.
func (e *eraser) settle(h *holding, cells []string) (_ lease.Record, living []string, _ error) {
	if err := e.books.load(e.ctx, h); err != nil {
		return h.lease(), nil, err
	}
	if !h.takeTurn(h.tenure, forErasure) {
		return h.lease(), nil, e.table.movedError()
	}
	defer h.endTurn()
	ctx, giveWay := context.WithCancel(h.tenure)
	defer giveWay()
	h.mu.Lock()
	if h.rest.abandon = giveWay; h.rest.handoffs > 0 {
		giveWay()
	}
	shown, logged := proof{journal: e.books.journal, committedAt: e.clock.Wary()}, false
	for _, cell := range cells {
		if c := h.cells[cell]; c != nil {
			shown.savedBy, logged = max(shown.savedBy, c.savedBy), logged || len(c.tail) > 0
		}
	}
	h.mu.Unlock()
	err := shown.Wait(ctx)
	if err == nil && logged {
		e.books.checkpoint(h)
	}
	pieces := func(cell string) []pack.Piece {
		h.mu.Lock()
		defer h.mu.Unlock()
		return pack.Pieces(h.layers, cell)
	}
	if err == nil && slices.ContainsFunc(cells, func(cell string) bool { return !tidy(pieces(cell), h.lease().Value) }) {
		err = e.compactor.compactAll(ctx, h, &compaction{erased: cells})
	}
	if errors.As(err, new(packDamage)) {
		err = cmp.Or(e.damage.refusal(h), err)
	}
	if err == nil {
		// Safeguard: erasing the pack of an abandoned commit.
		err = e.passAbandoned(h)
	}
	if ctx.Err() != nil {
		return h.lease(), nil, fmt.Errorf("%w: %w", engine.ErrAgain, errGaveWay)
	}
	return h.lease(), slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return len(pieces(cell)) == 0 }), err
}

// passAbandoned takes the lease to the revision of the last large commit that was given up. Until then a sweep spares its pack. The caller has the turn.
func (e *eraser) passAbandoned(h *holding) error {
	h.mu.Lock()
	current, abandoned := h.record, h.uploads.abandoned
	h.mu.Unlock()
	if current.Revision >= abandoned {
		return nil
	}
	return h.swapUnchanged(e.life)
}

// tidy reports whether a cell's pieces have only its present bytes, and no other lease names them.
func tidy(pieces []pack.Piece, l lease.Lease) bool {
	if pieces = slices.DeleteFunc(pieces, pack.Piece.IsSequel); len(pieces) != 1 {
		return len(pieces) == 0
	}
	p := pieces[0]
	return !p.Gone() && !p.Pack.Fresh && p.Pack.Range == l.Range
}

// eraseHistory rewrites the parts in place, since a sibling's lease may name those from before a split.
func (e *eraser) eraseHistory(settled lease.Record, cells, living []string) error {
	e.volumes.forget()
	defer e.volumes.forget()
	found, err := e.storedHistory(settled)
	if err != nil {
		return err
	}
	if cells, err = e.withoutLaterLives(found, cells, living); err != nil {
		return err
	}
	catalog := found.volumes()
	begins, boundaries, err := e.lastLives(catalog, living)
	if err == nil {
		err = e.saveBoundaries(settled, cells, living, boundaries)
	}
	if err != nil {
		return err
	}
	volumeOf := map[lease.Archive]int{}
	for i, volume := range catalog {
		for _, part := range volume.Parts {
			volumeOf[part] = i
		}
	}
	// order is negative if all that a part has of a cell is to go, and zero if only the steps until it was last emptied are.
	order := func(part lease.Archive, cell string) int {
		volume, named := volumeOf[part]
		begin, lives := begins[cell]
		switch {
		case !named || !lives:
			return -1
		// Of the hidden parts of one revision, any may be an abandoned one from before the cell was emptied.
		case 0 <= begin && begin < volume && volume < len(found.hidden) && byAge(part, found.hidden[begin]) == 0:
			return -1
		}
		return cmp.Compare(volume, begin)
	}
	err = e.rewrite(found.stored, cells, false, func(part lease.Archive, cell string) bool { return order(part, cell) < 0 })
	// The step that emptied a cell goes last: after a crash it is what shows where to stop.
	if err == nil && len(living) > 0 {
		err = e.rewrite(catalog.Parts(), living, true, func(part lease.Archive, cell string) bool { return order(part, cell) == 0 })
	}
	return err
}

// eraseLateParts takes the erased cells out of the parts that l does not name, such as those of an abandoned compaction.
// It rewrites them instead of deleting them, because a sibling's lease may name those from before a split. A part that
// l names cannot have landed late, and may have a cell's next life.
func (e *eraser) eraseLateParts(l lease.Record, erased []keyspace.Hash) error {
	e.volumes.forget()
	defer e.volumes.forget()
	found, err := e.storedHistory(l)
	if err != nil {
		return err
	}
	named := map[lease.Archive]bool{}
	for _, part := range found.volumes().Parts() {
		named[part] = true
	}
	var rewrites errgroup.Group
	rewrites.SetLimit(parallelParts)
	for _, name := range found.stored {
		if !named[name] {
			rewrites.Go(func() error { return e.eraseHashes(name, l.Value.Range, erased) })
		}
	}
	return errors.Join(rewrites.Wait(), e.eraseHidden(l.Value.Range, found.hidden))
}

// eraseHashes takes out of a part all that it has of those cells of span whose hashes are among erased.
func (e *eraser) eraseHashes(name lease.Archive, span keyspace.Range, erased []keyspace.Hash) error {
	part, err := e.volumes.part(e.ctx, name)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil // It has been swept since it was listed.
	} else if err != nil {
		return err
	}
	var cells []string
	for _, chapter := range part.Chapters {
		if span.Contains(chapter.Hash) && slices.Contains(erased, chapter.Hash) {
			cells = append(cells, chapter.Before.Name)
		}
	}
	if len(cells) == 0 {
		return nil
	}
	return e.rewritePart(name, cells, false)
}

// lastLives returns for each cell the position of the last volume in which it was emptied, or -1. If there is one, it also returns the boundary there.
func (e *eraser) lastLives(catalog history.Catalog, cells []string) (map[string]int, map[string]boundary, error) {
	if len(cells) == 0 {
		return nil, nil, nil
	}
	volumes, err := e.volumes.open(e.ctx, catalog)
	if err != nil {
		return nil, nil, err
	}
	begins, boundaries := map[string]int{}, map[string]boundary{}
	for _, cell := range cells {
		begins[cell] = -1
		for i, parts := range volumes {
			for _, part := range parts {
				if o, err := part.Outline(cell); err != nil {
					return nil, nil, err
				} else if o.Empties {
					begins[cell], boundaries[cell] = i, boundary{part.Name.Range, part.Name.Revision, o.LastLife}
				}
			}
		}
	}
	return begins, boundaries, nil
}

// saveBoundaries comes before any part is rewritten. A living cell that has none in found keeps that of its earlier erasure.
func (e *eraser) saveBoundaries(settled lease.Record, cells, living []string, found map[string]boundary) error {
	var saves errgroup.Group
	saves.SetLimit(parallelParts)
	for _, cell := range cells {
		b, ok := found[cell]
		if !slices.Contains(living, cell) {
			b, ok = boundary{Range: settled.Value.Range, Revision: settled.Revision}, true
		}
		if ok {
			saves.Go(func() error { return b.save(e.ctx, e.Store, cell) })
		}
	}
	return saves.Wait()
}

// partsUpTo lists the parts, named or not, that were written for a lease up to its revision, or for a range above it.
func (e *eraser) partsUpTo(l lease.Record) ([]lease.Archive, error) {
	var lists errgroup.Group
	stored := make([][]lease.Archive, l.Value.Range.Depth()+1)
	// Safeguard: erasing history from before a split.
	for r := l.Value.Range; r.Valid(); r = r.Parent() {
		lists.Go(func() error {
			listed, err := e.volumes.list(e.ctx, r)
			stored[r.Depth()] = slices.DeleteFunc(listed, func(a lease.Archive) bool { return a.IsCatalog || r == l.Value.Range && a.Revision > l.Revision })
			return err
		})
	}
	err := lists.Wait()
	return slices.Concat(stored...), err
}

// rewrite takes out of each part the cells that it concerns.
func (e *eraser) rewrite(parts []lease.Archive, cells []string, spare bool, concerns func(lease.Archive, string) bool) error {
	mentioned := make([][]string, len(parts))
	var looks, rewrites errgroup.Group
	looks.SetLimit(parallelParts)
	for i, name := range parts {
		looks.Go(func() error {
			if mentioned[i] = slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return !concerns(name, cell) }); len(mentioned[i]) == 0 {
				return nil
			}
			// One that cannot be read this way may be in the middle of another erasure.
			if part, err := e.volumes.part(e.ctx, name); err == nil {
				mentioned[i] = slices.DeleteFunc(mentioned[i], func(cell string) bool { return !part.Mentions(cell) })
			}
			return nil
		})
	}
	_ = looks.Wait() // None fails.
	for i, name := range parts {
		if len(mentioned[i]) > 0 {
			rewrites.Go(func() error { return e.rewritePart(name, mentioned[i], spare) })
		}
	}
	return rewrites.Wait()
}

func (e *eraser) rewritePart(name lease.Archive, cells []string, spare bool) error {
	if err := e.rewriting.Acquire(e.ctx, 1); err != nil {
		return context.Cause(e.ctx)
	}
	defer e.rewriting.Release(1)
	for {
		object, err := e.Store.Get(e.ctx, name.Key())
		data, changed := object.Data, false
		for i := 0; i < len(cells) && err == nil; i++ {
			var erased []byte
			if erased, err = history.Erase(name, data, cells[i], spare); erased != nil {
				data, changed = erased, true
			}
		}
		if changed && err == nil {
			err = e.volumes.put(e.ctx, name, data, bucket.Condition{IfMatch: object.ETag})
		}
		switch {
		case errors.Is(err, bucket.ErrNotFound):
			return nil
		case !errors.Is(err, bucket.ErrPrecondition):
			return err
		}
	}
}
