package repair

import (
	"maps"
	"slices"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// This file finds nodes for ranges that have no holder: a new fleet's, a waking preview's, or those that a failed step let go of.

// provide deals unheld ranges once all their nodes are ready, or some have been for long enough.
func (p planner) provide(pool *place.Pool, last Memo) (r Repairs) {
	if len(p.Unheld) == 0 || p.GoingToSleep() {
		return r
	}
	ranges, floor := p.nextToDeal()
	release := p.releaseFor(floor)
	if p.BreaksHold(ranges, floor, release) {
		release = floor
	}
	if p.stillborn(release) {
		return Repairs{Stillborn: true}
	}
	var takers diagnose.Nodes
	complete := p.Unknown == 0
	for _, o := range pool.Fill(p.providers(release, floor)) {
		if o.Node != nil && o.Node.IsWell() {
			takers = append(takers, o.Node)
		} else if o.Refusal == nil {
			complete = false
		}
	}
	if len(takers) == 0 {
		takers = place.Peers(p.Fleet, release, nil)
	}
	r.Memo.TakerReady = wait.Since(last.TakerReady, p.Now, len(takers) > 0)
	ripe := complete || p.Since(r.Memo.TakerReady) >= timing.Provision
	inDoubt := release > p.ownRelease(floor) && p.HostsInDoubt(p.ownRelease(floor))
	if len(takers) == 0 || !ripe || inDoubt || p.Moving+p.Arriving > 0 {
		return r
	}
	moves := place.Deal(ranges, takers)
	for _, move := range moves[:min(len(moves), timing.Takeovers)] {
		r.Moves = append(r.Moves, action.Action{Kind: action.Acquire, Node: move.To.Name, Ranges: move.Ranges, Why: "they had no holder"})
	}
	return r
}

// nextToDeal returns the unheld ranges that have the highest floor. Those of held groups come after all others, since their release may not start.
func (p planner) nextToDeal() (ranges []keyspace.Range, floor int) {
	ranges = slices.Sorted(maps.Keys(p.Unheld))
	if others := p.MayAdvance(ranges); len(others) > 0 {
		ranges = others
	}
	for _, r := range ranges {
		floor = max(floor, p.Unheld[r])
	}
	return slices.DeleteFunc(ranges, func(r keyspace.Range) bool { return p.Unheld[r] != floor }), floor
}

// ownRelease returns the release that unheld ranges with some floor stay on, if it runs.
func (p planner) ownRelease(floor int) int {
	// Safeguard: a range that was left behind and has lost its holder stays on its release.
	if p.Record.Progress.Keeps(floor) {
		return floor
	}
	return max(floor, p.Record.Progress.LastCompleted())
}

// releaseFor returns the release that is to serve unheld ranges with some floor.
func (p planner) releaseFor(floor int) int {
	release := p.ownRelease(floor)
	cure := p.curable(release, p.CannotRun(release)) && p.mayDraw()
	direct := len(p.Holders) == 0 && !p.Rehearsed // A step would only move them again.
	stranded := p.Failing(release) && p.CannotStart(release) && len(place.Peers(p.Fleet, release, nil)) == 0
	allowance := p.Rollout.Allowance
	if release == 0 || (direct || cure) && allowance.RepairMayMove(release) || stranded && allowance.MayRescue() {
		return p.Newest.Number
	}
	return release
}

// stillborn reports whether a release that is judged bad has failed to start since the fleet woke.
// The fleet then sleeps, so that it keeps no sibling's place, and tries once for each waking.
func (p planner) stillborn(release int) bool {
	failed := p.Record.Progress.Verdict(release) != "" && p.Charges.Releases[release].StartFailures.Last > p.Woke
	return p.Sleeps && failed && !p.Nodes.Any(func(n *node) bool { return !n.Gone() })
}

// providers asks for the nodes that the fleet lacks, or for one more if no holder may take the ranges.
func (p planner) providers(release, floor int) []place.Need {
	missing, why := p.Size-p.Sized()+p.Rollout.Parted.Extra()-p.Arriving, "to serve ranges that have no holder"
	if missing <= 0 && len(place.Peers(p.Fleet, release, nil))+p.Arriving == 0 {
		missing, why = 1, "to serve ranges that no running node may"
	}
	// Ranges with no floor have never been served, so no user is waiting for them.
	need := place.Need{Release: release, Urgent: true, Awaited: floor > 0, Why: why}
	if own := p.ownRelease(floor); release > own {
		need.StartedSince = p.witnessesFrom(own)
	}
	return slices.Repeat([]place.Need{need}, max(missing, 0))
}
