package owner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/history"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// A compaction's leavings are deleted by name. Besides, a range's packs are listed firstSweep into each tenure, for what
// earlier holders left, and then every laterSweeps, for uploads that landed late. Both are multiples of the grace.
// A giver that makes a will, and leaves nothing, passes its own time on.
const (
	firstSweep     = 20
	laterSweeps    = 240
	parallelSweeps = 4
)

// sweeper deletes packs and history that no lease names or ever will. That stays true once it
// is, so a sweep is safe however late it runs, and whoever holds the range by then.
// The leases that it is given must come from holding.sweepable.
type sweeper struct {
	*life
	table   *table
	volumes *volumes
	// inHidden erases what has landed late among the parts that a lease's lost catalog hides. Those cannot be deleted.
	inHidden func(lease.Record) error
	// Below firstDepth the fleet seems to have no lease. One may only be missing for now, so an erasure looks all the same, and so does each round.
	firstDepth atomic.Int64

	mu      sync.Mutex
	pending []sweep // by due
}

type sweep struct {
	due   time.Duration
	span  keyspace.Range
	lease lease.Record
	// keys, unless nil, is all that is to be deleted.
	keys []string
}

func newSweeper(l *life, t *table, v *volumes) *sweeper {
	return &sweeper{life: l, table: t, volumes: v}
}

// schedule has the packs that l does not name deleted, once their readers have had the grace.
func (s *sweeper) schedule(l lease.Record) {
	s.add(sweep{span: l.Value.Range, lease: l})
}

// replaced is schedule for when l has just stopped naming some objects. It lists nothing, unless another range may name them.
func (s *sweeper) replaced(l lease.Record, packs []lease.Pack, archives []lease.Archive) {
	var keys []string
	note := func(key string, of keyspace.Range) {
		// Safeguard: sparing a replaced pack that a sibling names.
		if of == l.Value.Range {
			keys = append(keys, key)
		}
	}
	for _, p := range packs {
		note(p.Key(), p.Range)
	}
	for _, a := range archives {
		note(a.Key(), a.Range)
	}
	if s.add(sweep{span: l.Value.Range, keys: keys}); len(keys) < len(packs)+len(archives) {
		s.schedule(l)
	}
}

func (s *sweeper) add(next sweep) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next.due = s.clock.Now() + s.SweepGrace
	s.pending = append(s.pending, next)
}

func (s *sweeper) scheduleRounds() {
	now := s.clock.Now()
	for _, h := range s.table.all() {
		h.mu.Lock()
		h.sweepAt = cmp.Or(h.sweepAt, now+firstSweep*s.SweepGrace)
		due := h.sweepAt <= now
		if due {
			h.sweepAt = now + laterSweeps*s.SweepGrace
		}
		h.mu.Unlock()
		if due {
			s.firstDepth.Store(0)
			// Safeguard: recurring sweeps.
			s.schedule(h.sweepable())
		}
	}
}

// dueIn returns how soon h's packs are to be listed. It is zero if this node has left something of the range to be deleted.
func (s *sweeper) dueIn(h *holding) time.Duration {
	s.mu.Lock()
	left := slices.ContainsFunc(s.pending, func(next sweep) bool { return next.span.Covers(h.span) })
	s.mu.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	if left || h.sweepAt == 0 {
		return 0
	}
	return max(h.sweepAt-s.clock.Now(), 1)
}

// takeDue returns the newest due lease of each range, and the due keys.
func (s *sweeper) takeDue() (due map[keyspace.Range]lease.Record, keys []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	due = map[keyspace.Range]lease.Record{}
	now := s.clock.Now()
	// Safeguard: a sweep waits for the snapshots that may need its packs.
	if began, found := s.table.snapshots.oldest(); found {
		now = min(now, began+s.SweepGrace-1)
	}
	for ; len(s.pending) > 0 && s.pending[0].due <= now; s.pending = s.pending[1:] {
		if l := s.pending[0].lease; l.Revision > due[l.Value.Range].Revision {
			due[l.Value.Range] = l
		}
		keys = append(keys, s.pending[0].keys...)
	}
	return due, keys
}

// sweepDue must not run twice at once.
func (s *sweeper) sweepDue() {
	if s.scheduleRounds(); s.governor.Yields() {
		return
	}
	due, keys := s.takeDue()
	// Safeguard: sweeping history.
	_, err := s.sweep(due, true)
	if err = errors.Join(err, s.Store.Delete(s.ctx, keys)); err != nil && s.ctx.Err() == nil {
		s.Log.Warn("could not delete old packs", "error", err)
	}
}

// deleteReplaced deletes, with no grace, what compactions have left to be deleted by name.
func (s *sweeper) deleteReplaced(ctx context.Context) error {
	var keys []string
	s.mu.Lock()
	for _, next := range s.pending {
		keys = append(keys, next.keys...)
	}
	s.mu.Unlock()
	return s.Store.Delete(ctx, keys)
}

