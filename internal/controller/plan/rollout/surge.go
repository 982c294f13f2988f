package rollout

import (
	"cmp"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/timing"
)

// This file says how many successors run ahead of their steps.

// Surge returns how many successors may run at once in a fleet of some size, besides the early ones.
// A rollback that users are waiting for starts them all.
func Surge(f *diagnose.Fleet, size int) int {
	ahead := narrowest(f)
	if hurries(f) {
		ahead = widest(f)
	}
	return cmp.Or(f.Record.Spec.Rollout.Surge, max(timing.SurgeSteps*max(ahead, 1), size/timing.SurgeParts))
}

// ManyAtOnce reports whether so many nodes may be starting or moving together that it matters on which hosts.
func ManyAtOnce(f *diagnose.Fleet) bool {
	return Surge(f, len(f.Holders)) > timing.SurgeSteps || paced(f) && widest(f) > 1
}

// EarlyStarts returns how many successors a host may be starting beyond the Surge. Wide steps use them up faster than they start,
// so they start in the last watch. None does in the rehearsal, which has more use for the processors.
func (s *State) EarlyStarts() int {
	f := s.f
	if !s.UnderWay() || !paced(f) || f.Record.Spec.Rollout.Surge != 0 || widest(f) == 1 {
		return 0
	}
	if f.Newest.SkipsStops() {
		return timing.EarlyRollbackStarts
	}
	stop, ahead := s.nextStop()
	_, another := s.stopAfter(s.Passed + 1)
	soonOver := !another && !stop.Manual && s.StandsAtStop() && stop.Watch-s.Memo.Watch.Stood <= timing.EarlyBy
	if s.Steps == 0 || s.beforeGroup() || s.Unhealthy != nil || ahead && !soonOver {
		return 0
	}
	return timing.EarlyStarts
}
