package owner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/history"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// historyTries allows for a compaction and an erasure during one read.
const historyTries = 3

// historian reads the past. It pins nothing: when what it reads is replaced, it starts again.
type historian struct {
	*life
	table     *table
	books     *books
	archivist *archivist
}

// Reach implements engine.Historian.
func (e *Engine) Reach(cell string) int64 {
	h := e.table.find(keyspace.HashOf(cell))
	if h == nil {
		return 0
	}
	return e.historian.archivist.retention().Reach(h.lease().Value.History)
}

// snapshot is what a holding had at one moment.
type snapshot struct {
	history.Record
	holding   *holding
	lease     lease.Record
	retention history.Retention
}

// subject is what a read is about: one cell, or else a range.
type subject struct {
	cell string
	span keyspace.Range
}

func ofCell(name string) subject {
	return subject{name, keyspace.At(keyspace.HashOf(name), keyspace.MaxDepth)}
}

// gather returns a snapshot without its volumes, once all that it has of the subject is saved.
func (r *historian) gather(ctx context.Context, s subject) (snapshot, error) {
	h := r.table.find(s.span.First())
	if h == nil || !h.span.Covers(s.span) {
		return snapshot{}, r.table.movedError()
	}
	err := r.books.load(ctx, h)
	if err == nil {
		// Such a commit has its stamp already, like one in the log that is not saved yet.
		// Safeguard: a past with the large commits that are under way.
		err = h.awaitUploads(ctx, s.span)
	}
	h.mu.Lock()
	if h.closed() || h.tenure.Err() != nil {
		h.mu.Unlock()
		return snapshot{}, r.table.awaitMove(ctx, h)
	}
	d := snapshot{Record: history.Record{Layers: h.layers}, holding: h, lease: h.record}
	tail, shown := h.tail, h.proofOf(proof{journal: r.books.journal, committedAt: r.clock.Wary()})
	var inherited []patch.Delta
	if h.legacy != nil {
		// Safeguard: a past with the inherited tail.
		inherited = h.legacy.commits
	}
	h.mu.Unlock()
	if err != nil {
		return d, err
	}
	for _, commit := range inherited {
		if s.cell == "" || commit.Cell == s.cell {
			d.Tail = append(d.Tail, commit)
		}
	}
	for i := range tail {
		if s.cell == "" || tail[i].Cell == s.cell {
			d.Tail, shown.savedBy = append(d.Tail, tail[i].Delta), tail[i].slot+1
		}
	}
	d.retention = r.archivist.retention()
	// Safeguard: a past that is saved.
	return d, shown.Wait(ctx)
}

// consult calls read with the volumes that reach back to a point, or with all if that is nil.
func (r *historian) consult(ctx context.Context, s subject, at *cellops.Point, read func(snapshot) error) error {
	if at != nil && !at.IsExact() {
		if err := r.archivist.Calendar.Await(ctx, at.At); err != nil {
			return err
		}
	}
	for try := 1; ; try++ {
		d, err := r.gather(ctx, s)
		if err == nil && at != nil {
			err = d.retention.Covers(d.lease.Value.History, *at)
		}
		if err != nil {
			return err
		}
		if d.Volumes, err = r.volumesOf(ctx, d.lease.Value.History, at); err == nil {
			err = read(d)
		}
		if !errors.Is(err, record.ErrDamaged) {
			return err
		}
		if r.archivist.volumes.forget(); try >= historyTries {
			return r.unlessReplaced(ctx, d.lease, err)
		}
	}
}

// unlessReplaced tells damage from the work of a later revision of a lease, which this node may not know of.
func (l *life) unlessReplaced(ctx context.Context, read lease.Record, err error) error {
	if !errors.Is(err, record.ErrDamaged) {
		return err
	}
	now, failure := lease.ReadStored(ctx, l.Store, read.Value.Range)
	if failure == nil && now.Revision != read.Revision {
		return fmt.Errorf("%w: the range has changed meanwhile", engine.ErrAgain)
	}
	return cmp.Or(failure, err)
}

func (r *historian) volumesOf(ctx context.Context, h lease.History, at *cellops.Point) ([][]history.Part, error) {
	if at != nil && !at.Precedes(h.Newest) {
		return nil, nil
	}
	catalog, err := r.archivist.volumes.catalog(ctx, h)
	if err != nil {
		return nil, err
	}
	if at != nil {
		catalog = catalog.From(*at)
	}
	return r.archivist.volumes.open(ctx, catalog)
}

// pastOf calls use with the way to a cell's past.
func (r *historian) pastOf(ctx context.Context, cell string, at cellops.Point, use func(snapshot, history.Past) error) error {
	return r.consult(ctx, ofCell(cell), &at, func(d snapshot) error {
		story, err := d.Story(cell)
		if err != nil {
			return err
		}
		exact, steps := at, story.Steps(at)
		count := d.overtaken(steps, at)
		if count > 0 {
			exact = cellops.Point{Position: steps[count-1].After()}
		}
		if err := steps[count:].CheckGap(at); err != nil {
			return err
		}
		past, err := story.At(exact)
		if err != nil {
			return err
		}
		if past.Next != nil {
			if err := d.retention.CoversCommit(d.lease.Value.History, at, *past.Next); err != nil {
				return err
			}
		}
		return use(d, past)
	})
}

