// Package restorer does the I/O of a fleet's restores under one leader. Package restore makes the decisions.
//
// A restore is an entry in the fleet's record of restores, and a saved plan. One job takes it through its phases, and saves
// each as it is reached. Every step of a phase is safe to repeat, so the next leader begins the phase again.
//
// Nodes learn which restores are under way from a cellops.Notice, which comes with each order for a report. A phase that depends on
// the notice first has every node acknowledge it. A node that starts later hears it before it is given cells. That is how timers
// and mail stay held when a range moves, and why no node takes an order of a restore that has left its restoring phase.
package restorer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/migration"
)

const recordKey = "restores"

// Fleet is what a Restorer needs of the leader. None of its methods is called with the Restorer's lock.
type Fleet interface {
	// Record returns the fleet's own, and its revision. It may be called with the runner's lock.
	Record() (fleet.Fleet, uint64)
	// Amend swaps that record for what change makes of it.
	Amend(ctx context.Context, change func(fleet.Fleet) fleet.Fleet) error
	// Nodes describes the fleet as the leader sees it now. It wakes a sleeping preview.
	Nodes() Nodes
	// Call runs do under the leader's epoch. The context that it passes ends with ctx, with the patience, or when the node is gone.
	Call(ctx context.Context, n Node, patience time.Duration, do func(context.Context, cellops.Node) error) error
	// Budget is how many bytes a second a restore of the fleet may read.
	Budget() int64
	// Changed says that the record of restores has.
	Changed()
	// Event adds one to the fleet's.
	Event(message string)
	// Spawn runs f, which returns soon after the Restorer's context ends.
	Spawn(f func())
}

// Nodes is empty until every node has had its chance to answer the leader.
type Nodes struct {
	// Live has those that have an address and have not been given up, whether or not they hold cells.
	Live []Node
	// Stranded has the ranges that no node can serve, because of damage.
	Stranded cellops.Damaged
}

// Node is a live node.
type Node struct {
	sweep.Holder
	// Life ends when the node is gone.
	Life context.Context
	// KnowsMoves says that it heeds the fences of moves between fleets.
	KnowsMoves bool
	// Unended is that of its program's migrations.
	Unended migration.Unended
}

func (nodes Nodes) holders() (holders []sweep.Holder) {
	for _, n := range nodes.Live {
		if len(n.Ranges) > 0 {
			holders = append(holders, n.Holder)
		}
	}
	return holders
}

// Config is what a Restorer is made of.
type Config struct {
	Fleet Fleet
	// Epoch is the leader's. It makes its notices later than those of all earlier leaders.
	Epoch uint64
	// Store is the part of the store that has this fleet's restores. No node can reach it.
	Store record.Store
	Now   func() time.Time
	Log   *slog.Logger
}

// Restorer runs one fleet's restores.
type Restorer struct {
	Config
	ctx context.Context
	// Close ends its work.
	Close context.CancelFunc
	// turn is held from reading the record until the swap's outcome is known.
	turn chan struct{}
	// copied is the record's copy as it was last seen, or nil.
	copied atomic.Pointer[record.Record[revision]]

	mu sync.Mutex
	// stored is the record, once loaded is set. unreadable says why it cannot be read, if it cannot.
	stored     record.Record[fleet.Restores]
	loaded     bool
	unreadable error
	// changed is closed, and replaced, when any of those changes.
	changed chan struct{}
	jobs    map[int]*job
	// notice is the last that was asked for.
	notice *cellops.Notice
	// names has those of single cells whose restores somebody is waiting for.
	names map[cellops.CellID]string
}

// New returns a Restorer that is yet to Run.
func New(ctx context.Context, config Config) *Restorer {
	s := &Restorer{Config: config, turn: make(chan struct{}, 1), changed: make(chan struct{}), jobs: map[int]*job{}, names: map[cellops.CellID]string{}}
	s.ctx, s.Close = context.WithCancel(ctx)
	return s
}

// Run reads the record, goes on with the restores that it has, and forgets those that history no longer reaches.
func (s *Restorer) Run() {
	f, _ := s.Fleet.Record()
	s.load()
	if all, loaded, _, _ := s.look(); loaded && all.Last < f.LastRestore {
		s.Fleet.Event(fmt.Sprintf("the record of restores is missing or an older copy: restores %d to %d are forgotten, finished or not", all.Last+1, f.LastRestore))
	}
	// The last leader's swap may land after that.
	if s.sleep(s.ctx, timing.LateSwap) {
		s.load()
	}
	for tidied := -1; s.ctx.Err() == nil; {
		all, _, changed, err := s.look()
		switch {
		case err != nil:
			s.sleep(s.ctx, timing.ExpireRestores)
			s.load()
		case len(all.List)+len(all.Spent) == 0 && tidied == all.Last:
			awaitChange(s.ctx, changed)
		default:
			tidied = s.tidy(tidied)
			s.sleep(s.ctx, timing.ExpireRestores)
		}
	}
}

func (s *Restorer) load() {
	found, err := s.readMended(s.ctx)
	switch {
	case err == nil || errors.Is(err, bucket.ErrNotFound):
		s.adopt(found)
	case s.ctx.Err() == nil:
		s.Log.Error("cannot read the record of restores", "error", err)
		s.mu.Lock()
		if !s.loaded {
			s.unreadable = err
			s.announceChange()
		}
		s.mu.Unlock()
		s.Fleet.Changed()
	}
}

