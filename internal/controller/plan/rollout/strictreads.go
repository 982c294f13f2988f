package rollout

import (
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// readsLaxly withholds every cell from a release with strictReads. No operator can overrule it.
type readsLaxly struct{ node string }

func (r readsLaxly) String() string {
	return r.node + " cannot honour strictReads, since its program or its supervisor is of Sluice 0.5.0: upgrade the supervisors and rebuild the app, or remove that key"
}

// laxReader is the one check that the newest release's nodes read as it says. It goes by what each does, since an older supervisor drops the setting too.
func laxReader(f *diagnose.Fleet) *readsLaxly {
	if !f.Newest.Config.StrictReads {
		return nil
	}
	n := f.Nodes.Find(func(n *node) bool { return f.IsNew(n) && f.ReadsLaxly(n) })
	if n == nil {
		return nil
	}
	return &readsLaxly{n.Name}
}

// judgeSettings ends a rollout that could never go on. A release that has had every cell is sound, and its node is given up.
func judgeSettings(f *diagnose.Fleet, next fleet.Progress, why string) fleet.Progress {
	if number := f.Newest.Number; next.Verdict(number) == "" && next.LastCompleted() != number {
		return next.After(number, fleet.Judged{Verdict: "settings: " + why})
	}
	return next
}
