package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	past "sluice.dev/sluice/internal/engine/history"
	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
)

// chronicle reads cells' pasts and erases other cells, beside the traffic and the faults.
type chronicle struct {
	*simulation
	cells []string
	depth int
	keep  time.Duration
	// erased has the cells whose erasure has been confirmed. The simulation's mu guards it.
	erased []string
	// landmarks has the positions of each cell that are yet to be read. The simulation's mu guards it.
	landmarks map[string][]landmark
}

// newChronicle must come before the first node starts.
func newChronicle(s *simulation, cells []string, depth int) *chronicle {
	random := s.Rand("chronicle")
	s.tuning.ExpiryLag = pick(random, []time.Duration{2 * time.Second, 10 * time.Second, time.Hour})
	keep := pick(random, []time.Duration{0, 8 * time.Second, past.Forever, past.Forever})
	return &chronicle{simulation: s, cells: cells, depth: depth, keep: keep, landmarks: map[string][]landmark{}}
}

// noteStamp records what history must say of a write that is stamped now.
func (s *simulation) noteStamp(e *owner.Engine, txn engine.Txn, id uint64) {
	s.checkCalendar(e)
	stamp := cellops.Stamp{At: max(e.Time().Now().Unix(), txn.Stamped()), Release: txn.Release()}
	s.set(func() { s.stamps[id] = stamp })
}

// commitNoted commits a change, and notes its stamp. One that is logged is stamped then, which is later if it is stalled.
// A large one is stamped first, as soon as the calendar has caught up.
func (s *simulation) commitNoted(e *owner.Engine, txn engine.Txn, id uint64, change *engine.Change) (engine.Proof, error) {
	if s.tuning.IsLarge(change) {
		if err := e.Time().CatchUp(e.Context()); err != nil {
			return nil, err
		}
		s.noteStamp(e, txn, id)
		return txn.Commit(change)
	}
	proof, err := txn.Commit(change)
	if err == nil {
		s.noteStamp(e, txn, id)
	}
	return proof, err
}

func (c *chronicle) start(client *world.Process) {
	go c.keepReading(client, c.Rand("pasts"))
	go c.keepErasing(client, c.Rand("erasures"))
}

// call has a cell's holder do something.
func (c *chronicle) call(client *world.Process, verb, cell string, f func(context.Context, *owner.Engine) error) error {
	l, err := c.leaseOf(cell, c.depth)
	if err != nil {
		return err
	}
	ctx, cancel := clock.WithTimeout(client.Context(), client, requestPatience)
	defer cancel()
	_, err = remote.Call(ctx, c.dial(client, l.Holder.Addr), verb, cell, cell, func(e *owner.Engine, ctx context.Context, _ string) (bool, error) {
		_, err := e.Report(ctx, control.ReportOrder{Order: control.Order{Target: l.Holder.Name, History: &c.keep}})
		if err == nil {
			err = f(ctx, e)
		}
		c.oracle.unexpected(l.Holder.Name, err)
		return true, err
	})
	return err
}

func (c *chronicle) keepReading(client *world.Process, random *rand.Rand) {
	for clock.Sleep(client.Context(), client, spread(random, time.Second)) == nil {
		cell, at := pick(random, c.cells), cellops.Point{At: c.wall().Add(-time.Duration(random.Int64N(int64(c.Now() + 1))))}
		if random.IntN(3) == 0 {
			at = cellops.Point{BeforeRelease: 1 + random.IntN(c.oracle.begin(request{cell: cell}).release+1)}
		}
		go func() { _ = c.check(client, cell, at) }() // The oracle has seen the outcome.
	}
}

// check compares a cell's past with the stamps that its writes had at the time.
func (c *chronicle) check(client *world.Process, cell string, at cellops.Point) error {
	seen := c.oracle.begin(request{cell: cell}).ids
	return c.call(client, "past", cell, func(ctx context.Context, e *owner.Engine) error {
		hasCome := at.At.Unix() <= e.Time().Now().Unix()
		found, err := e.Past(ctx, cell, at)
		if errors.Is(err, cellops.ErrOutsideHistory) && hasCome && c.keeps(e, at) {
			c.oracle.violate("history: %s of %s is refused: %v", at, cell, err)
		}
		if err != nil {
			return err
		}
		file, err := io.ReadAll(io.NewSectionReader(found, 0, found.Info().Bytes))
		if err != nil {
			return err
		}
		got, torn := idsOf(file)
		saved, lost := c.savedIDs(cell)
		want := c.before(at, saved)
		if torn != nil || lost != nil || !isPrefix(got, want) || len(got) < len(c.before(at, seen)) || found.Changed && (len(got) < len(want) || len(want) == len(saved)) {
			c.oracle.violate("history: at %s, %s had %v, and not %v (changed: %t; %v)", at, cell, want, got, found.Changed, errors.Join(torn, lost))
		}
		written, err := e.StepsIn(ctx, keyspace.At(keyspace.HashOf(cell), keyspace.MaxDepth), at)
		if err == nil && found.Changed && len(written) != 1 {
			c.oracle.violate("history: %s has changed since %s, and is not among %v", cell, at, written)
		}
		if err != nil {
			return err
		}
		return c.checkSteps(ctx, e, cell, at)
	})
}

