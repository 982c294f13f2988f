package controller

import (
	"slices"
	"strings"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/plan"
	"sluice.dev/sluice/internal/controller/trace"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file tells a rollout's tracer what the runner plans, orders and hears. Every caller has the lock.

// tracePlan follows the plan that has just been made.
func (r *runner) tracePlan() {
	o := r.known
	newest := o.Record.Newest()
	switch {
	case newest.Number == 0, o.Done():
		r.tracer = nil
		return
	case r.tracer == nil || r.tracer.Release() != newest.Number:
		r.tracer = newTracer(o)
	}
	rehearsed := r.tracer.Rehearses()
	r.tracer.Planned(o.Now, phaseOf(o, r.decision), waitOf(o, r.decision))
	if rehearsed || r.tracer.Rehearses() {
		r.tracer.Rehearsed(closedChecks(r.decision), trialsOf(o, newest.Number))
	}
}

// closedChecks names the closed gates that wait for trials of the release.
func closedChecks(d plan.Decision) (names []string) {
	for _, c := range d.Conditions {
		if !c.Met && (c.Name == plan.RequestsRehearsed || c.Name == plan.ReleasesCompared || c.Name == plan.CellsRehearsed) {
			names = append(names, c.Name)
		}
	}
	return names
}

// trialsOf counts the requests that holders say they have rehearsed on a release.
func trialsOf(o *observe.Fleet, release int) (trials int) {
	for _, n := range o.Nodes {
		if found := n.Said().Rehearsal; found != nil && found.Release == release {
			for _, route := range found.Routes {
				trials += route.Tried
			}
		}
	}
	return trials
}

// newTracer goes on from the trace that an earlier leader saved, if there is one.
func newTracer(o *observe.Fleet) *trace.Tracer {
	newest := o.Record.Newest()
	if saved, ok := o.Record.Progress.Trace(newest.Number); ok {
		return trace.New(saved, trace.Untraced, o.Now, o.Wall)
	}
	begun := fleet.Trace{Release: newest.Number, Through: newest.Created}
	if newest.Upload > 0 {
		begun.Phases = fleet.Parts{{Name: string(trace.Upload), Took: newest.Upload}}
	}
	if deployedEarlier := o.Deployed == 0; deployedEarlier {
		return trace.New(begun, trace.Untraced, o.Now, o.Wall)
	}
	return trace.New(begun, trace.Upload, o.Now, o.Wall)
}

// phaseOf says which phase a plan leaves the newest release in.
func phaseOf(o *observe.Fleet, d plan.Decision) trace.Phase {
	newest, progress := o.Record.Newest().Number, o.Record.Progress
	if d.Progress != nil {
		progress = *d.Progress
	}
	begun := progress.Rollout.Steps > 0 || d.Moved > 0 && o.Predecessor() != 0 // A rollback may only renumber.
	rehearses := len(closedChecks(d)) > 0
	switch {
	case o.Record.IsHeldByPause(), o.Record.AwaitsAcceptance(), progress.Verdict(newest) != "":
		return trace.Paused
	case !begun && rehearses && o.Ready[newest] != 0:
		return trace.Rehearsal
	case !begun:
		return trace.FirstStart
	case slices.ContainsFunc(d.Stops, func(s fleet.Stop) bool { return s.Group != "" && s.State != fleet.StopPassed }):
		return trace.Stages
	case len(d.Stops) > 0 && progress.Rollout.Passed == 0:
		return trace.Canary
	case slices.ContainsFunc(d.Stops, func(s fleet.Stop) bool { return s.State == fleet.StopHere }):
		return trace.Stages
	case d.Moved >= 1:
		return trace.LastExit
	}
	return trace.Steps
}

// waitOf says what a plan leaves the next step waiting for.
func waitOf(o *observe.Fleet, d plan.Decision) trace.Wait {
	if slices.ContainsFunc(d.Actions, func(a action.Action) bool { return a.Kind == action.Handoff }) {
		return trace.Wait{Name: trace.Planning}
	}
	closed := slices.IndexFunc(d.Conditions, func(c fleet.Condition) bool { return !c.Met })
	if closed < 0 {
		return trace.Wait{Name: trace.Claim}
	}
	// Only a node's name is kept of the gate's reason, since the rest may name a cell.
	wait := trace.Wait{Name: d.Conditions[closed].Name}
	for word := range strings.FieldsSeq(d.Conditions[closed].Detail) {
		if n := o.Node(strings.TrimRight(word, ":;,")); n != nil {
			wait.Node = n.Name
			break
		}
	}
	return wait
}

// traceOrder follows an order that is about to be sent. The caller calls answered when it has ended.
func (r *runner) traceOrder(order observe.Order) (answered func()) {
	tracer, progress := r.tracer, r.known.Record.Progress
	if tracer == nil || order.Kind != action.Handoff || progress.Claim.Purpose != fleet.ForRollout {
		return func() {}
	}
	tracer.Ordered(r.term.now())
	return func() { tracer.Answered(r.known.Now, progress.Rollout.Steps, order.Node, order.Moves[0].To.Name) }
}

// traceReport follows the report that a node has just given.
func (r *runner) traceReport(n *observe.Node, awaited bool) {
	if r.tracer == nil {
		return
	}
	if awaited {
		r.tracer.Awaited(n.Name)
	}
	if times := n.Report.Storage.Handoff; times != nil {
		r.tracer.HandedOff(n.Name, *times)
	}
}

// traceAnswer follows the answer to a roll call that was the last to come.
func (r *runner) traceAnswer(n *observe.Node) {
	if r.tracer != nil {
		r.tracer.Awaited(n.Name)
	}
}

// withTrace adds the trace so far to progress that is about to be saved.
func (r *runner) withTrace(progress fleet.Progress) fleet.Progress {
	if r.tracer == nil {
		return progress
	}
	return progress.WithTrace(r.tracer.Trace(r.known.Now, r.known.Wall))
}
