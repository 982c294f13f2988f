package repair

import (
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file finds out whether a release that starts nowhere is at fault, or the hosts are. The repair starts a
// node of the newest release, but gives it no cell yet. Once that is up, the old release is tried beside it.

// retry tries each release that is in doubt on the host of a witness.
func (p planner) retry(pool *place.Pool) {
	for _, r := range p.Record.Releases {
		if !p.HostsInDoubt(r.Number) {
			continue
		}
		need := place.Need{Release: r.Number, Urgent: true, Awaited: true, Why: fmt.Sprintf("to see whether release %d starts, now that release %d has", r.Number, p.Newest.Number)}
		if witness := p.Nodes.Find(func(n *node) bool { return p.Witness(n, r.Number) && p.HasRoomBeside(n) }); witness != nil {
			pool.FillOne(p.beside(witness, need))
		} else if p.NeedsRoomForTrial(r.Number) {
			pool.FillOne(need)
		}
	}
}

func (p planner) beside(witness *node, need place.Need) place.Need {
	need.Only = witness.Host
	if failed := p.Charges.Hosts[witness.Host].Shunned.Last; failed >= witness.Ready { // The last try was cut short.
		need.NotBefore = failed + timing.Shun.First
	}
	return need
}

// makingWay leaves out one of the needs for a witness, while a trial needs its place.
func (p planner) makingWay(needs []place.Need) []place.Need {
	i := slices.IndexFunc(needs, func(need place.Need) bool { return need.StartedSince != 0 })
	if i < 0 || !slices.ContainsFunc(p.Record.Releases, func(r fleet.Release) bool { return p.NeedsRoomForTrial(r.Number) }) {
		return needs
	}
	return slices.Delete(needs, i, i+1)
}

// witnessesFrom returns the instant before which no node that is to take a release's cells may have started, or zero.
func (p planner) witnessesFrom(release int) time.Duration {
	if !p.HostsInDoubt(release) {
		return 0
	}
	return p.Charges.Releases[release].Misstarts.First
}
