package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/undo"
)

// maxCompared is the largest cell that is read in one turn, to find what a restore changes. A larger one is copied first.
const maxCompared = 8 << 20

// rewind reads a cell's past, which keeps no request waiting. The result lasts until ctx ends.
//
// Timers and the tasks that the cell waits for go back with its tables. A repeat of an
// Idempotency-Key still gets its first answer, whether or not the restored cell has that request's writes.
func (rs *Restorer) rewind(ctx context.Context, was Former, spend func(context.Context, int) error) (o overwrite.Content, _ error) {
	if kernel.IsEmpty(was.Info()) {
		o.File = overwrite.NoFile()
		return o, nil
	}
	file, err := rs.CopyPast(ctx, was, spend)
	if err != nil {
		return o, err
	}
	o.Answers = map[string]string{}
	rewound, err := cellfile.Rewind(ctx, rs.kernel.Pool, file, was.Info().Bytes, was.Age(), func(name, record []byte) { o.Answers[string(name)] = reply.Digest(record) })
	if err != nil && ctx.Err() == nil && !errors.As(err, new(*fs.PathError)) {
		err = fmt.Errorf("%w: the cell was no sound database then: %w", record.ErrDamaged, err)
	}
	o.File, o.Wake = io.NewSectionReader(file, 0, rewound.Size), rewound.Wake
	return o, err
}

// CellOrder is an order to take one cell back.
type CellOrder struct {
	undo.Order
	Cell string
	// Spend is called before so many bytes of the past are read.
	Spend func(context.Context, int) error
	// Room is taken for as long as the cell's past is in memory. BytesPerSecond is the rate that Spend keeps to, if it has one.
	Room           *semaphore.Weighted
	BytesPerSecond int64
	// Allowed is asked in the cell's turn whether the restore may still take cells back.
	Allowed func(id int) error
	// OpensSecond is as in cellops.TakeBack.
	OpensSecond bool
}

// roomSeconds is how much of the budget the cells that are being read may need together, unless there is only one.
// They share it, and a lost node or leader wastes all that they have had of it.
const roomSeconds = 4

// weight is the room that a cell of some size takes.
func (o CellOrder) weight(size int64) int64 {
	forMemory := min(1+size/pastStretch, restoreRoom/2)
	if o.BytesPerSecond == 0 {
		return forMemory
	}
	return max(forMemory, min(1+size*restoreRoom/roomSeconds/o.BytesPerSecond, restoreRoom))
}

// RestoreTo takes a cell back to a position, in one commit. It is safe to repeat. Its outcome must not be shown before the proof is in.
func (rs *Restorer) RestoreTo(ctx context.Context, order CellOrder) (undo.Outcome, engine.Proof, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	target := cellops.Target{Cell: order.Cell, Past: cellops.Point{Position: order.To}}
	steps, err := rs.kernel.Engine.Steps(ctx, order.Cell, target.Past)
	if err != nil {
		return 0, nil, err
	}
	// A repeat need not copy the cell again, and a commit to one that has been purged would store its name again.
	if outcome, _ := order.Check(steps); outcome != undo.Restored {
		return outcome, kernel.Proved{}, nil
	}
	was, err := rs.FormerOf(ctx, target)
	if errors.Is(err, cellops.ErrNoSuchPosition) {
		return undo.Gone, kernel.Proved{}, nil
	} else if err != nil {
		return 0, nil, err
	}
	weight := order.weight(was.Info().Bytes)
	if err := order.Room.Acquire(ctx, weight); err != nil {
		return 0, nil, err
	}
	defer order.Room.Release(weight)
	o, err := rs.rewind(ctx, was, order.Spend)
	if err != nil {
		return 0, nil, err
	}
	o.Restore = int64(order.ID)
	return againstPresent(ctx, rs, order.Cell, o.File.Size(), func(c *kernel.Call, present io.ReaderAt) (undo.Outcome, error) {
		outcome, origin, err := rs.checkInTurn(c, order, steps)
		if outcome != undo.Restored || err != nil {
			return outcome, err
		}
		if err := rs.checkMoves(c, order); err != nil {
			return 0, err
		}
		if err := order.Allowed(order.ID); err != nil {
			return 0, err
		}
		if err := rs.purger.MayRestore(c, was.erasures); err != nil {
			return 0, err
		}
		c.Origin = &origin
		return outcome, rs.overwriter.Apply(c, o, present)
	})
}

