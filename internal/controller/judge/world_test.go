package judge

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// kind is one thing that an app does, with its share of the calls.
type kind struct {
	percent float64
	work    evidence.Work
	route   string
}

// The kinds that tests name.
const listing, dependent, searching, writing, messaging, reminding = 0, 3, 4, 7, 9, 10

var kinds = []kind{
	listing: {30, evidence.Requests, "GET /tasks"}, {20, evidence.Requests, "GET /tasks/{id}"}, {6, evidence.Requests, "GET /summary"},
	dependent: {5, evidence.Requests, "GET /members/{name}"}, searching: {2, evidence.Requests, "GET /search"}, {0.2, evidence.Requests, "GET /export"},
	{8, evidence.Requests, "POST /tasks"}, writing: {4, evidence.Requests, "PUT /tasks/{id}"}, {2, evidence.Requests, "DELETE /tasks/{id}"},
	messaging: {17, evidence.Messages, "OnMessage"}, reminding: {3, evidence.Timers, ""}, {2.8, evidence.Tasks, "Transact"},
}

const every = -1

// spell is a time in which a share of some calls go wrong, whatever their release does.
type spell struct {
	from, until         time.Duration
	cell, kind, release int
	share               float64
	// ending is Success for calls that are only slow.
	ending evidence.Ending
	// witnessed counts the old release's calls that it has spoiled.
	witnessed int
}

type cell struct {
	name string
	// slice is its place among the key space's 256.
	slice int
	// fails is the share of its calls that always have.
	fails float64
	pace  time.Duration
	warm  [3]bool
}

// world is a fleet and its troubles. Each release has one node, which real tallies count for.
type world struct {
	*rand.Rand
	rate, flaky, missing float64
	cells                []cell
	cellWeights          []float64
	kindWeights          []float64
	spells               []spell
	// fad is a cell that has a fifth of the traffic for now.
	fad int
	// forgets says that handoffs lose the cells' history.
	forgets bool
	// flaw is how a call ends on the new release, if that is bad.
	flaw func(w *world, cell, kind int, c *evidence.Call)

	now     time.Duration
	moved   int
	tallies [3]*evidence.Tally
	Case
	// flawed counts the calls that the flaw has spoiled.
	flawed int
}

func (w *world) between(low, high float64) float64 { return low + (high-low)*w.Float64() }

func (w *world) scaled(low, high float64) float64 { return low * math.Pow(high/low, w.Float64()) }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (w *world) pick(sums []float64) int {
	i, _ := slices.BinarySearch(sums, w.Float64()*sums[len(sums)-1])
	return i
}

// newWorld has a few cells that always fail and a few that often do, wherever the busy ones are.
func newWorld(random *rand.Rand, rate float64, cells int) *world {
	w := &world{Rand: random, rate: rate, now: time.Second, fad: every, tallies: [3]*evidence.Tally{1: evidence.NewTally(), 2: evidence.NewTally()}}
	w.flaky, w.missing, w.forgets = w.between(0, 0.03), w.between(0, 0.1), w.IntN(10) == 0
	skew, broken, fleet, sum := w.between(0.6, 1.2), w.between(0, 0.02), w.Uint32(), 0.0
	for i := range cells {
		c := cell{name: fmt.Sprint(fleet, "-", i), pace: seconds(300e-6 * math.Exp(1.5*w.NormFloat64()))}
		switch c.slice = int(keyspace.HashOf(c.name) >> 56); {
		case w.Float64() < broken:
			c.fails = 1
		case w.Float64() < 0.01:
			c.fails = w.between(0.05, 0.5)
		}
		sum += math.Pow(float64(i+1), -skew)
		w.cells, w.cellWeights = append(w.cells, c), append(w.cellWeights, sum)
	}
	sum = 0
	for _, k := range kinds {
		sum += k.percent
		w.kindWeights = append(w.kindWeights, sum)
	}
	return w
}

// trouble begins the spells of one slice.
func (w *world) trouble() {
	w.spells = slices.DeleteFunc(w.spells, func(s spell) bool { return s.until <= w.now })
	comes := func(everySeconds float64) bool { return w.Float64() < slice.Seconds()/everySeconds }
	begin := func(s spell, shortest, longest float64) {
		s.from = w.now + seconds(w.between(0, slice.Seconds()))
		s.until, s.share = s.from+seconds(w.between(shortest, longest)), min(w.between(0.2, 1.5), 1)
		w.spells = append(w.spells, s)
	}
	fault := func() evidence.Ending {
		return []evidence.Ending{evidence.Failure, evidence.Failure, evidence.Rejection, evidence.Success}[w.IntN(4)]
	}
	if comes(30) { // A burst everywhere.
		begin(spell{cell: every, kind: []int{every, w.pick(w.kindWeights)}[w.IntN(2)], release: every, ending: fault()}, 0.2, 3)
	}
	if comes(60) { // One on a single machine.
		begin(spell{cell: every, kind: every, release: 1 + w.IntN(2), ending: fault()}, 0.1, 1.5)
	}
	if comes(30) { // One cell goes wrong, and the busy ones are likeliest to.
		begin(spell{cell: w.pick(w.cellWeights), kind: every, release: every, ending: fault()}, 1, 20)
	}
	// A dependency fails: for as long as it likes while the old release serves, and for some seconds afterwards.
	if comes(60) {
		longest := 200.0
		if w.moved > 128 {
			longest = 10
		}
		begin(spell{cell: every, kind: dependent, release: every, ending: evidence.Failure}, 3, longest)
	}
	if comes(15) {
		w.fad = []int{every, w.IntN(len(w.cells))}[w.IntN(2)]
	}
}

