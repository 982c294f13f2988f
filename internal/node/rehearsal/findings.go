package rehearsal

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// ruling is what a trial says of the release.
type ruling uint8

const (
	void ruling = iota
	passed
	// alike is for a cell that needs no trial, since one of the same schema has passed.
	alike
	// unchecked is for a cold cell that needs no trial of its migrations, and is not among those that App.Check samples.
	unchecked
	differed
	excused
	failed
)

// count adds to a tally, or with -1 takes away.
func (r ruling) count(t *control.Tally, n int) {
	switch r {
	case void:
		return
	case alike:
		t.Alike += n
	case unchecked:
		t.Unchecked += n
	case differed:
		t.Differed += n
	case excused:
		t.Excused += n
	case failed:
		t.Failed += n
	}
	t.Tried += n
}

// findings is what a holder knows of one round of one release.
type findings struct {
	// visiting is held by one visit at a time, until its last call has ended.
	visiting sync.Mutex

	release, round int
	schemas        *triedSchemas
	cold           coldSample

	mu    sync.RWMutex
	order control.RehearsalOrder
	// reordered is closed and replaced when the order asks for other work.
	reordered chan struct{}
	// cells has the last trial of each, and of an empty database under "".
	cells     map[string]triedCell
	cellTally control.Tally
	ranges    map[keyspace.Range]*triedRange
	// sampled is for how long requests have been sampled, in stretches whose trials have all ended.
	sampled  time.Duration
	routes   map[string]*control.Tally
	failures []control.Failure
	// randomRuns have taken randomTime.
	randomRuns control.RandomRuns
	randomTime time.Duration
	suspects   []*sample
	retried    []control.Failure
	obstacle   string
}

type triedCell struct {
	commit uint64
	bytes  int64
	ruling ruling
	// voids counts the trials in a row that came to nothing.
	voids uint8
}

// covers reports whether the trial was of the cell as it is now.
func (t triedCell) covers(cell cellops.Info) bool {
	return t.ruling != void && t.commit == cell.Commit && t.bytes == cell.Bytes
}

type triedRange struct {
	// complete says that each cell has had a trial, and faulty that one has failed.
	complete, faulty, busy bool
	due                    time.Time
}

// newFindings keeps from an earlier round of the release the cells that did not fail.
func newFindings(order control.RehearsalOrder, earlier *findings) *findings {
	f := &findings{
		reordered: make(chan struct{}),
		release:   order.To.Release, round: order.Round, schemas: newTriedSchemas(),
		cells: map[string]triedCell{}, ranges: map[keyspace.Range]*triedRange{}, routes: map[string]*control.Tally{},
	}
	if earlier != nil && earlier.release == f.release {
		earlier.mu.Lock()
		defer earlier.mu.Unlock()
		for name, c := range earlier.cells {
			if c.ruling != failed {
				f.cells[name] = c
				c.ruling.count(&f.cellTally, 1)
			}
		}
	}
	return f
}

// with calls change with mu.
func (f *findings) with(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

// follow takes the next order. A range stays complete only while one visit goes on looking at the cells that are written.
func (f *findings) follow(order control.RehearsalOrder, sameVisit bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range order.Ranges {
		// Safeguard: another look at a range that is ordered again.
		if sameVisit && slices.Contains(f.order.Ranges, r) {
			continue
		}
		// A look that is still under way ends in the old entry.
		f.ranges[r] = &triedRange{faulty: f.ranges[r] != nil && f.ranges[r].faulty}
	}
	if !sameVisit || order.Requests != f.order.Requests || !slices.Equal(order.Ranges, f.order.Ranges) {
		close(f.reordered)
		f.reordered = make(chan struct{})
	}
	f.order = order
}

// nextOrder is closed when the order next asks for other work.
func (f *findings) nextOrder() <-chan struct{} {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.reordered
}

// ordered returns those of the ranges that the order names.
func (f *findings) ordered(ranges []keyspace.Range) []keyspace.Range {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(ranges), func(r keyspace.Range) bool { return !slices.Contains(f.order.Ranges, r) })
}

func (f *findings) faulty(r keyspace.Range) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ranges[r].faulty
}

// wants reports whether a cell of r needs a trial. One that has failed gets no other in this round.
func (f *findings) wants(r keyspace.Range, cell cellops.Info) bool {
	// A handoff asks about every cell of the node, for all its ranges at once.
	f.mu.RLock()
	last := f.cells[cell.Name]
	f.mu.RUnlock()
	if last.ruling == failed {
		f.with(func() { f.ranges[r].faulty = true })
		return false
	}
	return !last.covers(cell)
}

