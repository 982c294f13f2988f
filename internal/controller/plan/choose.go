package plan

import (
	"cmp"
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/plan/rollout"
	"sluice.dev/sluice/internal/controller/plan/steps"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// This file takes the steps that a fleet needs through the gates, and picks one.

// candidate is a step that the gates are asked about.
type candidate struct {
	steps.Step
	// portion is set for the one step that the rollout's make together.
	portion rollout.Portion
}

// choice is the next step to claim, or else some ranges to split, or nothing.
type choice struct {
	claim *fleet.Claim
	// parted is the new Progress.Parted, if the step takes only some of a node's cells.
	parted []keyspace.Range
	splits []action.Action

	// held has the gates on single steps that show as closed, by name. ask is as in Decision.
	held map[string]wait.Reason
	ask  []string
}

// choose picks the most pressing step that no gate holds. A fleet that needs none has its ranges split.
// NoRoom says why some node cannot be started, whatever it is for.
func (v *view) choose(f facts, wanted []steps.Step, noRoom wait.Reason) (c choice) {
	ready := v.sift(f, wanted, noRoom, &c)
	c.ask = append(c.ask, uncounted(f, wanted)...)

	// The rollout's steps are taken together, and so wait together.
	var joint candidate
	jointReady := false
	if rolling := slices.DeleteFunc(slices.Clone(ready), func(s *steps.Step) bool { return !s.Rolls() }); len(rolling) > 0 {
		joint = v.join(f, rolling)
		f.step = &joint
		holder, reason := v.gates.holder(&f)
		jointReady = reason == nil
		if !jointReady {
			c.held = map[string]wait.Reason{v.gates[holder].name: reason}
		}
	}

	if !v.gates.permit(claimAnyStep, &f) {
		v.chooseException(f, ready, &c)
		return c
	}
	mayRoll := v.gates.permit(claimRolloutStep, &f) && !f.separation.GoesFirst
	for _, s := range ready {
		switch {
		case !s.Rolls():
			c.claim = &s.Claim
		case mayRoll && jointReady:
			c.claim, c.parted = &joint.Claim, joint.portion.Parted
		case mayRoll && joint.portion.Splits != nil:
			c.splits = joint.portion.Splits
		default:
			continue
		}
		return c
	}
	if len(f.separation.Splits) > 0 && v.Record.Progress.Claim == nil {
		c.splits = f.separation.Splits
		return c
	}
	c.splits = v.splits(f, slices.Concat(v.advice.Relief.Splits, v.advice.Balance.Splits))
	return c
}

// chooseException is choose for a fleet whose gates hold ordinary steps.
func (v *view) chooseException(f facts, ready []*steps.Step, c *choice) {
	permitted := func(step *fleet.Claim) bool { return v.permitAsException(claimAnyStep, f, step) }
	if i := slices.IndexFunc(ready, func(s *steps.Step) bool { return permitted(&s.Claim) }); i >= 0 {
		c.claim = &ready[i].Claim
	} else if hot := v.advice.Relief.Splits; len(hot) > 0 && !v.CatchingUp() && permitted(&fleet.Claim{Purpose: fleet.ForRelief}) {
		c.splits = v.splits(f, hot)
	}
}

// sift returns the steps that pass the gates on single steps. If none does, it notes in c what the step that has come furthest waits for.
func (v *view) sift(f facts, wanted []steps.Step, noRoom wait.Reason, c *choice) (ready []*steps.Step) {
	var furthest struct {
		gate   int
		reason wait.Reason
		step   *steps.Step
	}
	held := map[string]wait.Reason{}
	f.step = &candidate{}
	consider := func(s *steps.Step) {
		f.step.Step = *s
		switch holder, reason := v.gates.holder(&f); {
		case reason == nil:
			ready = append(ready, s)
		case v.gates[holder].name == ShareAllowed: // Its turn has not come, so it has not come far.
			held[ShareAllowed] = reason
		case furthest.reason == nil || holder > furthest.gate:
			furthest.gate, furthest.reason, furthest.step = holder, reason, s
		}
	}
	for i := range wanted {
		consider(&wanted[i])
	}
	if len(ready) > 0 {
		return ready
	}
	c.held = held
	if furthest.reason == nil || v.gates[furthest.gate].name == TargetReady {
		held[TargetReady] = cmp.Or(noRoom, furthest.reason)
		return nil
	}
	held[v.gates[furthest.gate].name] = furthest.reason
	if furthest.step.Unrehearsed != nil { // Its source's next report may say that the cells have passed.
		c.ask = []string{furthest.step.Transfers[0].From}
	}
	return nil
}

// holder returns the index of the gate that holds f.step, and why. The reason is nil if none does. That is the first closed
// gate, except that a step for which the release has no room is not expected to be ready.
func (all gates) holder(f *facts) (index int, reason wait.Reason) {
	for i, g := range all {
		if g.holds != oneStep || reason != nil && g.name != ShareAllowed {
			continue
		}
		if waitsFor := g.waitsFor(f); waitsFor != nil {
			index, reason = i, waitsFor
		}
	}
	return index, reason
}

// join makes one step of as many of the rollout's as its allowance has room for.
func (v *view) join(f facts, rolling []*steps.Step) candidate {
	joint := candidate{Step: steps.Step{Claim: fleet.Claim{Purpose: fleet.ForRollout}, Source: rolling[0].Source}}
	for _, s := range rolling {
		if mustCount(f, s) {
			joint.Unready = cellsUncounted{s.Source.Name}
			return joint
		}
	}
	var transfers []fleet.Transfer
	rolling = announced(v.Record.Progress, rolling)
	if allowance := f.roll.Allowance; allowance.Unbounded() && len(rolling) > allowance.Nodes() {
		hostsInTurn(rolling)
	}
	for _, s := range rolling {
		transfers = append(transfers, s.Transfers[0])
	}
	joint.portion = f.roll.Take(transfers)
	served := v.Tallies[f.roll.Release].All
	joint.Transfers = joint.portion.Transfers
	joint.Why = fmt.Sprintf("release %d has failed %d of %d requests", f.roll.Release, served.Errors, served.Requests)
	return joint
}

// hostsInTurn puts each host's first step before any second. Those that are ready may be only some of a list that had that order.
func hostsInTurn(ready []*steps.Step) {
	onHost, turn := map[string]int{}, make(map[*steps.Step]int, len(ready))
	for _, s := range ready {
		turn[s] = onHost[s.Source.Host]
		onHost[s.Source.Host]++
	}
	slices.SortStableFunc(ready, func(a, b *steps.Step) int { return cmp.Compare(turn[a], turn[b]) })
}

// mustCount reports whether a step's source must count its cells before a canary is picked from them.
func mustCount(f facts, s *steps.Step) bool {
	return f.roll.Allowance.ForCanary() && s.Rolls() && !f.fleet.Counted(s.Source.Node)
}

func uncounted(f facts, wanted []steps.Step) (names []string) {
	for i := range wanted {
		if mustCount(f, &wanted[i]) {
			names = append(names, wanted[i].Source.Name)
		}
	}
	return names
}

type cellsUncounted struct{ node string }

func (r cellsUncounted) String() string { return r.node + " has yet to count its cells" }

// splits halves the ranges that the autoscaler names. No cell moves, so it needs no claim.
func (v *view) splits(f facts, advised []keyspace.Range) (actions []action.Action) {
	if len(advised) == 0 || v.Record.Progress.Claim != nil || f.roll.UnderWay() {
		return nil
	}
	advised = slices.Compact(slices.Sorted(slices.Values(advised)))
	for _, n := range v.Holders {
		if ranges := n.Held(advised); len(ranges) > 0 {
			actions = append(actions, action.Action{Kind: action.Split, Node: n.Name, Ranges: ranges, Why: "they are too large or too busy to balance"})
		}
	}
	return actions
}