// pastReader reads the blocks of a cell as it was.
type pastReader struct {
	*historian
	at   cellops.Point
	past history.Past
}

func (p *pastReader) window(ctx context.Context, number int64) ([]byte, error) {
	library := p.books.library
	window, err := library.cellBytes(ctx, p.past.PiecesOf(number), nil, number*pack.BlockSize, min((number+1)*pack.BlockSize, p.past.Info.Bytes))
	if err == nil {
		err = p.past.Finish(window, number, library.fetchBlocks(ctx), p.archivist.volumes.reader(ctx))
	}
	return window, err
}

// read is for a copyOfCell, which reads whole windows and whose own changes are in tail.
func (p *pastReader) read(ctx context.Context, _ []pack.Piece, tail []patch.Patch, from, to int64) ([]byte, error) {
	number := from / pack.BlockSize
	window, err := p.window(ctx, number)
	if was := p.past.Info; errors.Is(err, record.ErrDamaged) {
		err = p.pastOf(ctx, was.Name, p.at, func(_ snapshot, past history.Past) (err error) {
			if past.Info != was {
				return fmt.Errorf("%w: the cell has changed during the read", engine.ErrAgain)
			}
			p.past = past
			window, err = p.window(ctx, number)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	window = patch.Resize(window, int(to-from))
	for _, change := range tail {
		change.ApplyWindow(window, from)
	}
	return window, nil
}

// Past implements engine.Engine.
func (e *Engine) Past(ctx context.Context, cell string, at cellops.Point) (found engine.Past, _ error) {
	err := e.historian.pastOf(ctx, cell, at, func(d snapshot, past history.Past) error {
		image := engine.Image{Info: past.Info, Age: e.clock.Now() - d.holding.origin}
		reader := &pastReader{e.historian, at, past}
		found = engine.Past{Copy: &copyOfCell{ctx: ctx, image: image, read: reader.read, ahead: wholeWindows}, Changed: past.Next != nil}
		return nil
	})
	return found, err
}

// History implements engine.Engine.
func (e *Engine) History(ctx context.Context, cell string) (found cellops.History, _ error) {
	err := e.historian.consult(ctx, ofCell(cell), nil, func(d snapshot) error {
		story, err := d.Story(cell)
		if err != nil {
			return err
		}
		h := d.lease.Value.History
		found = cellops.History{Writers: slices.Clip(story.Steps(cellops.Point{}).Writers(max(d.retention.Horizon(), 1)))}
		if since := min(d.retention.Since(h), d.retention.Now.Unix()); since > 1 {
			found.Since = time.Unix(since, 0).UTC()
		}
		return nil
	})
	return found, err
}

// Steps implements engine.Engine.
func (e *Engine) Steps(ctx context.Context, cell string, since cellops.Point) (steps cellops.Steps, _ error) {
	err := e.historian.consult(ctx, ofCell(cell), &since, func(d snapshot) error {
		story, err := d.Story(cell)
		if err != nil {
			return err
		}
		steps = story.Steps(since)
		steps = steps[d.overtaken(steps, since):]
		return d.covers(since, steps)
	})
	if err != nil {
		return nil, err
	}
	return steps, nil
}

// VisitSteps implements engine.Engine.
func (e *Engine) VisitSteps(ctx context.Context, of keyspace.Range, since cellops.Point, visit func(cellops.CellSteps)) error {
	if !of.Valid() {
		return fmt.Errorf("%s is not a range", of)
	}
	// All that is needed is in memory by then, so no cell is visited again after a retry.
	var found snapshot
	err := e.historian.consult(ctx, subject{span: of}, &since, func(d snapshot) error {
		found = d
		return nil
	})
	if err != nil {
		return err
	}
	for c, err := range found.StepsIn(of, since) {
		c.Steps = c.Steps[found.overtaken(c.Steps, since):]
		if err := cmp.Or(err, found.covers(since, c.Steps)); err != nil {
			return err
		}
		if len(c.Steps) > 0 {
			visit(c)
		}
	}
	return nil
}

// StepsIn implements engine.Engine.
func (e *Engine) StepsIn(ctx context.Context, of keyspace.Range, since cellops.Point) (cells []cellops.CellSteps, _ error) {
	if err := e.VisitSteps(ctx, of, since, func(c cellops.CellSteps) { cells = append(cells, c) }); err != nil {
		return nil, err
	}
	return cells, nil
}

func (d snapshot) overtaken(steps cellops.Steps, at cellops.Point) int {
	return history.Overtaken(steps, at, cmp.Or(d.lease.Value.Clocked, d.retention.Now.Unix()))
}

// covers fails if the first of a cell's steps since a point is too old, or may have been deleted for that.
func (d snapshot) covers(since cellops.Point, steps cellops.Steps) error {
	h := d.lease.Value.History
	switch _, found := steps.Find(since.Position); {
	case since.Position != cellops.Position{} && !found:
		return d.retention.Covers(h, cellops.Point{At: time.Unix(min(since.Position.At, d.retention.Now.Unix()), 0)})
	case len(steps) == 0 || since.IsExact(): // Steps from before an exact point may be among them.
		return nil
	}
	return d.retention.CoversCommit(h, since, steps[0].Stamp)
}
