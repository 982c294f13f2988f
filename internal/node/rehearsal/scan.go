package rehearsal

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/hostcpu"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/threads"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/redact"
	"sluice.dev/sluice/internal/node/runs"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

const (
	// One call carries so many cells, or so many bytes of their tails.
	batchCells = 32
	batchBytes = 1 << 20
	// So many cells are looked at between two rests, if they need no trial.
	batchLooks = 128
	// A range is looked at again for cells written since, or sooner if some trial came to nothing.
	refreshEvery = 2 * time.Second
	retryRange   = 250 * time.Millisecond
	// A handoff begins trials for lastLookTime, and waits for lastLookPatience for those begun.
	lastLookTime     = 200 * time.Millisecond
	lastLookPatience = 2 * time.Second
	// The least rest, as a share of the time worked: for a first look while the node has visitors, for the same on a busy host, and for a later look.
	firstRest, busyRest, laterRest = 0.25, 1, 4
)

// scanLanes leaves half of the cores alone.
func scanLanes() int { return min(max(threads.Cores()/2, 1), 8) }

// scan rehearses the cells of the ordered ranges, and then slowly those that are written, until ctx ends.
func (v *visit) scan(ctx context.Context) error {
	if err := v.scanBlank(ctx); err != nil {
		return err
	}
	lanes, ctx := errgroup.WithContext(ctx)
	for lane := range scanLanes() {
		lanes.Go(func() (err error) {
			for err == nil {
				err = v.scanNext(ctx, lane == 0)
			}
			return err
		})
	}
	return lanes.Wait()
}

// scanBlank waits until ranges are ordered, and rehearses an empty database ahead of them.
func (v *visit) scanBlank(ctx context.Context) (err error) {
	for err == nil {
		var ordered bool
		var blank triedCell
		reordered := v.findings.nextOrder()
		v.findings.with(func() { ordered, blank = len(v.findings.order.Ranges) > 0, v.findings.cells[""] })
		if blank.ruling != void || ordered && !v.needsCells() {
			return nil
		}
		if !ordered {
			err = v.idle(ctx, reordered)
		} else if blank.voids > 0 {
			err = v.sleep(ctx, orderTick)
		}
		if ordered && err == nil {
			err = v.rehearse(ctx, new(sample))
		}
	}
	return err
}

func (v *visit) needsCells() bool {
	known := v.known.Load()
	return known == nil || known.needsCells(v.service.kernel.App.Migrations) || v.triesRuns() && known.replays()
}

// needsAllCells is false if only those with runs have anything to rehearse.
func (v *visit) needsAllCells() bool {
	known := v.known.Load()
	return known == nil || known.needsCells(v.service.kernel.App.Migrations)
}

// mayHaveRuns reads no cell. One that has runs has a timer.
func (v *visit) mayHaveRuns(cell cellops.Info) bool { return cell.Wake != 0 && v.triesRuns() }

// triesRuns asks both programs, since a rollback leaves the runs of a release in cells whose program has none.
func (v *visit) triesRuns() bool {
	known := v.known.Load()
	// Safeguard: no run holds a rollback.
	return !v.rollback && (v.service.kernel.App.Has(app.OnRun) || known == nil || known.Runs)
}

// hasRuns is true if it cannot tell, so that the cell's trial finds out why.
func (v *visit) hasRuns(ctx context.Context, image engine.Image) bool {
	if !v.mayHaveRuns(image.Info) {
		return false
	}
	has, err := cellfile.HasLiveRuns(ctx, v.service.kernel.Pool, v.service.kernel.Engine.Open(ctx, image), image.Info.Bytes)
	return has || err != nil
}

// scanNext goes through one range, by preference one that is not complete.
func (v *visit) scanNext(ctx context.Context, mayRefresh bool) error {
	f := v.findings
	var span keyspace.Range
	var tried *triedRange
	var first bool
	reordered := f.nextOrder()
	f.with(func() {
		for _, r := range f.order.Ranges {
			t := f.ranges[r]
			if t.busy || time.Now().Before(t.due) || t.complete && (!mayRefresh || tried != nil && !t.due.Before(tried.due)) {
				continue
			}
			span, tried, first = r, t, !t.complete
			if first {
				break
			}
		}
		if tried != nil {
			tried.busy = true
		}
	})
	if tried == nil {
		return v.idle(ctx, reordered)
	}
	complete, err := v.scanRange(ctx, span, first)
	f.with(func() {
		tried.busy, tried.complete, tried.due = false, tried.complete || complete, time.Now().Add(retryRange)
		if complete {
			tried.due = time.Now().Add(refreshEvery)
		}
	})
	return err
}

// scanRange reports whether every cell that the range had has had its trial. It fails only if the successor does.
func (v *visit) scanRange(ctx context.Context, span keyspace.Range, first bool) (complete bool, _ error) {
	if !v.needsCells() {
		return true, nil
	}
	if first && v.needsAllCells() && !v.findings.schemas.sparesMost() {
		if err := v.service.kernel.Engine.Lend(ctx, span, v.to.Node); err != nil {
			return false, err
		}
	}
	samples, err := v.untried(ctx, span)
	if errors.Is(err, record.ErrDamaged) { // No release can serve the range. The node's report names the damage.
		return true, nil
	} else if err != nil {
		if !kernel.IsMoved(err) && ctx.Err() == nil {
			v.findings.with(func() { v.findings.obstacle = redact.OneLine("range " + span.String() + ": " + err.Error()) })
		}
		return false, context.Cause(ctx)
	}
	for rest := samples; len(rest) > 0; {
		giveWay := v.giveWay(ctx)
		rest, err = v.rehearseSome(ctx, rest)
		if err != nil {
			return false, err
		}
		if err := giveWay(v.leastRest(first)); err != nil {
			return false, err
		}
	}
	v.findings.with(func() {
		complete = !slices.ContainsFunc(samples, func(s *sample) bool { return v.findings.cells[s.Image.Info.Name].ruling == void })
	})
	return complete, nil
}

