package repair

import (
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/timing"
)

// doubtOld starts the old release, whose sealed processes exit. Once that has failed everywhere, retry needs a witness.
func (p planner) doubtOld(pool *place.Pool) {
	if !p.Rollout.TriesOld {
		return
	}
	old := p.Predecessor()
	need := place.Need{Release: old, Urgent: true, StartedSince: p.Rollout.Memo.OldDoubted, Why: fmt.Sprintf("to see whether release %d still starts", old)}
	if p.CannotStart(old) {
		need.Release, need.StartedSince = p.Newest.Number, p.Charges.Releases[old].Misstarts.First
	}
	pool.FillOne(need)
}

// startControl tries the old release on a host where the newest fails to start. The node gets no cells, and ends once it has reported.
func (p planner) startControl(pool *place.Pool) {
	if !p.NeedsControl() || p.Rollout.Verdict != "" {
		return
	}
	failing, old := p.StartsFailingSince(), p.Predecessor()
	if len(failing) == 0 || p.ControlHasStarted(failing) {
		return
	}
	var hosts []*diagnose.Host
	for i := range p.Hosts {
		h := &p.Hosts[i]
		if _, fails := failing[h.Name]; fails && h.State != diagnose.Silent && !h.Drained && p.hasPlace(h, old) {
			hosts = append(hosts, h)
		}
	}
	if len(hosts) == 0 {
		return
	}
	// One that is starting is waited for. Otherwise the hosts take turns.
	failures := p.Charges.Releases[old].Misstarts
	h := hosts[failures.Count%len(hosts)]
	if n := p.Nodes.Find(func(n *node) bool {
		return n.Release == old && n.Report == nil && n.Idle() && slices.Contains(hosts, n.On)
	}); n != nil {
		h = n.On
	}
	pool.FillOne(place.Need{
		Release: old, Only: h.Name, Urgent: true, StartedSince: failing[h.Name],
		NotBefore: failures.Last + timing.Restart.After(failures.Count),
		Why:       fmt.Sprintf("to see whether release %d starts where release %d does not", old, p.Newest.Number),
	})
}
