package judge

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/migration"
)

// slice is the span of time in which the two releases' calls are compared.
const slice = 250 * time.Millisecond

// Trial follows a new release and an old one, series by series. Every instant is on one clock.
type Trial struct {
	New, Old int
	Pardons  int
	// CountsChronic is for a new release whose cells have not come from the old one. That they came with a fault is then
	// no excuse, and so the old release answers for all its cells' faults too.
	CountsChronic bool
	// Squeezed says that the new release's limits give a node less memory, or fewer cores. It then answers for an overload whatever its calls cost.
	Squeezed bool
	// Lowered has the limits that the new release has lowered. Both releases' nodes count only the refusals for those.
	Lowered evidence.Limits

	// lines has the kinds of work, and then the routes in the order in which they were heard of.
	lines []*line
	byKey map[evidence.Key]*line
	nodes map[string]*source
	// oldMigrations is how many the old release has, and swollen says that a want of memory is nothing new.
	oldMigrations int
	swollen       bool
	// oldScripts and newScripts tell a migration that has been repaired in place.
	oldScripts, newScripts []migration.Digest
	// oldSeen says that a node of the old release has given evidence.
	oldSeen bool
	// oldOmitsSteps says that some of its nodes do not count the steps of runs.
	oldOmitsSteps bool
	// noneInherited says that an earlier leader began the trial, and saved no baseline.
	noneInherited bool
	// resumedGrowths is what earlier leaders saw of nodes' memory.
	resumedGrowths []fleet.Growth
	overload       overload
	demand         demand
	warmUp         warmUp
	// The open slice began at opened. now is the time of the last report, and the old release was heard from oldFrom to oldUntil.
	opened, now, oldFrom, oldUntil time.Duration
}

// source is what is kept of one node.
type source struct {
	part
	version  uint64
	memory   growth
	workload workload
	youth    youth
	// returned is the part that came with the rollback returnedTo, if the node has taken the number of one.
	returned   part
	returnedTo int
}

// part is what some of a node's cells have done. It counts for one of the two releases.
type part struct {
	release int
	counts  map[evidence.Key]evidence.Counts
}

func newPart(release int) part { return part{release, map[evidence.Key]evidence.Counts{}} }

// NewTrial begins a trial. Old is zero if there is no release to compare with.
func NewTrial(release, old int) *Trial {
	t := &Trial{New: release, Old: old, byKey: map[evidence.Key]*line{}, nodes: map[string]*source{}, warmUp: newWarmUp()}
	for w := range evidence.Works {
		t.line(evidence.Key{Work: w})
	}
	return t
}

// Pardon forgets all that the new release has done so far.
func (t *Trial) Pardon(pardons int) {
	t.Pardons, t.resumedGrowths = pardons, nil
	t.overload.lasted, t.overload.present = 0, effort{}
	for _, l := range t.lines {
		*l = line{key: l.key, kind: l.kind, old: l.old, stuck: l.stuck}
	}
	for _, s := range t.nodes {
		// A node that is over its limit would be condemned again at once.
		t.swollen = t.swollen || s.memory.isOver()
		s.memory = growth{}
	}
}

// line returns nil if there is no room for another.
func (t *Trial) line(key evidence.Key) *line {
	l := t.byKey[key]
	if l == nil && len(t.lines) < int(evidence.Works)+mostRoutes {
		l = &line{key: key, kind: t.byKey[evidence.Key{Work: key.Work}]}
		t.lines, t.byKey[key] = append(t.lines, l), l
	}
	return l
}

// Concerns reports whether a release is one of the two. A nil trial has none.
func (t *Trial) Concerns(release int) bool { return t != nil && (release == t.New || release == t.Old) }

// Known returns the version of a node's evidence that the trial has.
func (t *Trial) Known(node string) uint64 {
	if s := t.nodes[node]; s != nil {
		return s.version
	}
	return 0
}

// Forget drops a node that has ended. What it counted stays.
func (t *Trial) Forget(node string) {
	if s := t.nodes[node]; s != nil {
		s.leave(t)
		s.returned.leave(t)
		delete(t.nodes, node)
	}
}

// leave takes the part's stuck handlers off the books.
func (s *part) leave(t *Trial) {
	for key, c := range s.counts {
		if s.release == t.New {
			t.byKey[key].stuck -= c.Stuck
		}
		c.Stuck = 0
		s.counts[key] = c
	}
}

// Add takes in a report that has evidence.
func (t *Trial) Add(node string, release int, r *control.Report, now time.Duration, limits fleet.Thresholds) {
	t.now = now
	if now-t.opened >= slice {
		t.closeSlice(limits)
	}
	s, heard := t.nodes[node]
	if !heard {
		s = &source{part: newPart(release), memory: t.resumedGrowth(node)}
		t.nodes[node] = s
	} else if s.release != release {
		s.leave(t)
	}
	s.release, s.version, s.memory = release, r.Evidence.Version, s.memory.with(r)
	t.addEffort(s, r)
	series := r.Evidence.Series
	if release == t.Old {
		t.oldUntil = now
		t.warmUp.noteOld(node, r.Evidence.WarmUp)
		if !t.oldSeen {
			t.oldFrom = now
		}
		t.oldSeen, t.oldMigrations, t.oldScripts = true, r.Evidence.Migrations, r.Migrations.Scripts
		t.oldOmitsSteps = t.oldOmitsSteps || r.Protocol == lastProtocolWithoutSteps
		t.swollen = t.swollen || s.memory.finding(node).Outcome == Bad
	} else {
		t.newScripts, series = r.Migrations.Scripts, t.whileYoung(s, series)
	}
	t.addSeries(&s.part, series, heard)
	if returned := r.Evidence.Returned; returned != nil {
		if returned.Release != s.returnedTo {
			s.returned.leave(t)
			s.returned, s.returnedTo = newPart(release), returned.Release
		}
		// A rollback answers for the cells that it has moved, whichever node has them.
		// Safeguard: judging a rollback by the cells that nodes which stay are given.
		if returned.Release == t.New {
			s.returned.release = t.New
		}
		t.addSeries(&s.returned, returned.Series, heard)
	}
}

