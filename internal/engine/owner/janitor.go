package owner

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/spool"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// stillFor is how long a log must stand still to count as left behind. A live node appends every second.
const stillFor = 30 * time.Second

// janitor deletes the logs that a crash has left behind: those of nodes that died unnoticed, those whose
// deletion was cut short, and appends that landed after it. The node that holds hash zero does it for the fleet.
type janitor struct {
	*life
	table *table
}

func (j *janitor) run() {
	for wait := stillFor; clock.Sleep(j.ctx, j.clock, wait) == nil; {
		if wait = stillFor; j.table.find(0) == nil {
			continue
		}
		if err := errors.Join(j.round(), nodelog.TidyLanes(j.ctx, j.Store, stillFor)); err != nil && j.ctx.Err() == nil {
			j.Log.Warn("could not delete old logs", "error", err)
		}
		wait = firstSweep * j.SweepGrace
	}
}

// spoolsEvery is how often spools are looked for. Only a node that crashes while its disk is full leaves any.
const spoolsEvery = 30 * time.Minute

func (j *janitor) sweepSpools() {
	for clock.Sleep(j.ctx, j.clock, spoolsEvery) == nil {
		if j.table.find(0) == nil {
			continue
		}
		if err := spool.Sweep(j.ctx, j.Store); err != nil && j.ctx.Err() == nil {
			j.Log.Warn("could not delete old spools", "error", err)
		}
	}
}

// readLeases goes at a recovery's pace. A log also stands still while its node is being recovered, and a burst of reads would then fill the store's queue.
func (j *janitor) readLeases() ([]lease.Record, error) {
	defer j.governor.Burst()()
	return lease.AllThrough(j.ctx, j.Store, j.governor.Request)
}

func (j *janitor) round() error {
	still, err := nodelog.Survey(j.ctx, j.Store)
	if err == nil {
		still, err = j.stillAfter(stillFor, still)
	}
	if err != nil {
		return err
	}
	return errors.Join(j.tidyLenders(still), j.discardUnheld(still))
}

// tidyLenders takes them out of a survey. Each rollout leaves many for some minutes, which is no reason to read every lease.
func (j *janitor) tidyLenders(still map[string]string) error {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(parallelSweeps)
	for _, node := range slices.Sorted(maps.Keys(still)) {
		group.Go(func() error {
			isLender, err := nodelog.TidyLender(j.ctx, j.Store, node)
			if isLender {
				mu.Lock()
				defer mu.Unlock()
				delete(still, node)
			}
			return err
		})
	}
	return group.Wait()
}

// discardUnheld fences and deletes those logs of a survey whose nodes hold no range.
func (j *janitor) discardUnheld(still map[string]string) error {
	if len(still) == 0 {
		return nil
	}
	// Whether to give up a node that holds a range is for the controller to say.
	began := j.clock.Now()
	leases, err := j.readLeases()
	if err != nil {
		return err
	}
	// A store that has held up the leases may have held up the logs too, so their nodes get as long again.
	// Safeguard: a second look at logs that stood still.
	if still, err = j.stillAfter(min(j.clock.Now()-began, stillFor), still); err != nil {
		return err
	}
	for _, l := range leases {
		// Safeguard: sparing a silent holder.
		delete(still, l.Value.Holder.Name)
	}
	var group errgroup.Group
	group.SetLimit(parallelSweeps)
	for _, node := range slices.Sorted(maps.Keys(still)) {
		group.Go(func() error {
			remains, err := nodelog.Fence(j.ctx, j.Store, node, nodelog.Evidence{Relays: j.relays})
			if err != nil {
				return err
			}
			return discardLog(j.life, remains)
		})
	}
	return group.Wait()
}

// stillAfter returns those logs of a survey that have not grown after a pause.
func (j *janitor) stillAfter(pause time.Duration, before map[string]string) (map[string]string, error) {
	if err := clock.Sleep(j.ctx, j.clock, pause); err != nil {
		return nil, err
	}
	after, err := nodelog.Survey(j.ctx, j.Store)
	maps.DeleteFunc(after, func(node, last string) bool { return node == j.Node.Name || last != before[node] })
	return after, err
}

// discardLog deletes a fenced node's log, unless a lease still needs it.
func discardLog(l *life, remains *nodelog.Remains) error {
	return remains.DiscardUnlessNeeded(l.ctx, l.Store, func(ranges []keyspace.Range, visit func(lease.Record) error) error {
		return eachLease(l, ranges, visit)
	})
}