// sweepNow deletes, with no grace, the packs that l has stopped naming. It fails if a sibling still names some.
func (s *sweeper) sweepNow(l lease.Record) error {
	shared, err := s.sweep(map[keyspace.Range]lease.Record{l.Value.Range: l}, false)
	// Safeguard: waiting for a sibling's packs.
	if err == nil && shared {
		err = fmt.Errorf("%w: range %s has lately split, and its other half has yet to rewrite its packs", engine.ErrAgain, l.Value.Range.Parent())
	}
	return err
}

// sweep deletes the garbage of some leases' ranges and of those above them, and reports whether one of the latter has packs left.
// Only a routine one deletes history.
func (s *sweeper) sweep(due map[keyspace.Range]lease.Record, routine bool) (shared bool, err error) {
	var group errgroup.Group
	group.SetLimit(parallelSweeps)
	var left atomic.Bool
	// The lowest range comes first, and is the one that sweeps the history above it: that takes a read of every catalog below.
	seen, byHash := map[keyspace.Range]bool{}, func(a, b keyspace.Range) int { return cmp.Compare(a.First(), b.First()) }
	for _, leaf := range slices.SortedStableFunc(slices.Values(slices.Sorted(maps.Keys(due))), byHash) {
		group.Go(func() error {
			_, err := s.sweepRange(due[leaf], routine, func() ([]lease.Record, error) { return []lease.Record{due[leaf]}, nil })
			return err
		})
		// A range that has split writes nothing more, but any range below it may still name what it wrote.
		// Safeguard: sweeping split ranges.
		for r := leaf.Parent(); r.Valid() && (!routine || int64(r.Depth()) >= s.firstDepth.Load()) && !seen[r]; r = r.Parent() {
			seen[r] = true
			switch parent, failure := lease.ReadStored(s.ctx, s.Store, r); {
			case errors.Is(failure, bucket.ErrNotFound):
				if routine {
					s.firstDepth.Store(int64(r.Depth()) + 1)
				} else {
					group.Go(func() error { return s.checkNoPacks(r) })
				}
			case failure != nil:
				err = failure
			default:
				group.Go(func() error {
					leaves := sync.OnceValues(func() ([]lease.Record, error) { return lease.Leaves(s.ctx, s.Store, r) })
					named, err := s.sweepRange(parent, routine && leaf.First() == r.First(), leaves)
					left.CompareAndSwap(false, named)
					return err
				})
			}
		}
	}
	err = errors.Join(err, group.Wait())
	return left.Load(), err
}

// checkNoPacks fails if a range that has no lease has packs. It then had one, and the packs may have any cell below it.
func (s *sweeper) checkNoPacks(r keyspace.Range) error {
	listed, err := s.Store.List(s.ctx, lease.PackPrefix(r), "")
	if len(listed) > 0 {
		return fmt.Errorf("%w: %s is missing", record.ErrDamaged, lease.Key(r))
	}
	return err
}

// sweepRange deletes the garbage among what was written for l's range, and reports whether packs are left.
func (s *sweeper) sweepRange(l lease.Record, withHistory bool, readUsers func() ([]lease.Record, error)) (left bool, err error) {
	if withHistory {
		defer func() { err = errors.Join(err, s.sweepHistory(l, readUsers)) }()
	}
	listed, err := s.Store.List(s.ctx, lease.PackPrefix(l.Value.Range), "")
	if err != nil || len(listed) == 0 {
		return false, err
	}
	users, err := readUsers()
	if err != nil {
		return false, err
	}
	keys := make([]string, len(listed))
	for i, info := range listed {
		keys[i] = info.Key
	}
	// Safeguard: sparing a split range's packs.
	garbage := lease.Garbage(keys, l.Value.Range, l.Revision, users)
	return len(garbage) < len(keys), s.Store.Delete(s.ctx, garbage)
}

func (s *sweeper) sweepHistory(l lease.Record, readUsers func() ([]lease.Record, error)) error {
	stored, err := s.volumes.list(s.ctx, l.Value.Range)
	if err != nil || len(stored) == 0 {
		return err
	}
	users, err := readUsers()
	if err != nil {
		return err
	}
	named, hides := map[lease.Archive]bool{}, false
	// Safeguard: sparing a split range's history.
	for _, user := range users {
		catalog, err := s.volumes.storedCatalog(s.ctx, user.Value.History)
		if errors.Is(err, bucket.ErrNotFound) {
			return nil // The lease has changed since it was read. The next round reads it again.
		} else if err != nil {
			return err
		}
		for _, a := range slices.Concat(catalog.Parts(), hiddenBy(catalog, stored), []lease.Archive{user.Value.History.Catalog}) {
			named[a] = true
		}
		hides = hides || user.Value.Range == l.Value.Range && slices.ContainsFunc(catalog, history.Volume.IsStandIn)
	}
	var keys []string
	for _, a := range lease.OldArchives(stored, l.Revision, named) {
		keys = append(keys, a.Key())
	}
	if err = s.Store.Delete(s.ctx, keys); err != nil || !hides {
		return err
	}
	return s.inHidden(l)
}