// addSeries takes in a part's latest counts. Heard says that its node has given evidence before.
func (t *Trial) addSeries(s *part, all []evidence.Series, heard bool) {
	for i := range all {
		series := &all[i]
		sentBy := series.SentBy()
		if sentBy != 0 && sentBy != t.New {
			continue
		}
		l := t.line(series.Key)
		if l == nil {
			continue
		}
		if sentBy != 0 { // It counts for the new release, although its node's stuck handlers do not.
			series.Stuck = 0
		}
		before := s.counts[l.key]
		more := series.Since(before)
		s.counts[l.key], more.Stuck = series.Counts, 0
		if t.CountsChronic {
			more = more.WithChronic()
		}
		switch {
		case s.release == t.Old && sentBy == 0:
			l.old.add(more, heard)
		case heard || t.Pardons == 0: // What a release did before it was pardoned must not count against it again.
			l.add(more, series.Examples, heard)
			fallthrough
		default:
			l.stuck += series.Stuck - before.Stuck
		}
	}
}

func (t *Trial) closeSlice(limits fleet.Thresholds) {
	// Routes read their kind's baseline, so all are weighed before any moves on.
	for _, l := range t.lines {
		l.weighed = t.weigh(l, &l.held, t.opened, limits)
	}
	for _, l := range t.lines {
		l.held, l.open = l.open, evidence.Counts{}
		l.old.moveOn()
	}
	t.weighOverload(t.now-t.opened, limits)
	t.opened = t.now
}

// line is one series on both releases.
type line struct {
	key evidence.Key
	// kind is nil unless this is a route.
	kind *line
	old  baseline
	// all is the new release's. A slice is open, and then held while the old release's nodes report the same time.
	all, held, open evidence.Counts
	stuck           uint64
	examples        [evidence.Faults]evidence.Example
	weighed         standing
	// resumed says that weighed came from an earlier leader, which has weighed the calls in nodes' first reports.
	resumed bool
}

func (l *line) add(more evidence.Counts, examples [evidence.Faults]evidence.Example, heard bool) {
	if l.all = l.all.Plus(more); heard || !l.resumed {
		l.open = l.open.Plus(more)
	}
	for f, e := range examples {
		if len(e.Cells) == 0 {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(l.examples[f].Cells), func(cell string) bool { return slices.Contains(e.Cells, cell) })
		cells := slices.Concat(e.Cells, others)
		l.examples[f] = evidence.Example{Cells: cells[:min(len(cells), evidence.ExampleCells)], Line: e.Line}
	}
}

// baseline is how the old release has done in a series.
type baseline struct {
	// all runs from its nodes' starts, and since counts its calls in the trial.
	all   evidence.Counts
	since uint64
	// trialRates is the share of those that had each fault.
	trialRates [evidence.Faults]float64
	// slices has the open one first. last is the latest three that had any call, and recent has at least its last recentCalls.
	slices [3]evidence.Counts
	last   evidence.Counts
	recent [2]evidence.Counts
	// lastFault is the rate in the last slice that had a fault, and what since was then.
	lastFault [evidence.Faults]struct {
		at   uint64
		rate float64
	}
}

const recentCalls = 40

func (b *baseline) add(more evidence.Counts, timely bool) {
	if b.all = b.all.Plus(more); timely && more.Calls > 0 {
		b.since += more.Calls
		b.slices[0], b.recent[0] = b.slices[0].Plus(more), b.recent[0].Plus(more)
		b.last = b.slices[0].Plus(b.slices[1]).Plus(b.slices[2])
		for f := range evidence.Faults {
			b.trialRates[f] += (float64(more.Faults[f].Hits) - b.trialRates[f]*float64(more.Calls)) / float64(b.since)
			if rate := b.typical(b.slices[0], f).Rate(); more.Faults[f].Hits > 0 && rate > 0 {
				b.lastFault[f].at, b.lastFault[f].rate = b.since, rate
			}
		}
	}
}

func (b *baseline) moveOn() {
	if b.slices = [3]evidence.Counts{1: b.slices[0], 2: b.slices[1]}; b.recent[0].Calls >= recentCalls {
		b.recent = [2]evidence.Counts{1: b.recent[0]}
	}
}

// alongside reports whether the old release is doing this work at present, and so would share a fault of the world's.
func (b *baseline) alongside() bool {
	return b.slices[0].Calls+b.slices[1].Calls+b.slices[2].Calls >= 2
}

// baseline returns what the series is held against. A route that the old release lacks has its kind of work.
func (l *line) baseline() *baseline {
	if l.old.all.Calls == 0 && l.kind != nil {
		return &l.kind.old
	}
	return &l.old
}
