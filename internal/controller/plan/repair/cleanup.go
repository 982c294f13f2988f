package repair

import (
	"cmp"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/timing"
)

// Uses is what the rest of a plan means for the nodes that hold nothing.
type Uses struct {
	// Wanted reports whether a step, a repair or a dry run has a use for one.
	Wanted func(*node) bool
	// Unsettled says that ranges may be moving, so that any spare may be about to be needed.
	Unsettled bool
	// Restored says that no cell is restoring, so that no successor is copying from a node that it has emptied.
	Restored bool
	// ShortOfRoom says that some node cannot be started for lack of room, and RolloutEnding that only surplus nodes keep a rollout from its end.
	ShortOfRoom, RolloutEnding bool
	// StoreBusy says that several nodes are taking in lost cells from the store.
	StoreBusy bool
}

// CleanUp takes nodes that hold nothing through retiring, exiting and being forgotten.
func CleanUp(f *diagnose.Fleet, uses Uses) (actions []action.Action) {
	for _, n := range f.Nodes {
		if n.Holds() && !n.Unanswered {
			continue
		}
		wanted := uses.Unsettled || uses.Wanted(n) || standsBy(f, n)
		needless := !wanted && n.Idle() && n.Finishing == 0
		// An emptied node stays while its successor may be copying from it.
		copied := uses.Restored || n.Changed == 0
		switch why, cause := dismissal(f, n, needless, uses.ShortOfRoom); {
		case n.Unanswered && neverStarted(f, n):
			actions = append(actions, action.Action{Kind: action.Remove, Node: n.Name})
		case n.Holds(), n.Launching:
		case n.Gone():
			actions = append(actions, bury(f, n, uses)...)
		case onlyHasTasks(n) && !uses.Wanted(n) && !f.Confined: // Giving it up would kill them.
			actions = append(actions, action.Action{Kind: action.Retire, Node: n.Name})
		case why != "":
			actions = append(actions, action.Action{Kind: action.Condemn, Node: n.Name, Cause: cause, Why: why})
		case needless && n.Report != nil && copied, needless && n.Report == nil && n.SilentWithTasks():
			actions = append(actions, action.Action{Kind: action.Retire, Node: n.Name})
		}
	}
	return actions
}

// standsBy reports whether a node was started to replace a holder whose host is short of cores. That holder falls silent again and again, and each time would start another.
func standsBy(f *diagnose.Fleet, n *node) bool {
	source := f.Node(n.For)
	return !n.Planned && source != nil && source.Holds() && source.On.Allowance.Short && !n.Moved()
}

// onlyHasTasks reports whether a node that has not been retired is lost, after it has said that it has tasks and no cells.
func onlyHasTasks(n *node) bool {
	return n.State == diagnose.Lost && n.Retiring == 0 && n.SilentWithTasks() && n.AtRest()
}

// neverStarted reports whether a host has had its chance to list a node that it was sent for.
func neverStarted(f *diagnose.Fleet, n *node) bool {
	back := n.On.State != diagnose.Silent && f.Since(n.On.Arrived) >= timing.HostWait
	return back || f.Since(n.Born) >= timing.Start
}

// bury ends the process of a node that is gone and holds nothing, then deletes its log and its files.
// One that was fenced gets time to wake, unless there is a hurry.
func bury(f *diagnose.Fleet, n *node, uses Uses) []action.Action {
	hurry := uses.ShortOfRoom || n.On.Drained || uses.RolloutEnding
	a, reachable := action.Action{Node: n.Name}, n.On.State != diagnose.Silent
	alive := n.Exited == 0 && reachable
	// One on the newest release is not about to retire.
	sweeper := cmp.Or(f.Holders.Find(func(h *node) bool { return h.IsWell() && f.IsNew(h) }), f.Holders.Find((*node).IsWell))
	switch {
	case alive && !n.Fenced():
		a.Kind = action.Kill
	case alive && (hurry || f.Since(n.Condemned) >= timing.Fenced):
		a.Kind, a.Why = action.Kill, "it was fenced, and still runs"
	case alive, n.BeingFenced(), mayHold(f, n):
		return nil
	case !reachable && f.Since(n.Condemned) < timing.Straggling && uses.StoreBusy: // Takers have more need of the store.
		return nil
	case !n.Swept && sweeper != nil:
		a.Kind, a.Other = action.Sweep, sweeper.Name
	case reachable:
		a.Kind, a.Host = action.Remove, n.Host
	default:
		a.Kind = action.Remove
	}
	return []action.Action{a}
}

// mayHold reports whether a lease may yet turn out to name a node.
func mayHold(f *diagnose.Fleet, n *node) bool {
	source := f.Node(n.For)
	if n.Changed == 0 || source == nil || !source.Holds() {
		return f.Unknown+n.Involved > 0
	}
	return f.Unknown+n.Involved > 0 || source.Gone() || !source.AtRest()
}

// EndAll ends and forgets every node. Those of a fleet that lives on get their time to exit.
func EndAll(f *diagnose.Fleet) (actions []action.Action) {
	for _, n := range f.Nodes {
		a := action.Action{Kind: action.Kill, Node: n.Name}
		switch patient := !f.Record.Deleted && !n.Gone() && f.Since(n.Retiring) < timing.Exit; {
		case n.On.State == diagnose.Silent, n.Unanswered:
			a.Kind = action.Remove
		case n.Launching:
			continue
		case n.Exited != 0:
			a.Kind, a.Host = action.Remove, n.Host
		case patient && n.Answers:
			a.Kind = action.Retire
		case patient && f.Since(n.SilentSince) < timing.Suspect:
			continue
		}
		actions = append(actions, a)
	}
	return actions
}