func (v *visit) leastRest(first bool) float64 {
	switch {
	case !first:
		return laterRest
	case v.service.kernel.Stats.Unvisited() >= time.Second:
		return 0
	case v.load() == hostcpu.Busy:
		return busyRest
	}
	return firstRest
}

// untried returns the cells of a range that have changed since their trial, or have had none. They share one proof.
func (v *visit) untried(ctx context.Context, span keyspace.Range) ([]*sample, error) {
	all := v.needsAllCells()
	images, proof, err := v.service.kernel.Engine.UnsavedImages(ctx, span, func(cell cellops.Info) bool {
		return v.findings.wants(span, cell) && !kernel.IsEmpty(cell) && (all || v.mayHaveRuns(cell))
	})
	samples := make([]*sample, len(images))
	for i, image := range images {
		samples[i] = &sample{trial: trial{Image: image}, proof: proof}
	}
	return coldLast(samples), err
}

// rehearseSome sends at most one batch, and returns the samples that are left. It
// passes over each cell for which the trial of another with the same schema can speak.
func (v *visit) rehearseSome(ctx context.Context, samples []*sample) ([]*sample, error) {
	var batch []*sample
	var bytes int64
	schemas, schemaOf := v.findings.schemas, map[*sample]cellops.SchemaID{}
	for looks := 0; len(samples) > 0 && looks < batchLooks && len(batch) < batchCells && bytes < batchBytes; looks++ {
		next := samples[0]
		samples = samples[1:]
		schema, spared := v.spare(ctx, next.Image)
		// Safeguard: every cell's runs are replayed.
		if next.Runs = v.hasRuns(ctx, next.Image); next.Runs {
			spared, next.Former = void, runs.Former{Known: true, Functions: v.service.kernel.App.Runs}
		} else if !v.needsAllCells() {
			spared = alike
		}
		if spared != void {
			v.findings.note(next, spared, result{})
			continue
		}
		batch, bytes = append(batch, next), bytes+next.Image.Tail.Bytes()
		if schema == 0 {
			continue
		}
		schemaOf[next] = schema
		if !schemas.tried(schema) { // The cells that follow may turn out to need no trial.
			break
		}
	}
	if len(batch) == 0 {
		return samples, context.Cause(ctx)
	}
	// Only a cell that is sent must be saved first. So a handoff whose cells are all spared waits for no append.
	if err := batch[0].proof.Wait(ctx); err != nil {
		return nil, err
	}
	err := v.rehearse(ctx, batch...)
	for s, schema := range schemaOf {
		schemas.note(schema, s.Image.Info, s.first)
	}
	return samples, err
}

// spare returns the ruling on a cell that needs no trial, and otherwise void. It also returns the cell's schema, or zero if it has not learnt that.
func (v *visit) spare(ctx context.Context, image engine.Image) (cellops.SchemaID, ruling) {
	known, schemas, spared := v.known.Load(), v.findings.schemas, alike
	schema := image.Info.SchemaID
	if known == nil {
		return schema, void
	}
	// Safeguard: App.Check in every cell.
	if known.Checks {
		if !image.Cold || v.findings.cold.takes(image.Info, v.service.kernel.Limits) {
			return schema, void
		}
		if spared = unchecked; !known.migrates(v.service.kernel.App.Migrations) {
			return schema, spared
		}
	}
	if schema == 0 && schemas.worthReading(image.Info) {
		// If the cell cannot be read, its trial finds that out.
		schema, _ = v.service.kernel.Pool.SchemaID(ctx, v.service.kernel.Engine.Open(ctx, image), image.Info.Bytes)
	}
	if schema != 0 && schemas.spares(schema, image.Info) {
		return schema, spared
	}
	return schema, void
}

// lastLook rehearses what it quickly can of the cells that have changed. The handoff goes ahead without the rest,
// which the Departure gathers. That is nil if a cell's rows cannot change the outcome of its trial.
func (v *visit) lastLook(ctx context.Context, ranges []keyspace.Range) (d *Departure) {
	known := v.known.Load()
	if known == nil || !v.needsCells() {
		return nil
	}
	if known.migrates(v.service.kernel.App.Migrations) && (known.Checks || !v.findings.schemas.sparesMost()) {
		d = &Departure{visit: v, written: map[string]engine.Image{}, uploaded: map[string]bool{}}
		v.service.departure.Store(d)
	}
	ctx, cancel := context.WithTimeout(ctx, lastLookPatience)
	defer cancel()
	defer context.AfterFunc(v.ctx, cancel)()
	room, until := make(chan struct{}, scanLanes()), time.Now().Add(lastLookTime)
	var looks sync.WaitGroup
	listed := make([][]*sample, len(ranges))
	for i, span := range ranges {
		looks.Go(func() {
			samples, err := v.untried(ctx, span) // The ranges wait for the store together.
			listed[i] = samples
			room <- struct{}{}
			defer func() { <-room }()
			for err == nil && len(samples) > 0 && time.Now().Before(until) {
				samples, err = v.rehearseSome(ctx, samples)
			}
		})
	}
	looks.Wait()
	if d != nil {
		d.listed = slices.Concat(listed...)
	}
	return d
}
