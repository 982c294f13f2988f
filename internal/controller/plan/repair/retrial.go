package repair

import (
	"cmp"
	"fmt"
	"time"

	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/timing"
)

// This file finds out whether a release that starts nowhere is at fault, or the hosts are. The repair starts a
// node of the newest release, but gives it no cell yet. Once that is up, the old release is tried beside it.

// retry tries each release that is in doubt on the host of a witness.
func (p planner) retry(pool *place.Pool) {
	for _, r := range p.Record.Releases {
		if !p.HostsInDoubt(r.Number) {
			continue
		}
		if witnesses := p.Nodes.Filter(func(n *node) bool { return p.Witness(n, r.Number) }); len(witnesses) > 0 {
			pool.FillOne(p.retrial(r.Number, cmp.Or(witnesses.Find(p.HasRoomBeside), witnesses[0])))
		}
	}
}

func (p planner) retrial(release int, witness *node) place.Need {
	need := place.Need{Release: release, Urgent: true, Awaited: true, Why: fmt.Sprintf("to see whether release %d starts, now that %s has", release, witness.Name)}
	if p.HasRoomBeside(witness) {
		need.Only = witness.Host
	}
	if failed := p.Charges.Hosts[witness.Host].Shunned.Last; failed >= witness.Ready { // The last try was cut short.
		need.NotBefore = failed + timing.Shun.First
	}
	return need
}

// witnessesFrom returns the instant before which no node that is to take a release's cells may have started, or zero.
func (p planner) witnessesFrom(release int) time.Duration {
	if !p.HostsInDoubt(release) {
		return 0
	}
	return p.Charges.Releases[release].Misstarts.First
}
