package sweep

import (
	"context"
	"errors"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Layout says where a fleet's ranges are.
type Layout struct {
	Holders []Holder
	// Stranded has the ranges that no node can serve, because of damage.
	Stranded cellops.Damaged
}

// Job is work for each of a fleet's ranges.
type Job struct {
	Plan
	// Layout is asked before each round of orders. It may be out of date, if visits fail where it is wrong.
	Layout func() Layout
	// Fixed says that Layout never changes. A node then gets its next order as soon as one has ended, and not in the next round.
	Fixed bool
	// Visit carries out an order, and runs beside other visits. An error ends the job, unless it is from [Again] or is [ErrSplit].
	// covered is as in [Sweep.End], and is for a node that answers for all its ranges at once.
	Visit func(context.Context, Order) (covered []keyspace.Range, _ error)
	// Skip, if set, is told once of each stranded range, which then counts as done. Without it, the job waits for those.
	Skip func(span keyspace.Range, cause string)
	// See, if set, is called as the job goes on. An error ends the job.
	See func(Progress) error
}

// passing is the failure of a visit that is worth repeating.
type passing struct{ error }

// Again marks an error as one after which the range is visited again, a little later. It returns nil for nil.
func Again(err error) error {
	if err == nil {
		return nil
	}
	return passing{err}
}

func endsJob(o Order, err error) bool {
	canSplit := errors.Is(err, ErrSplit) && o.Range.Depth() < keyspace.MaxDepth
	return err != nil && !canSplit && !errors.As(err, new(passing))
}

// Run returns once each wanted range has had a visit that succeeded, or the job has ended with an error. No visit outlasts it.
func Run(ctx context.Context, c clock.Clock, job Job) (Progress, error) {
	var visits sync.WaitGroup
	defer visits.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var mu sync.Mutex
	sweep, ended := New(job.Plan), clock.NewBell()
	var visit func(Order)
	visit = func(o Order) {
		covered, err := job.Visit(ctx, o)
		if endsJob(o, err) {
			cancel(err)
		}
		mu.Lock()
		defer mu.Unlock()
		sweep.End(o, covered, err, c.Now())
		if job.Fixed && ctx.Err() == nil {
			if next, found := sweep.BeginAfter(o, c.Now()); found {
				visits.Go(func() { visit(next) })
			}
		}
		ended.Ring()
	}
	for {
		layout := job.Layout()
		mu.Lock()
		job.skip(sweep, layout.Stranded)
		due := sweep.Begin(layout.Holders, c.Now())
		progress := sweep.Progress(layout.Stranded)
		mu.Unlock()
		if progress.Finished {
			return progress, nil
		}
		for _, o := range due {
			visits.Go(func() { visit(o) })
		}
		if job.See != nil {
			if err := job.See(progress); err != nil {
				return progress, err
			}
		}
		if clock.Sleep(ctx, c, layout.planningRest()) != nil || clock.Wait(ctx, c, timing.BusyTick, ended) != nil || ctx.Err() != nil {
			return progress, context.Cause(ctx)
		}
	}
}

func (job Job) skip(s *Sweep, stranded cellops.Damaged) {
	for span, cause := range stranded {
		if job.Skip != nil && s.plan.Wanted(span) && !s.done.Covers(span) {
			job.Skip(span, cause)
			s.done.Add(span)
		}
	}
}

// planningRest bounds the share of a core that a sweep's decisions take.
func (l Layout) planningRest() (rest time.Duration) {
	for _, h := range l.Holders {
		rest += time.Duration(len(h.Ranges)) * timing.PlanPerRange
	}
	return rest
}
