package plan

import (
	"maps"
	"reflect"
	"slices"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file carries out the step that has been chosen.

// claimed is the state of the step that the record names.
type claimed struct {
	// pending says that some of it remains, or that it has left a preview ready to sleep.
	pending, slept bool
	// doing closes last_step_over.
	doing   wait.Reason
	actions []action.Action
	targets map[*node]bool
	// arriving counts its targets that are still empty, and doubled those that hold ranges beside the node that they replace.
	arriving, doubled int
}

// claimed gives no order while a swap is taking the claim away, since that may have landed. A claim that
// seemed to be over is pending again when one of its nodes turns up.
func (v *view) claimed(permitted bool) claimed {
	c := v.carryOut(v.Record.Progress.Claim, permitted)
	if v.Saving != nil && !reflect.DeepEqual(v.Saving.Claim, v.Record.Progress.Claim) {
		c.actions = nil
	}
	return c
}

// carryOut gives the orders of a step, if there is one. A transfer ends when its ranges have moved, its source is gone, or it is void.
// Permitted says that no gate holds its orders.
func (v *view) carryOut(claim *fleet.Claim, permitted bool) claimed {
	c := claimed{targets: map[*node]bool{}}
	if claim == nil {
		return c
	}
	for _, t := range claim.Transfers {
		from, to := v.Running(t.From), v.Running(t.To)
		if from == nil {
			continue
		}
		move := control.Move{Ranges: from.Held(t.Ranges)}
		void := t.To != "" && (!v.mayTake(from, to) || v.BreaksHold(move.Ranges, from.Release, to.Release))
		if from.AtRest() && (void || len(move.Ranges) == 0) {
			continue
		}
		c.pending, move.OnDemand = true, claim.Relieves() || from.Evicted
		if to != nil {
			move.To, c.targets[to] = to.Node.Node, true
		}
		if whole := len(t.Ranges) == 0 && to != nil; whole && to.Holds() && from.Holds() {
			c.doubled++
		}
		if willing := to == nil || to.IsWell() && v.rehearser.Unrehearsed(from, to, move.Ranges) == nil; willing && from.AtRest() && from.Answers {
			c.actions = v.withMove(c.actions, from, move)
		}
	}
	c.arriving = diagnose.Nodes(slices.Collect(maps.Keys(c.targets))).Count((*node).Idle)
	// A swap can be long in landing, and a new leader inherits claims, so the fleet must still be well.
	if !permitted || v.Record.Progress.Epoch != v.Epoch {
		c.actions = nil
	}
	c.slept = !c.pending && v.GoingToSleep()
	c.pending = c.pending || c.slept
	// Otherwise a gate that holds its orders holds every other step too, and says better what is waited for.
	if c.pending && (permitted || v.Moving > 0) {
		c.doing = stepUnderWay{claim.Purpose}
	}
	return c
}

type stepUnderWay struct{ purpose fleet.Purpose }

func (r stepUnderWay) String() string { return "moving cells for a " + string(r.purpose) + " step" }

// mayTake reports whether a claim's target can still be given its source's cells. A late order may have raised the source's number above its.
func (v *view) mayTake(from, to *node) bool {
	if to == nil || to.Retiring != 0 || to.Release < from.Release {
		return false
	}
	// Cells that must be rehearsed move only while their holder has the order for that, and says that they pass.
	ordered := v.IsNew(to) && v.Record.Progress.Verdict(to.Release) == ""
	return !v.rehearser.NeedsCells(from, to) || ordered && v.rehearser.MayCheck(from, to)
}

// withMove adds a move to its source's handoff. A claim lists each source's transfers together.
func (v *view) withMove(handoffs []action.Action, from *node, move control.Move) []action.Action {
	if last := len(handoffs) - 1; last >= 0 && handoffs[last].Node == from.Name {
		handoffs[last].Moves = append(handoffs[last].Moves, move)
		return handoffs
	}
	handoff := action.Action{Kind: action.Handoff, Node: from.Name, Moves: []control.Move{move}}
	handoff.Indirect = v.Isolated(from) || from.Orders[action.Handoff].Failures >= timing.HandoffTries
	if handoff.Indirect && !v.Confined {
		handoff.Why = "it cannot reach other nodes"
	}
	return append(handoffs, handoff)
}