// before returns the ids up to the first that is after a point.
func (c *chronicle) before(at cellops.Point, ids []uint64) []uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(ids, func(id uint64) bool { return at.Precedes(c.stamps[id]) }); i >= 0 {
		return ids[:i]
	}
	return ids
}

// keeps reports whether a point must still be readable.
func (c *chronicle) keeps(e *owner.Engine, at cellops.Point) bool {
	horizon := past.Retention{Now: e.Time().Now(), Keep: c.keep}.Horizon()
	if !at.At.IsZero() || c.keep == 0 {
		return at.At.Unix() >= horizon
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, stamp := range c.stamps {
		if at.Precedes(stamp) && stamp.At < horizon {
			return false
		}
	}
	return true
}

func (c *chronicle) keepErasing(client *world.Process, random *rand.Rand) {
	for n := 0; clock.Sleep(client.Context(), client, spread(random, 4*time.Second)) == nil; n++ {
		cell := fmt.Sprintf("secret%03d", n)
		commit := func(p patch.Patch) func(context.Context, *owner.Engine) error {
			return func(ctx context.Context, e *owner.Engine) error { return c.commitTo(ctx, e, cell, p) }
		}
		// A write whose outcome is unknown could land after the erasure.
		if c.call(client, "confide", cell, commit(patch.Patch{Size: int64(len(cell)), Extents: []patch.Extent{{Data: []byte(cell)}}})) != nil {
			continue
		}
		_ = clock.Sleep(client.Context(), client, spread(random, 4*time.Second)) // The calls see the error.
		err := c.call(client, "empty", cell, commit(patch.Patch{}))
		for tries := 0; err == nil && tries < 5; tries++ {
			if c.call(client, "erase", cell, func(ctx context.Context, e *owner.Engine) error { return e.Erase(ctx, cell) }) == nil {
				c.set(func() { c.erased = append(c.erased, cell) })
				break
			}
			err = clock.Sleep(client.Context(), client, time.Second)
		}
	}
}

// commitTo saves a commit that no client sees.
func (s *simulation) commitTo(ctx context.Context, e *owner.Engine, cell string, p patch.Patch) error {
	txn, err := e.Begin(ctx, cell)
	if err != nil {
		return err
	}
	var noted uint64
	s.set(func() { noted = uint64(len(s.stamps)) })
	// Its expiry too puts its release outside the range's history.
	proof, err := s.commitNoted(e, txn, math.MaxUint64-noted, &engine.Change{Patch: p})
	if err != nil {
		return err
	}
	return proof.Wait(ctx)
}

// conclude reads back to the start of the run, and looks for erased cells in a store that has no garbage.
func (c *chronicle) conclude() error {
	for _, cell := range c.erased {
		if keys := c.mentions(cell); len(keys) > 0 {
			return fmt.Errorf("%s was erased, and is in %v", cell, keys)
		}
	}
	return c.await(time.Minute, func(p *world.Process) (err error) {
		for _, cell := range c.cells {
			if failure := c.check(p, cell, cellops.Point{At: c.wall().Add(-c.Now() + 10*time.Second)}); !errors.Is(failure, cellops.ErrOutsideHistory) {
				err = errors.Join(err, failure)
			}
		}
		return err
	})
}

// mentions lists the objects that have some text in them.
func (s *simulation) mentions(text string) (keys []string) {
	listed, _ := s.objects.List(context.Background(), "", "") // The store is in memory.
	for _, info := range listed {
		if object, _ := s.objects.Get(context.Background(), info.Key); bytes.Contains(object.Data, []byte(text)) {
			keys = append(keys, info.Key)
		}
	}
	return keys
}

// archivesOf lists the keys of the history that a lease names.
func (s *simulation) archivesOf(l lease.Lease) []string {
	name := l.History.Catalog
	object, _ := s.truth().Get(context.Background(), name.Key()) // A missing or damaged one names nothing, and fails a read.
	catalog, _ := past.DecodeCatalog(name, object.Data)
	keys := []string{name.Key()}
	for _, part := range catalog.Parts() {
		keys = append(keys, part.Key())
	}
	return keys
}
