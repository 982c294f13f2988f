package plan

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// crowdedIdle replaces a preview's idle time while a sibling waits for its turn.
	crowdedIdle = 2 * time.Second
	// wakeAhead is how long before a timer a preview is woken.
	wakeAhead = 500 * time.Millisecond
	// longestNap bounds the effect of a step of the wall clock on timers and expiry.
	longestNap = time.Minute
)

func (p *planner) idleTime() time.Duration {
	if p.Crowded {
		return min(crowdedIdle, p.f.Spec.Previews.Idle)
	}
	return p.f.Spec.Previews.Idle
}

// drowsy reports whether a preview's process has nothing to stay for.
func (p *planner) drowsy() bool {
	if !p.preview() || len(p.holders) != 1 || p.holders[0].Report == nil || p.roll.open && !p.roll.halted {
		return false
	}
	report := p.holders[0].Report
	timerNear := report.Storage.NextWake != 0 && p.untilTimer(report.Storage.NextWake) < p.idleTime()
	return min(report.Traffic.Idle, report.Uptime) >= p.idleTime() && report.Traffic.Sockets == 0 && !timerNear
}

// stillborn reports whether a preview has just failed again to start a release that is judged
// bad. It then sleeps, so that it keeps no sibling's place, and tries once for each waking.
func (p *planner) stillborn(release int) bool {
	tally := p.Tallies[release]
	return p.preview() && p.f.Progress.Verdict(release) != "" && p.Now < tally.FailedAt+backoff(tally.StartFailures) &&
		!slices.ContainsFunc(p.Nodes, func(n *Node) bool { return !n.Gone() })
}

func (p *planner) untilTimer(unixMilli int64) time.Duration {
	return time.UnixMilli(unixMilli).Add(-wakeAhead).Sub(p.Wall)
}

func (p *planner) goingToSleep() bool {
	return p.f.Progress.Claim != nil && p.f.Progress.Claim.Purpose == fleet.ForSleep
}

// fallAsleep ends the step that left a preview's lease unheld. A request that slipped
// in before the handoff may have set a timer that WakeAt lacks, so it calls the sleep off.
func (p *planner) fallAsleep(n *Node) {
	p.next.Claim = nil
	p.next.Asleep = n != nil && !n.Gone() && n.Report.Traffic.Sockets == 0 && p.f.Progress.Epoch == p.Epoch &&
		n.Report.Traffic.Idle >= min(crowdedIdle, p.f.Spec.Previews.Idle)
	if n != nil {
		p.pool.taken[n] = true
	}
}

// sleepOn plans for a sleeping preview, which costs nothing until it is wanted.
func (p *planner) sleepOn() {
	state := p.f.Progress.Rollout
	nap := longestNap
	if p.f.Progress.WakeAt != 0 {
		nap = min(nap, p.untilTimer(p.f.Progress.WakeAt))
	}
	unfinished := state.Release != p.newest.Number || state.Ended.IsZero() && state.Verdict == "" && !p.f.Paused
	p.summarize()
	if p.Wanted || nap <= 0 || unfinished {
		p.next.Asleep, p.next.WakeAt = false, 0
		return
	}
	if !p.f.Expires.IsZero() {
		nap = min(nap, p.f.Expires.Sub(p.Wall))
	}
	p.d.Again = p.Now + nap
	p.endAll(true)
}
