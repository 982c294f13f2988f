package repair

import (
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/timing"
)

// This file finds out whether a release that starts nowhere is at fault, or the hosts are. The repair starts a
// node of the newest release, but gives it no cell yet. Once that is up, the old release is tried beside it.

// retry tries each release that is in doubt on a host where the newest has started. If all those are full, it returns the order for a witness to make way.
func (p planner) retry(pool *place.Pool) (retirements []action.Action) {
	for _, r := range p.Record.Releases {
		hosts := p.trialHosts(r.Number)
		if i := slices.IndexFunc(hosts, func(h *diagnose.Host) bool { return p.hasPlace(h, r.Number) }); i >= 0 {
			pool.FillOne(p.trial(hosts[i], r.Number))
			continue
		}
		idle := p.Nodes.Filter(func(n *node) bool { return n.Idle() && slices.Contains(hosts, n.On) })
		witness := idle.Find(func(n *node) bool { return p.Witness(n, r.Number) })
		if witness != nil && !idle.Any(func(n *node) bool { return n.Retiring != 0 }) {
			retirements = append(retirements, action.Action{Kind: action.Retire, Node: witness.Name})
		}
	}
	return retirements
}

// trialHosts returns those on which the newest release has started since one that is in doubt began to fail, and that one has not been tried since.
func (p planner) trialHosts(release int) (hosts []*diagnose.Host) {
	if !p.HostsInDoubt(release) || !p.hasCells(release) {
		return nil
	}
	for i := range p.Hosts {
		h := &p.Hosts[i]
		ready := p.ReadyOn(h.Name, p.Newest.Number)
		if h.State != diagnose.Silent && ready >= p.Charges.Releases[release].Misstarts.First && !p.Charges.MisstartedSince(h.Name, release, ready) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

// hasCells reports whether some range is on a release, or would go to it. Nothing depends on whether any other starts.
func (p planner) hasCells(release int) bool {
	for _, floor := range p.Unheld {
		if p.ownRelease(floor) == release {
			return true
		}
	}
	return release == p.Record.Progress.LastCompleted() || p.Holders.Any(func(n *node) bool { return n.Release == release })
}

// hasPlace reports whether a host is starting a node of a release, or has room for one, whatever has lately failed there.
func (p planner) hasPlace(h *diagnose.Host, release int) bool {
	unblamed := diagnose.Host{Host: h.Host}
	starting := func(n *node) bool { return n.On == h && n.Release == release && n.Idle() }
	return unblamed.Objection(p.Confined) == diagnose.NoObjection || p.Nodes.Any(starting)
}

func (p planner) trial(h *diagnose.Host, release int) place.Need {
	why := fmt.Sprintf("to see whether release %d starts, now that release %d has", release, p.Newest.Number)
	need := place.Need{Release: release, Only: h.Name, Urgent: true, Awaited: true, Why: why}
	if failed := p.Charges.Hosts[h.Name].Shunned.Last; failed >= p.ReadyOn(h.Name, p.Newest.Number) { // The last try was cut short.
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
