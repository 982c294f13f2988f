package rollout

import (
	"sluice.dev/sluice/internal/protocol/fleet"
)

// formatRefused withholds every cell from the newest release. No operator can overrule it.
type formatRefused struct{ verdict string }

func (r formatRefused) String() string { return r.verdict }

// admitFormat is the part of Admit that keeps cells of format 3 from a program of protocol 4. n is a node of the newest release.
//
// That is enough for every deploy, rollback and repair. A range never goes to a release below its lease's, so it could only come
// to such a program through a later release than the one that upgraded the fleet, and each of those has been the newest.
func (a *Admission) admitFormat(n *node, next fleet.Progress) (_ fleet.Progress, refused bool) {
	f := a.f
	hasServed := next.LastCompleted() != 0 || f.Holders.Any(func(h *node) bool { return h.Release < f.Newest.Number })
	verdict := f.Record.FormatVerdict(n.Report.IsCurrent(), hasServed)
	if verdict == "" {
		a.upgrades = n.Report.IsCurrent() && f.Record.Progress.Upgraded == 0
		a.takesOldTimes = !n.Report.IsCurrent() && f.Record.HasFixedTimes()
		return next, false
	}
	a.withheld = formatRefused{verdict}
	next = next.After(f.Newest.Number, fleet.Judged{Verdict: verdict})
	next.Rollout.Refused = true
	return next, true
}
