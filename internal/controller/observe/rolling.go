package observe

import (
	"hash/crc32"
	"time"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/rolling"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file keeps the facts that package rolling weighs, and asks for reports early enough for them to pass.

// rolloutStep is a step of a release's rollout. The release had passed so many stops when it began.
type rolloutStep struct {
	release, number, passed int
	// began is when its last order was given, and alarm what Fleet.alarm was then.
	began time.Duration
	alarm uint64
}

// beginStep notes an order that is being given, if it belongs to a rollout's step.
func (o *Fleet) beginStep(order Order) {
	progress := &o.Record.Progress
	if order.Kind != action.Handoff || progress.Claim.Purpose != fleet.ForRollout {
		return
	}
	o.lastStep = rolloutStep{progress.Rollout.Release, progress.Rollout.Steps, progress.Rollout.Passed, o.Now, o.alarm}
	if o.Moving > 1 {
		return
	}
	o.foretell()
	if !o.rolls() {
		return
	}
	// A report is renewed while a third of its moves are left, so that a slow answer holds up no step. In a
	// large fleet the steady questions of nextSlot come first. In a small one every node is asked during each step.
	most := rolling.MaxMoves(o.size())
	most -= most / 3
	for _, n := range o.Nodes {
		due := o.moves+len(progress.Claim.Transfers)-n.movesBefore > most || o.Since(n.Asked) > timing.PollRolling
		if resting := n.SilentSince == 0; due && resting && n.Serving() && n.Involved == 0 {
			o.news.Ask = append(o.news.Ask, n)
		}
	}
}

// stepping reports whether steps that take rolling evidence are following each other.
func (o *Fleet) stepping() bool {
	return o.rolls() && (o.Moving > 0 || o.Since(o.Settled) < timing.Linger)
}

// StepEnding returns how much longer a plan should wait for the end of the step under way. A lost node is not left waiting.
func (o *Fleet) StepEnding() time.Duration {
	if o.Moving == 0 || o.alarm != o.lastStep.alarm || !o.rolls() {
		return 0
	}
	return timing.Step - o.Since(o.lastStep.began)
}

// nextSlot returns the first instant after its last question at which a node is due while the fleet is stepping. Each node has
// its own place in timing.PollRolling, so that the reports come in a steady stream and not in bursts that would delay a plan.
func (n *Node) nextSlot() time.Duration {
	place := time.Duration(crc32.ChecksumIEEE([]byte(n.Name))) % timing.PollRolling
	return n.Asked + timing.PollRolling - (n.Asked+place)%timing.PollRolling
}

// RolloutStep describes a step of the newest release's rollout, which has passed so many stops. A step of
// which this leader has given an order already is carried on as it began, and so is taken to leave a stop.
func (o *Fleet) RolloutStep(number, passed int) rolling.Step {
	newest, last := o.Record.Newest(), o.lastStep
	follows := last.release == newest.Number && last.passed == passed && last.number < number
	return rolling.Step{OfRollout: true, InCanary: passed == 0 && !newest.SkipsStops(), LeavesStop: !follows}
}

// rolls reports whether the next step is likely to begin on rolling evidence.
func (o *Fleet) rolls() bool {
	rollout := &o.Record.Progress.Rollout
	claim := o.Record.Progress.Claim
	if claim == nil || claim.Purpose != fleet.ForRollout || len(claim.Transfers) > rolling.MaxMoves(o.size()) {
		return false
	}
	return o.RolloutStep(rollout.Steps+1, rollout.Passed).Allowed()
}

// size is the number of nodes that the fleet has, or is meant to have if that is less.
func (o *Fleet) size() int { return min(o.holders, o.Record.Progress.Size) }

// raiseAlarm has every report so far count as from before an exit.
func (o *Fleet) raiseAlarm() { o.alarm = o.nonce }

// RollingFlaw says why a node's last report is not enough for a step on rolling evidence. The node is not gone.
func (o *Fleet) RollingFlaw(n *Node) rolling.Flaw {
	said, storage := n.Said(), &n.Said().Storage
	r := rolling.Report{
		Holds:          n.Holds() || len(n.serves) > 0,
		BeforeOwnOrder: n.Involved > 0 || n.Moved() && said.Nonce <= n.Changed,
		Age:            o.Since(n.Asked),
		Moves:          o.moves - n.movesBefore,
		BeforeExit:     n.question <= o.alarm,
	}
	if n.Retiring == 0 {
		unsettled := storage.Moving+storage.Abandoned+storage.Restoring > 0 && !r.BeforeOwnOrder
		r.Bad = n.Garbled || unsettled || storage.Damage != "" || n.Lagging() || storage.LeaseLag >= timing.LeaseLag
	}
	return r.Flaw(o.size())
}

// wanted reports whether the next step is likely to wait for another report from a node, and that may help.
func (o *Fleet) wanted(n *Node) bool {
	if !o.gatheringRolls {
		return n.Said().Nonce <= o.Barrier
	}
	flaw := o.RollingFlaw(n)
	return flaw != rolling.None && flaw != rolling.Bad
}
