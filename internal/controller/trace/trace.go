// Package trace measures where a rollout's time goes: in which phase, and in each step on what.
//
// It does no I/O, and nothing is decided by it. The runner tells a Tracer what happens, and adds its
// fleet.Trace to each save of the fleet's progress. So a trace costs no request to the store, and a new leader goes on from it.
package trace

import (
	"cmp"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Phase is a stretch of a rollout.
type Phase string

// The phases.
const (
	Upload     Phase = "upload"      // The program is built, sent and stored, and the release is saved.
	FirstStart Phase = "first_start" // The first nodes fetch the program, start, and copy their cells.
	Rehearsal  Phase = "rehearsal"
	Canary     Phase = "canary" // The canary's steps, and its watch.
	Steps      Phase = "steps"
	Stages     Phase = "stages"    // The release stands at a stage.
	LastExit   Phase = "last_exit" // Every cell has moved, and old nodes still run.
	Paused     Phase = "paused"    // An operator or a verdict holds the release.
	Untraced   Phase = "untraced"  // From one leader's last save until the next leader's first plan.
)

// The parts of a step that are not gates.
const (
	Reports  = "reports"  // From the answer to the last order until the next plan.
	Planning = "planning" // The plan that gave the orders.
	Claim    = "claim"    // The fleet's record was being saved.
	Order    = "order"    // The order and its answer travelled. It has the next three too, if the node did not report them.
	CatchUp  = "catch_up" // The node sent its successor what that lacked, while it still served.
	Append   = "append"   // The ranges were closed, and the mark was being saved.
	Inherit  = "inherit"  // The successor was told, and began to serve.
)

// Wait is what holds the next step: a gate or one of the parts above, and the node that it waits for, if any.
type Wait struct{ Name, Node string }

// Tracer follows one rollout under one leader. Its instants are on any one clock.
type Tracer struct {
	trace fleet.Trace
	// All time up to counted has been added to a phase, and to a part if it belongs to one.
	counted time.Duration
	phase   Phase
	wait    Wait
	// checks names the gates that are closed in the phase Rehearsal.
	checks []string
	// parts has those of the step that is being waited for or carried out.
	parts []fleet.Part
	// orders counts the step's orders that are under way.
	orders int
	// ended is the last step, for as long as its node may yet report the parts of its order.
	ended    *fleet.StepTrace
	measured map[string]control.HandoffTimes
}

// New goes on from a trace, which has at least a release. The time since its Through is added to a phase.
func New(from fleet.Trace, gap Phase, now time.Duration, wall time.Time) *Tracer {
	t := &Tracer{trace: clone(from), counted: now, phase: gap, measured: map[string]control.HandoffTimes{}}
	t.trace.Phases = add(t.trace.Phases, fleet.Part{Name: string(gap), Took: wall.Sub(from.Through)})
	return t
}

// Release is the one whose rollout is followed.
func (t *Tracer) Release() int { return t.trace.Release }

// Planned notes the phase that a plan found, and what it waits for.
func (t *Tracer) Planned(now time.Duration, phase Phase, wait Wait) {
	t.count(now)
	t.phase, t.wait = phase, wait
	if phase != Steps && t.orders == 0 {
		t.file()
		t.parts = nil
	}
}

// Rehearsed follows Planned. It notes which of the rehearsal's gates that plan found closed, and how many requests have been tried.
func (t *Tracer) Rehearsed(closed []string, trials int) {
	t.checks, t.trace.Trials = closed, max(t.trace.Trials, trials)
}

// Rehearses reports whether the last plan found the phase Rehearsal.
func (t *Tracer) Rehearses() bool { return t.phase == Rehearsal }

// Ordered notes that a node has been told to hand over its cells. Answered must follow.
func (t *Tracer) Ordered(now time.Duration) {
	t.count(now)
	if t.orders == 0 {
		t.file()
	}
	t.orders++
}

// Answered notes the end of an order of the numbered step. The step ends with its last order.
func (t *Tracer) Answered(now time.Duration, step int, from, to string) {
	t.count(now)
	t.orders--
	if t.orders > 0 {
		return
	}
	if len(t.parts) > 0 {
		t.ended = &fleet.StepTrace{Step: step, From: from, To: to, Parts: t.parts}
	}
	t.parts, t.wait = nil, Wait{Name: Reports}
}

// Awaited notes a report that a plan may have been waiting for.
func (t *Tracer) Awaited(node string) {
	if t.wait.Name == Reports {
		t.wait.Node = node
	}
}

// HandedOff notes what a node has measured of its order. That may come before or after the order's answer.
func (t *Tracer) HandedOff(node string, times control.HandoffTimes) { t.measured[node] = times }

// Trace returns the trace up to now. It shares nothing with the tracer.
func (t *Tracer) Trace(now time.Duration, wall time.Time) fleet.Trace {
	t.count(now)
	t.trace.Through = wall
	return clone(t.trace)
}

// count adds the time up to now to the present phase, and to the present part of a step.
func (t *Tracer) count(now time.Duration) {
	took := max(now-t.counted, 0)
	t.counted += took
	t.trace.Phases = add(t.trace.Phases, fleet.Part{Name: string(t.phase), Took: took})
	switch {
	case t.phase == Rehearsal:
		for _, gate := range t.checks {
			t.trace.Checks = add(t.trace.Checks, fleet.Part{Name: gate, Took: took})
		}
	case t.phase != Steps:
	case t.orders > 0:
		t.parts = add(t.parts, fleet.Part{Name: Order, Took: took})
	default:
		t.parts = add(t.parts, fleet.Part{Name: t.wait.Name, Node: t.wait.Node, Took: took})
	}
}

// file adds the step that has ended to the totals, and keeps it if it is among the slowest.
func (t *Tracer) file() {
	defer clear(t.measured)
	if t.ended == nil {
		return
	}
	step, trace := *t.ended, &t.trace
	t.ended = nil
	step.Parts = slices.DeleteFunc(divideOrder(step.Parts, t.measured[step.From]), func(part fleet.Part) bool { return part.Took == 0 })
	for _, part := range step.Parts {
		step.Took += part.Took
		trace.Parts = add(trace.Parts, fleet.Part{Name: part.Name, Took: part.Took})
	}
	longestFirst := func(a, b fleet.Part) int { return cmp.Compare(b.Took, a.Took) }
	slices.SortStableFunc(step.Parts, longestFirst)
	slices.SortStableFunc(trace.Parts, longestFirst)
	trace.Steps++
	trace.Slowest = append(trace.Slowest, step)
	slices.SortStableFunc(trace.Slowest, func(a, b fleet.StepTrace) int { return cmp.Compare(b.Took, a.Took) })
	trace.Slowest = trace.Slowest[:min(len(trace.Slowest), fleet.SlowestSteps)]
}

// divideOrder takes the parts that a node has measured out of the order's. They count for no more than the order took.
func divideOrder(parts []fleet.Part, times control.HandoffTimes) []fleet.Part {
	order := find(parts, Order)
	if order < 0 {
		return parts
	}
	for _, part := range []fleet.Part{{Name: Append, Took: times.Append}, {Name: CatchUp, Took: times.CatchUp}, {Name: Inherit, Took: times.Inherit}} {
		part.Took = max(min(part.Took, parts[order].Took), 0)
		parts[order].Took -= part.Took
		parts = add(parts, part)
	}
	return parts
}

func find(parts []fleet.Part, name string) int {
	return slices.IndexFunc(parts, func(p fleet.Part) bool { return p.Name == name })
}

// add adds some time to the part of the same name. The part names the node that was waited for last.
func add(parts []fleet.Part, more fleet.Part) []fleet.Part {
	i := find(parts, more.Name)
	switch {
	case more.Took <= 0:
		return parts
	case i < 0:
		return append(parts, more)
	}
	parts[i].Took += more.Took
	parts[i].Node = cmp.Or(more.Node, parts[i].Node)
	return parts
}

// clone copies the lists that a tracer changes. A step does not change once it has been filed.
func clone(t fleet.Trace) fleet.Trace {
	t.Phases, t.Parts, t.Slowest = slices.Clone(t.Phases), slices.Clone(t.Parts), slices.Clone(t.Slowest)
	t.Checks = slices.Clone(t.Checks)
	return t
}
