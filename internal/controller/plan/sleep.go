package plan

import (
	"time"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/plan/repair"
	"sluice.dev/sluice/internal/controller/plan/rollout"
	"sluice.dev/sluice/internal/controller/plan/steps"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file has what follows from a policy of sleeping.

// unvisited is how long a node has had no request or socket. Its timers may have run.
func unvisited(r *control.Report) time.Duration {
	if r.Traffic.Sockets > 0 {
		return 0
	}
	return min(max(r.Traffic.Unvisited, r.Traffic.Idle), r.Uptime)
}

// drowsy reports whether the fleet's process has nothing to stay for. Timers keep it up only
// while no sibling waits: it makes way for people after a turn, and for other timers after its idle time.
func (v *view) drowsy(roll *rollout.State) bool {
	if !v.Sleeps || len(v.Holders) == 0 || len(v.Unheld) > 0 || v.Holders[0].Report == nil || roll.UnderWay() || v.DryRunning() {
		return false
	}
	r, idle := v.Holders[0].Report, v.Record.Spec.Previews.Idle
	quiet := func(d time.Duration) bool {
		return min(unvisited(r), r.Traffic.Idle, v.UntilTimer(r.Storage.NextDuty())) >= d
	}
	switch turn := min(timing.Turn, idle); v.Turn.Waiting {
	case observe.ForPeople:
		return unvisited(r) >= turn
	case observe.ForTimer:
		return unvisited(r) >= idle || quiet(turn)
	}
	return quiet(idle) && v.UntilTimer(r.Storage.NextDuty()) >= timing.NearTimer
}

// stepToSleep lets go of all the ranges of the fleet's one node.
func (v *view) stepToSleep() steps.Step {
	n := v.Holders[0]
	return steps.Step{Claim: fleet.Claim{Purpose: fleet.ForSleep, Transfers: []fleet.Transfer{{From: n.Name}}, Why: "it is idle", Uptime: n.Said().Uptime}}
}

// drowse returns progress with the beginning or the end of a step to sleep. Stillborn is as in repair.Repairs.
func (v *view) drowse(next fleet.Progress, chosen *fleet.Claim, c claimed, stillborn bool) fleet.Progress {
	switch {
	case chosen != nil && chosen.Purpose == fleet.ForSleep:
		next.WakeAt = v.Holders[0].Report.Storage.NextDuty()
	case c.slept:
		// What slipped in between the claim and the handoff, however far apart, may have set a timer that WakeAt lacks.
		// A recent request calls the sleep off. After other work, the fleet wakes again as soon as it may.
		n, turn := v.Node(v.Record.Progress.Claim.Transfers[0].From), min(timing.Turn, v.Record.Spec.Previews.Idle)
		next.Claim = nil
		if n == nil || n.Gone() || v.Record.Progress.Epoch != v.Epoch {
			break
		}
		next.Asleep = unvisited(n.Report) >= turn
		sinceClaim := n.Report.Uptime - v.Record.Progress.Claim.Uptime
		if slack := turn / 2; next.Asleep && n.Report.Traffic.Idle < sinceClaim+slack {
			next.WakeAt = v.Wall.UnixMilli()
		}
	case stillborn:
		next.Asleep = true
	}
	return next
}

// sleepOn plans for a sleeping fleet, which costs nothing until it is wanted and has its turn.
func (v *view) sleepOn() (d Decision) {
	d.Phase, d.Reason = v.phase(&rollout.State{})
	d.Again = min(timing.Nap, v.UntilTimer(v.Record.Progress.WakeAt))
	if !v.Record.Expires.IsZero() {
		d.Again = min(d.Again, v.Record.Expiry(v.Jumps).Sub(v.Wall))
	}
	switch {
	case v.Turn.Barred != "":
		d.Reason, d.Again = TargetReady+": "+v.Turn.Barred, timing.CalmTick
	case v.Demand() != observe.ForNothing:
		next := v.Record.Progress
		next.Asleep, next.WakeAt = false, 0
		return Decision{Progress: &next, Phase: d.Phase, Again: timing.BusyTick}
	case len(v.Nodes) > 0:
		d.Again = timing.BusyTick
	}
	d.Actions = repair.EndAll(v.Fleet)
	return d
}