// checkInTurn checks the order against all of the cell's commits. If the steps lack some, the cell waits until those are saved.
func (rs *Restorer) checkInTurn(c *kernel.Call, order CellOrder, steps cellops.Steps) (_ undo.Outcome, _ cellops.Origin, err error) {
	if steps[len(steps)-1].To != c.View.Info().Commit {
		steps, err = rs.kernel.Engine.Steps(c.Context(), c.Cell, cellops.Point{Position: order.To})
	}
	outcome, origin := order.Check(steps)
	// The cell's own record of a restore outlasts the history of that restore.
	// A higher ID says nothing, since that restore may have gone ahead of this one.
	// Safeguard: a cell's own record of its restore.
	if outcome == undo.Restored && overwrite.LastRestore(c) == int64(order.ID) {
		outcome = undo.HadIt
	}
	if outcome == undo.Restored && err == nil && order.OpensSecond {
		err = rs.leaveSecond(c, steps[len(steps)-1].Stamp)
	}
	return outcome, origin, err
}

// leaveSecond keeps the cell's turn until the second of its last commit is over. It waits a second at most for a clock that lags.
func (rs *Restorer) leaveSecond(c *kernel.Call, last cellops.Stamp) error {
	next := last.Time().Add(time.Second)
	c.View.StampNoEarlier(next.Unix())
	return clock.Sleep(c.Context(), rs.kernel.Clock, min(max(next.Sub(c.Calendar.Now()), 0), time.Second))
}

// againstPresent runs a job that replaces a cell with a file of the given size. It gives run the
// cell's present bytes, so that only the difference need be committed, or nil if they cannot be had.
func againstPresent[T any](ctx context.Context, rs *Restorer, cell string, size int64, run func(c *kernel.Call, present io.ReaderAt) (T, error)) (T, engine.Proof, error) {
	if size > maxCompared {
		// Whatever keeps the cell from being copied, it can still be replaced whole.
		if result, err := againstCopy(ctx, rs, cell, run); err == nil {
			return result, kernel.Proved{}, nil
		}
	}
	whole := func(c *kernel.Call) (T, error) { return run(c, nil) }
	// Each needs less of a damaged cell than the one before. The last cannot pass on the records of its requests.
	jobs := []kernel.Job[T]{{Run: func(c *kernel.Call) (T, error) { return run(c, c.View) }}, {Run: whole}, {Run: whole, Blind: true}}
	if size > maxCompared {
		jobs = jobs[1:]
	}
	for ; ; jobs = jobs[1:] {
		result, proof, err := kernel.Commit(ctx, rs.kernel, sched.Background, cell, jobs[0])
		if !kernel.IsDamage(err) || len(jobs) == 1 {
			return result, proof, err
		}
	}
}

func againstCopy[T any](ctx context.Context, rs *Restorer, cell string, run func(*kernel.Call, io.ReaderAt) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	spool, err := rs.copier.NewSpool(ctx)
	if err != nil {
		return none, err
	}
	var result atomic.Pointer[T] // A turn that was abandoned may still run.
	err = rs.copier.WithCopy(ctx, sched.Background, cell, spool, func(c *kernel.Call, present *io.SectionReader) error {
		got, err := run(c, present)
		result.Store(&got)
		return err
	})
	if err != nil {
		return none, err
	}
	return *result.Load(), nil
}