// note records a ruling.
func (f *findings) note(s *sample, r ruling, how result) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if how.Void {
		f.obstacle = how.Cause
	} else if r != void && s.Image.Info.Name != "" {
		f.obstacle = ""
	}
	if s.hasEvent() {
		f.routes[s.Route] = cmp.Or(f.routes[s.Route], new(control.Tally))
		r.count(f.routes[s.Route], 1)
	} else if !f.noteCell(s.Image.Info, r) {
		return
	}
	if r == failed && len(f.failures) < control.MaxFailures {
		f.failures = append(f.failures, control.Failure{Fault: how.Fault, Cell: s.Image.Info.Name, Route: s.Route, Migration: how.Migration, Cause: how.Cause})
	}
}

// noteCell reports false if the cell has failed already. The caller has mu.
func (f *findings) noteCell(cell cellops.Info, r ruling) bool {
	last := f.cells[cell.Name]
	if last.ruling == failed {
		return false
	}
	next := triedCell{commit: cell.Commit, bytes: cell.Bytes, ruling: r}
	if r == void {
		next.voids = min(last.voids, maxVoids) + 1
	}
	last.ruling.count(&f.cellTally, -1)
	r.count(&f.cellTally, 1)
	f.cells[cell.Name] = next
	if r == failed && cell.Name != "" {
		for span, tried := range f.ranges {
			tried.faulty = tried.faulty || span.Contains(keyspace.HashOf(cell.Name))
		}
	}
	return true
}

// enoughFailures of a route make its other samples not worth their trials.
const enoughFailures = 3

func (f *findings) condemned(route string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.routes[route] != nil && f.routes[route].Failed >= enoughFailures
}

// maxSuspectTrials is more than a holder has in flight.
const maxSuspectTrials = 64

func (f *findings) suspect(s *sample) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.suspects) < maxSuspectTrials {
		f.suspects = append(f.suspects, s)
	}
}

// noteRetry ends a suspicion, and keeps it on record: the controller may not have heard of it yet.
func (f *findings) noteRetry(s *sample) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i := slices.Index(f.suspects, s); i >= 0 {
		f.suspects = slices.Delete(f.suspects, i, i+1)
		f.retried = append(f.retried[max(len(f.retried)+1-control.MaxFailures, 0):], s.asSuspect())
	}
}

func (s *sample) asSuspect() control.Failure {
	return control.Failure{Fault: control.FaultCrash, Cell: s.Image.Info.Name, Route: s.Route, Cause: "it was running at the time"}
}

func (f *findings) suspected() []*sample {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.suspects)
}

// forget leaves the failures of purged cells standing, without their names or causes.
func (f *findings) forget(purged func(cell string) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range f.failures {
		if failure := &f.failures[i]; purged(failure.Cell) {
			failure.Cell, failure.Cause = evidence.Purged, "the cause was erased with the cell"
		}
	}
	f.suspects = slices.DeleteFunc(f.suspects, func(s *sample) bool { return purged(s.Image.Info.Name) })
}

const crashCause = "the node's process ends while it runs this"

func (f *findings) report() *control.Rehearsal {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := &control.Rehearsal{
		Release: f.release, Round: f.round, Cells: f.cellTally, Failures: slices.Clone(f.failures), Obstacle: f.obstacle, RandomRuns: f.randomRuns,
		Retried:  slices.Clone(f.retried),
		Sampling: f.sampled < f.order.Requests || f.order.Requests > 0 && slices.ContainsFunc(f.suspects, (*sample).hasEvent),
	}
	for _, span := range f.order.Ranges {
		if tried := f.ranges[span]; tried.complete && !tried.faulty {
			r.Passed = append(r.Passed, span)
		}
	}
	for _, route := range slices.Sorted(maps.Keys(f.routes)) {
		r.Routes = append(r.Routes, control.RouteTally{Route: route, Tally: *f.routes[route]})
	}
	r.Routes = r.Routes[:min(len(r.Routes), control.MaxRehearsedRoutes)]
	for _, s := range f.suspects[:min(len(f.suspects), control.MaxFailures)] {
		r.Suspects = append(r.Suspects, s.asSuspect())
	}
	return r
}
