package controller

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/leader"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/routes"
)

const parallelReads = 256

type fleetRecord = record.Record[fleet.Fleet]

// entry is the leader's copy of one name's record. A deleted fleet leaves a record
// with no ID: deleting the key is unconditional, and could land late, on a successor.
type entry struct {
	name string
	// turn is held from reading the record until the swap's outcome is known.
	turn chan struct{}
	// adopting orders the effects of revisions.
	adopting chan struct{}
	// marking is held while the name's mark is changed. revised rings when that is due.
	marking chan struct{}
	revised clock.Bell

	// The term's mutex guards these.
	record fleetRecord
	runner *runner
	// marked says that the store had the name under cluster.NamesPrefix, and that its record is yet to be read.
	marked bool
	// damage says why the leader has no copy of a record that should exist.
	damage string
}

func (t *term) entry(name string) *entry {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.entries[name] == nil {
		t.entries[name] = &entry{
			name: name, turn: make(chan struct{}, 1), adopting: make(chan struct{}, 1), marking: make(chan struct{}, 1), revised: clock.NewBell(),
		}
	}
	return t.entries[name]
}

// record returns the leader's copy of a name's record, which is zero if it has none.
func (t *term) record(name string) fleetRecord {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := t.entries[name]; e != nil {
		return e.record
	}
	return fleetRecord{}
}

// adopt takes in a revision, unless a later one is known. Each ID gets a runner of its own.
func (t *term) adopt(e *entry, next fleetRecord) {
	e.adopting <- struct{}{}
	defer func() { <-e.adopting }()
	if next.Value.Progress.Epoch > t.Epoch {
		t.laterEpoch.Store(next.Value.Progress.Epoch)
		t.end(leader.ErrDeposed)
		return
	}
	known, old := t.record(e.name), t.runner(e.name)
	if next.Revision <= known.Revision && next.Value.Ends(known.Value) && !known.Value.Deleted {
		// The fleet has been given up. To its runner that is one more revision, and the next swap replaces what is stored.
		next.Value, next.Revision = known.Value, known.Revision+1
		next.Value.Deleted = true
	}
	if next.Revision <= known.Revision {
		return
	}
	r := old
	if !next.Value.Exists() {
		r = nil
		t.routes.RemoveFleet(e.name)
	} else if t.routes.SetFleet(routes.Describe(next.Value)); known.Value.ID != next.Value.ID {
		r = newRunner(t, e.name, next.Value)
	}
	t.mu.Lock()
	e.record, e.runner, e.marked, e.damage = next, r, false, ""
	t.mu.Unlock()
	if old != nil && old != r {
		old.stop()
	}
	if r == nil {
		return
	}
	e.revised.Ring()
	r.events.follow(next.Value)
	r.notifier.follow(next.Value)
	r.wake.Ring()
	if r != old {
		t.spawn(r.run)
		t.spawn(func() { t.keepMarked(e, r) })
	}
}

// update swaps a record for what change makes of it. The swap is seen through even if ctx ends first.
func (t *term) update(ctx context.Context, name string, change func(fleetRecord) (fleet.Fleet, error)) (fleet.Fleet, error) {
	e := t.entry(name)
	for {
		select {
		case e.turn <- struct{}{}:
		case <-ctx.Done():
			return fleet.Fleet{}, context.Cause(ctx)
		case <-t.ctx.Done():
			return fleet.Fleet{}, fleet.ErrNotLeader
		}
		old := t.record(name)
		next, err := old.Value, t.damageTo(name)
		if err == nil {
			next, err = change(old)
		}
		if err != nil || reflect.DeepEqual(next, old.Value) {
			<-e.turn
			return next, err
		}
		next = t.withNotices(old.Value, next)
		outcome := make(chan error, 1)
		t.spawn(func() {
			current, err := record.Swap(t.ctx, t.store, fleet.Key(name), old, next)
			t.adopt(e, current)
			<-e.turn
			outcome <- err
		})
		select {
		case err = <-outcome:
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-t.ctx.Done():
		}
		switch {
		case t.ctx.Err() != nil:
			return next, fleet.ErrNotLeader
		case !errors.Is(err, record.ErrConflict):
			return next, err
		}
	}
}

// amend is update for one fleet's life: it leaves a successor of the same name alone.
func (r *runner) amend(ctx context.Context, change func(fleet.Fleet) (fleet.Fleet, error)) error {
	_, err := r.term.update(ctx, r.name, func(current fleetRecord) (fleet.Fleet, error) {
		if current.Value.ID != r.id {
			return current.Value, nil
		}
		return change(current.Value)
	})
	return err
}

// readFleets reads the records that differ from the leader's copies, and those that it lacks.
func (t *term) readFleets() error {
	listed, err := t.store.List(t.ctx, cluster.FleetsPrefix, "")
	if err != nil {
		return err
	}
	var names []string
	for _, info := range listed {
		name := strings.TrimPrefix(info.Key, cluster.FleetsPrefix)
		if known := t.record(name); known.Revision == 0 || known.ETag != info.ETag {
			names = append(names, name)
		}
	}
	t.mu.Lock()
	for name, e := range t.entries {
		if e.record.Revision == 0 && (e.marked || e.damage != "") {
			names = append(names, name)
		}
	}
	t.mu.Unlock()
	slices.Sort(names)
	return each(slices.Compact(names), parallelReads, t.readFleet)
}

func (t *term) readFleet(name string) error {
	e := t.entry(name)
	found, err := fleet.ReadNewest(t.ctx, t.store, name)
	var damage string
	switch {
	case errors.Is(err, record.ErrDamaged):
		t.config.Log.Error("leaving a fleet alone until its record is restored", "fleet", name, "error", err)
		damage = err.Error()
	case !errors.Is(err, bucket.ErrNotFound):
		t.adopt(e, found)
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if e.record.Revision == 0 {
		e.damage, e.marked = damage, false
	}
	return nil
}

// damageTo fails for a name whose record is lost, older than it was, or cannot be read. That is never taken for a name without a fleet.
func (t *term) damageTo(name string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := t.entries[name]; e != nil && e.damage != "" {
		return fleet.ConflictError(e.damage)
	}
	return nil
}

// fleets returns the fleets that exist, in order of name.
func (t *term) fleets() []fleet.Fleet {
	var fleets []fleet.Fleet
	for _, r := range t.runners() {
		if f := t.record(r.name).Value; f.Exists() {
			fleets = append(fleets, f)
		}
	}
	return fleets
}