func (w *world) call(at time.Duration) {
	i, k := w.pick(w.cellWeights), w.pick(w.kindWeights)
	if w.fad != every && w.IntN(5) == 0 {
		i = w.fad
	}
	in, release := &w.cells[i], oldRelease
	if in.slice < w.moved {
		release = newRelease
	}
	c := evidence.Call{Work: kinds[k].work, Route: kinds[k].route, Cell: in.name, At: at, Took: in.pace + time.Duration(w.Int64N(int64(in.pace)+1))}
	if !in.warm[release] {
		in.warm[release], c.Took = true, c.Took+30*time.Millisecond
	}
	switch chance := w.Float64(); {
	case chance < max(w.flaky, in.fails):
		c.Ending = evidence.Failure
	case k == 1 && 1-chance < w.missing:
		c.Ending = evidence.Rejection
	}
	for j, s := range w.spells {
		applies := func(which, this int) bool { return which == every || which == this }
		if s.from <= at && at < s.until && applies(s.cell, i) && applies(s.kind, k) && applies(s.release, release) && w.Float64() < s.share {
			if release == oldRelease {
				w.spells[j].witnessed++
			}
			if c.Ending = max(c.Ending, s.ending); s.ending == evidence.Success {
				c.Took += 200 * time.Millisecond
			}
		}
	}
	if before := c; release == newRelease {
		if w.New.All.Requests++; w.flaw != nil {
			if w.flaw(w, i, k, &c); c != before {
				w.flawed++
			}
		}
	}
	w.tallies[release].Add(&c)
}

// pass runs one slice. The two nodes report at different times in it.
func (w *world) pass() Finding {
	w.trouble()
	for _, release := range []int{newRelease, oldRelease} {
		end := w.now + slice/2
		for at := w.now + seconds(w.ExpFloat64()/w.rate); at < end; at += seconds(w.ExpFloat64() / w.rate) {
			w.call(at)
		}
		if name := fmt.Sprint(release); w.Trial != nil {
			found := w.tallies[release].Report(w.Trial.Known(name), nil)
			w.Trial.Add(name, release, &control.Report{Evidence: &found}, end, limits)
		}
		w.now = end
	}
	return Judge(w.Case, limits)
}

func (w *world) move(to int) {
	if !w.forgets {
		w.tallies[newRelease].Inherit(w.tallies[oldRelease].History(keyspace.Level(8)[w.moved:to], false))
	}
	w.moved = to
}

// rollOut deploys, and returns the verdict if there is one. The canary has 2% of the cells, and then each step doubles that.
func (w *world) rollOut() (verdict string) {
	const rehearsal, watch, canary, all = 5 * time.Second, 10 * time.Second, 5, 256
	stand := func(until func(stood time.Duration, f Finding) bool) {
		for began := w.now; verdict == ""; {
			found := w.pass()
			if found.Outcome == Bad || found.Outcome == Failing && w.moved == canary && w.now-began >= timing.Doubt {
				verdict = found.Reason
			} else if until(w.now-began, found) {
				return
			}
		}
	}
	w.Ready = true
	past := seconds(w.between(5, 30))
	stand(func(stood time.Duration, _ Finding) bool { return stood >= past })
	w.Trial = NewTrial(newRelease, oldRelease)
	stand(func(stood time.Duration, _ Finding) bool { return stood >= rehearsal })
	w.move(canary)
	stand(func(stood time.Duration, f Finding) bool {
		// A series that has not been seen is waited for, if it is likely to come soon.
		unseen := w.Unseen()
		awaited := len(unseen) > 0 && unseen[0].PerSecond*canary/all*watch.Seconds() >= 1 && stood < 3*watch
		return stood >= watch && !f.Urgent && !awaited && (f.Outcome < Doubtful || stood >= f.Patience)
	})
	for verdict == "" && w.moved < all {
		w.move(min(2*w.moved, all))
		stand(func(stood time.Duration, f Finding) bool { return stood >= 2*slice && !f.Urgent })
	}
	stand(func(stood time.Duration, _ Finding) bool { return stood >= timing.Aftercare })
	return verdict
}
