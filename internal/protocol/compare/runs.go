package compare

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Runs are the three outcomes of one sample, in the order in which they were made.
type Runs struct {
	Old, New, Again Outcome
	// Served is how the event ended when it was real. It is empty for one that has not happened yet, such as an early timer.
	Served Ending
}

// Observation is what one set of Runs has shown. Each of its counts is of one run.
type Observation struct {
	Compared bool
	Skip     Skip
	Counts   []Count
	// lost stands for the single values that both old runs have at a spot that varies or differs, and the new one lacks. Each list is sorted.
	lost map[Spot][]uint32
}

// maxLost is how many values are followed at a spot. Each run chooses the same ones.
const maxLost = 1024

func (o *Observation) loses(at Spot, values []uint32) {
	if len(values) == 0 {
		return
	}
	if o.lost == nil {
		o.lost = map[Spot][]uint32{}
	}
	values = slices.Compact(slices.Sorted(slices.Values(slices.Concat(o.lost[at], values))))
	o.lost[at] = values[:min(len(values), maxLost)]
}

// Suspects returns the spots that differ, and those at which the new release has lost a value.
func (o Observation) Suspects() (spots []Spot) {
	for _, c := range o.Counts {
		if c.Differed > 0 || o.lost[c.Spot] != nil {
			spots = append(spots, c.Spot)
		}
	}
	return spots
}

// Differing returns the spots at which the new release was the odd one out.
func (o Observation) Differing() (spots []Spot) {
	for _, c := range o.Counts {
		if c.Differed > 0 {
			spots = append(spots, c.Spot)
		}
	}
	return spots
}

func (o *Observation) differs(at Spot, was, now string) {
	o.add(Count{Spot: at, Old: was, New: now, Differed: 1})
}

func (o *Observation) noise(at Spot) { o.add(Count{Spot: at, Noisy: 1}) }

// add counts a spot once. Noise at a spot outweighs a difference there, since a long list of random values has both.
func (o *Observation) add(c Count) {
	switch i := slices.IndexFunc(o.Counts, func(earlier Count) bool { return earlier.Spot == c.Spot }); {
	case i < 0:
		o.Counts = append(o.Counts, c)
	case c.Noisy > 0:
		o.Counts[i] = c
	}
}

var (
	network = Spot{"network", CallsOut}
	status  = Spot{"status", Status}
	letsIn  = Spot{"status", LetsIn}
)

// Compare returns what differs between the releases, and what varies anyway.
func (r Runs) Compare(words Words) Observation { return r.CompareButWording(words, nil) }

// CompareButWording is Compare, but only names a change of wording.
func (r Runs) CompareButWording(words Words, usage Usage) (o Observation) {
	if r.New.Skip == CellTooLarge && cmp.Or(r.Old.Skip, r.Again.Skip) == "" {
		o.Compared = true
		o.differs(Spot{"sqlite.bytes", MoreWork}, "", "")
		return o
	}
	if r.New.Skip == Detached && cmp.Or(r.Old.Skip, r.Again.Skip) == "" { // The request loses its transaction and its retries, and is never tried again.
		o.Compared = true
		o.differs(Spot{"detached", Value}, "", "")
		return o
	}
	if o.Skip = cmp.Or(r.Old.Skip, r.New.Skip, r.Again.Skip); o.Skip != "" {
		return o
	}
	switch oldReached := r.Old.ReachedOut || r.Again.ReachedOut; {
	// Safeguard: a call in the background is no difference.
	case r.New.ReachedOut && !oldReached && r.Again.Restless: // The old release called too at that time, with no event to serve.
		r.New.ReachedOut = r.New.Ending != r.Old.Ending
	case r.New.ReachedOut && !oldReached:
		o.Compared = true
		if o.differs(network, "", ""); r.New.Ending != r.Old.Ending { // It may only lack the call's answer.
			return o
		}
		r.New.ReachedOut = false
	case r.Old.ReachedOut != r.Again.ReachedOut:
		o.noise(network)
	}
	r.compareCalls(&o, "call", words)
	switch {
	case r.NeedNetwork():
		o.Skip = NeedsNetwork
	case r.Old.Ending == Fails && r.Again.Ending == Fails:
		o.Skip = FailsAnyway
	case r.Served.serves() && r.Old.Ending.Refuses() && r.New.Ending == r.Old.Ending:
		o.Skip = OutOfDate
	default:
		o.Compared = true
		r.compareEndings(&o)
		if r.shouldAnswerAlike() {
			r.compareAnswers(&o, words, usage)
		}
		if r.shouldWriteAlike() {
			r.compareWrites(&o, words)
			r.compareWork(&o)
		}
	}
	return o
}