// tidy forgets old restores, and deletes their lists. It returns how many restores it has seen forgotten, which spares the next call a listing.
func (s *Restorer) tidy(before int) (forgotten int) {
	f, _ := s.Fleet.Record()
	all, err := s.update(s.ctx, func(all fleet.Restores) (fleet.Restores, error) { return all.Expire(f, s.Now()), nil })
	forgotten = all.Last - len(all.List)
	if err == nil && forgotten > max(before, 0) {
		err = s.deleteForgottenLists(all)
	}
	if err != nil && s.ctx.Err() == nil {
		s.Log.Error("cannot forget old restores", "error", err)
		return before
	}
	return forgotten
}

// adopt takes in a revision of the record, unless a later one is known.
func (s *Restorer) adopt(next record.Record[fleet.Restores]) {
	s.mu.Lock()
	if s.loaded && next.Revision <= s.stored.Revision {
		s.mu.Unlock()
		return
	}
	mended := s.unreadable != nil
	s.stored, s.loaded, s.unreadable = next, true, nil
	s.announceChange()
	for _, r := range next.Value.List {
		if j := s.jobs[r.Number]; j != nil {
			j.follow(r)
		} else if r.Running() {
			s.jobs[r.Number] = &job{Restorer: s, id: r.Number}
			defer s.Fleet.Spawn(s.jobs[r.Number].run)
		}
	}
	s.mu.Unlock()
	if next.Revision != 0 || mended {
		s.Fleet.Changed()
	}
}

// announceChange needs the lock.
func (s *Restorer) announceChange() {
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *Restorer) look() (all fleet.Restores, loaded bool, changed <-chan struct{}, unreadable error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stored.Value, s.loaded, s.changed, s.unreadable
}

func awaitChange(ctx context.Context, changed <-chan struct{}) {
	select {
	case <-changed:
	case <-ctx.Done():
	}
}

// await returns the record once ready holds for it. If ctx ends first, it returns the record as it is then, with an error.
func (s *Restorer) await(ctx context.Context, ready func(fleet.Restores) bool) (fleet.Restores, error) {
	ctx, cancel := s.within(ctx)
	defer cancel()
	for {
		all, loaded, changed, unreadable := s.look()
		switch {
		case unreadable != nil:
			return all, fleet.ConflictError("the record of restores cannot be read: " + unreadable.Error())
		case loaded && ready(all):
			return all, nil
		case ctx.Err() != nil:
			return all, context.Cause(ctx)
		}
		awaitChange(ctx, changed)
	}
}

// all returns the record, once it has been read.
func (s *Restorer) all(ctx context.Context) (fleet.Restores, error) {
	return s.await(ctx, func(fleet.Restores) bool { return true })
}

// within returns a context that also ends with the Restorer's. Its caller must then ask the next leader.
func (s *Restorer) within(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(s.ctx, func() { cancel(fleet.ErrNotLeader) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// update swaps the record for what change makes of it. Once the swap has begun, it is seen through even if ctx ends.
func (s *Restorer) update(ctx context.Context, change func(fleet.Restores) (fleet.Restores, error)) (fleet.Restores, error) {
	all, err := s.all(ctx)
	if err != nil {
		return all, err
	}
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return all, context.Cause(ctx)
	}
	for {
		s.mu.Lock()
		old := s.stored
		s.mu.Unlock()
		next, err := change(old.Value)
		if err != nil || reflect.DeepEqual(next, old.Value) {
			return old.Value, err
		}
		current, err := s.swapBoth(old, next)
		if s.ctx.Err() != nil {
			return old.Value, fleet.ErrNotLeader
		}
		s.adopt(current)
		if !errors.Is(err, record.ErrConflict) {
			return current.Value, err
		}
	}
}

func (s *Restorer) sleep(ctx context.Context, d time.Duration) bool {
	return clock.Sleep(ctx, s.Store.Clock, d) == nil
}

// Notice returns what nodes must know now, which the caller must not change.
func (s *Restorer) Notice() *cellops.Notice {
	f, revision := s.Fleet.Record()
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.unreadable != nil:
		return new(cellops.WithoutRecord())
	case !s.loaded:
		return new(cellops.WhileLoading())
	}
	if version := s.Epoch<<32 + s.stored.Revision + revision; s.notice == nil || s.notice.Version < version {
		s.notice = new(s.stored.Value.Notice(f))
		s.notice.Version, s.notice.FixedTimes = version, new(f.HasFixedTimes())
	}
	return s.notice
}

// Unreadable says why the record cannot be read, if it cannot.
func (s *Restorer) Unreadable() error {
	_, _, _, err := s.look()
	return err
}

// MayBeRestoring reports whether a restore of the fleet is under way, or the record that would say so has yet to be read.
func (s *Restorer) MayBeRestoring() bool {
	all, loaded, _, unreadable := s.look()
	return !loaded && unreadable == nil || all.OfFleet().Running()
}

// OfFleet describes the latest restore that is not of a single cell. Its Number is zero if there is none.
func (s *Restorer) OfFleet() fleet.RestoreStatus {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.status(s.stored.Value.OfFleet())
}

// Holding describes the restores for which timers and mail wait, the oldest first.
func (s *Restorer) Holding() (holding []fleet.RestoreStatus) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.stored.Value.List {
		if r.Holds() {
			holding = append(holding, s.status(r))
		}
	}
	return holding
}

// status adds what the restore's job knows to the record. It needs the lock.
func (s *Restorer) status(r fleet.Restore) fleet.RestoreStatus {
	j := s.jobs[r.Number]
	if j == nil || j.shown.Phase != r.Phase || j.shown.Cancelled != r.Cancelled {
		return r.Status()
	}
	return j.shown
}
