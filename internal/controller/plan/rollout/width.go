package rollout

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
)

// This file says how many nodes' cells a step moves. It opens no gate.

// Window is the width that the machines and the store have been seen to bear. Losing it only makes steps begin again as the first did.
type Window struct {
	// The step that led to At could move Last nodes, and the one after it may move Next.
	At         Place
	Last, Next int
	// Trip is the least that the store has taken over the leader's calls.
	Trip time.Duration
}

// after returns the window with what has been seen of the last step so far. Doubted says that the judge has a doubt.
func (w Window) after(f *diagnose.Fleet, at Place, doubted bool) Window {
	switch {
	case at.Release != w.At.Release:
		return Window{At: at, Next: firstWidth(f), Trip: f.Store.Latency}
	case at != w.At:
		w.At, w.Last = at, w.Next
	}
	if w.Trip = min(cmp.Or(w.Trip, f.Store.Latency), f.Store.Latency); w.Last == 0 {
		return w
	}
	step := f.Step
	step.Troubled = step.Troubled || doubted
	w.Next = min(max(nextWidth(w.Last, step, timing.Closed+w.Trip), 1), widest(f))
	return w
}

// nextWidth takes it that ranges stay closed in proportion to a step's width, and aims for them to be closed so long.
// It at most doubles or halves the last width.
func nextWidth(last int, step observe.Step, aim time.Duration) int {
	moved := len(step.Closed)
	switch {
	case step.Troubled:
		return last / 2
	case moved == 0:
		return last
	}
	// The median, so that one slow host narrows nobody else's steps.
	room := float64(aim) / float64(max(slices.Sorted(slices.Values(step.Closed))[(moved-1)/2], 1))
	if room < 1 {
		return int(float64(last) * max(room, 0.5))
	}
	// A step that was short of ready nodes says nothing against its own width, and nothing for a wider one.
	return max(last, int(math.Ceil(float64(moved)*min(room, 2))))
}

// paced reports whether the fleet's steps follow the Window. Those that copy cells do not, since their cost comes before the step.
func paced(f *diagnose.Fleet) bool {
	return f.Newest.SkipsStops() || (f.Record.Spec.Rollout.Widens || f.Newest.RollbackTo != 0) && !f.Newest.ReplaceHosts
}

// hurries reports whether a rollback is leaving a release that harms its users more than wide steps would.
func hurries(f *diagnose.Fleet) bool {
	return f.Newest.SkipsStops() && (f.LeavesFlood || f.Holders.Any(func(n *node) bool { return f.Failing(n.Release) }))
}

// width is how many nodes' cells the next step may move. A deploy's widens only once its release is proven, and to no more than have moved.
func (s *State) width() int {
	f, least := s.f, narrowest(s.f)
	switch {
	// The nodes that stayed would go on filling the store, and each step needs that.
	case f.Newest.SkipsStops() && f.LeavesFlood:
		return len(f.Holders)
	case hurries(f):
		return max(least, s.Memo.Window.Next, part(f, timing.AutoParts))
	case f.Newest.SkipsStops():
		return max(least, s.Memo.Window.Next)
	case s.finding.Outcome != judge.Good:
		return least
	}
	return max(least, min(f.Holders.Count(f.IsNew), s.Memo.Window.Next))
}

// firstWidth is where the Window begins.
func firstWidth(f *diagnose.Fleet) int {
	switch {
	case hurries(f):
		return widest(f)
	case f.Newest.SkipsStops():
		return part(f, timing.AutoParts)
	}
	return narrowest(f)
}

// narrowest is the least that width comes to.
func narrowest(f *diagnose.Fleet) int {
	policy := f.Record.Spec.Rollout
	if policy.Widens {
		policy.Share = 1.0 / timing.NarrowParts
	}
	return policy.StepNodes(f.Record.Progress.Size)
}

// widest is the most that width can come to, outside a flood.
func widest(f *diagnose.Fleet) int {
	least := narrowest(f)
	switch {
	case !paced(f):
		return least
	case hurries(f):
		return max(least, part(f, timing.RollbackParts))
	case f.Newest.SkipsStops():
		return max(least, part(f, timing.AutoParts), min(part(f, timing.RollbackParts), f.InService))
	}
	return max(least, min(f.Record.Progress.Size/timing.AutoParts, f.InService))
}

// perHost is how many nodes of one host a step of some width may move, or zero for any number. Each takes a core for a moment.
func perHost(f *diagnose.Fleet, width int) int {
	if !f.Record.Spec.Rollout.Widens || !paced(f) || hurries(f) {
		return 0
	}
	hosts := 0
	for i := range f.Hosts {
		hosts += min(f.Hosts[i].Holders, 1)
	}
	return (width + hosts - 1) / max(hosts, 1)
}

// part is one of so many parts of the fleet's nodes, rounded up.
func part(f *diagnose.Fleet, parts int) int { return (f.Record.Progress.Size + parts - 1) / parts }