// NeedNetwork reports whether some run is void. Runs that all reach out in vain, as to a tracer, and still end as the real event did, are not.
// Nor are they if both old runs end so and only one reached out: the event does without that call, which was made in the background.
func (r Runs) NeedNetwork() bool {
	served := cmp.Or(r.Served, Succeeds)
	if r.Old.ReachedOut != r.Again.ReachedOut && r.Old.Ending == served && r.Again.Ending == served {
		return false
	}
	all := []Outcome{r.Old, r.New, r.Again}
	reached := func(o Outcome) bool { return o.ReachedOut }
	unlikeReal := func(o Outcome) bool { return !o.ReachedOut || o.Ending != served }
	return slices.ContainsFunc(all, reached) && slices.ContainsFunc(all, unlikeReal)
}

func (r Runs) compareEndings(o *Observation) {
	was, now := r.Old.Ending, r.New.Ending
	switch {
	case was != r.Again.Ending:
		o.noise(status)
		o.noise(letsIn)
	case was == now:
	case !was.serves() && now.serves():
		o.differs(letsIn, string(was), string(now))
	default:
		o.differs(status, string(was), string(now))
	}
}

// Somebody may accept another status alone. So it hides only what follows from it, as that a refusal has no body and writes nothing.

// shouldAnswerAlike reports whether the endings leave the answers to be compared.
func (r Runs) shouldAnswerAlike() bool {
	was, now := r.Old.Ending, r.New.Ending
	return was == r.Again.Ending && (was == now || was.serves() && now.serves())
}

// shouldWriteAlike does so for the writes.
func (r Runs) shouldWriteAlike() bool {
	was, now := r.Old.Ending, r.New.Ending
	return was == r.Again.Ending && (was == now || was.Works() && now.Works() || now.Refuses() && r.New.hasEffect())
}

func (o Outcome) hasEffect() bool {
	return o.DeletesCell || o.Runs != RunOrders{} || len(o.Tables)+len(o.Timers)+len(o.Cancelled)+len(o.Letters)+len(o.Entries)+len(o.Sent)+len(o.Broadcast)+o.Tasks+o.Closes > 0
}

// Work differs if it is workFactor times as much, plus a margin. So a small query that gains a join does not.
const (
	workFactor                  = 4
	stepMargin, statementMargin = 5000, 10
)

func (r Runs) compareWork(o *Observation) {
	weigh := func(unit string, margin, was, now, again int64) {
		at := Spot{"sqlite." + unit, MoreWork}
		switch {
		case max(was, again) > workFactor*min(was, again)+margin:
			o.noise(at)
		case now > workFactor*max(was, again)+margin:
			o.differs(at, fmt.Sprint(was), fmt.Sprint(now))
		}
	}
	weigh("steps", stepMargin, r.Old.Work.Steps, r.New.Work.Steps, r.Again.Work.Steps)
	weigh("statements", statementMargin, r.Old.Work.Statements, r.New.Work.Statements, r.Again.Work.Statements)
}

// WayBack compares three runs of the old release, each after the write of the run that it is named for. Only a
// failure or a refusal counts: what the writes themselves differ in has been counted already.
func (r Runs) WayBack(event string) (o Observation) {
	if cmp.Or(r.Old.Skip, r.New.Skip, r.Again.Skip) != "" || r.Old.ReachedOut || r.New.ReachedOut || r.Again.ReachedOut {
		return o
	}
	switch at := (Spot{event, NoWayBack}); {
	case r.Old.Ending.Works() != r.Again.Ending.Works():
		o.noise(at)
	case r.Old.Ending.Works() && !r.New.Ending.Works():
		o.differs(at, string(r.Old.Ending), string(r.New.Ending))
	}
	return o
}

// Works reports whether the ending is neither a failure nor a refusal.
func (e Ending) Works() bool { return e != Fails && !e.Refuses() }

// With adds the counts of another observation of the same sample.
func (o Observation) With(more Observation) Observation {
	o.Counts, o.lost = slices.Clone(o.Counts), maps.Clone(o.lost)
	for at, values := range more.lost {
		o.loses(at, values)
	}
	for _, c := range more.Counts {
		o.add(c)
	}
	return o
}

// Staleness takes the runs of a read after a write, and those before it. What the read differs in by itself is its own route's matter.
func (r Runs) Staleness(event string, before Runs, words Words) (o Observation) {
	isSame := func(runs Runs) bool {
		seen := runs.Compare(words)
		return seen.Compared && !slices.ContainsFunc(seen.Differing(), func(at Spot) bool { return at.Kind != MoreWork })
	}
	if r.Compare(words).Compared && !isSame(r) && isSame(before) && isSame(Runs{Old: before.Old, New: r.New, Again: before.Again}) {
		o.differs(Spot{event, Stale}, "", "")
	}
	return o
}

// Races takes the runs of an event that has had another cell's beside it. What varies when it runs alone is left out.
func (r Runs) Races(alone Observation, words Words) (o Observation) {
	if r.Old.ReachedOut || r.New.ReachedOut || r.Again.ReachedOut {
		return o
	}
	for _, c := range r.Compare(words).Counts {
		if c.Kind != MoreWork && !slices.ContainsFunc(alone.Counts, func(known Count) bool { return known.Path == c.Path }) {
			c.Spot = Spot{c.Path, Race}
			o.add(c)
		}
	}
	return o
}
