package plan

import (
	"cmp"
	"slices"

	"sluice.dev/sluice/internal/controller/plan/rollout"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// withHolds has the record say what holds a rollout, where it would not show otherwise, so that the fleet's receivers are told.
// A wait for a person is told at once, and one for evidence once it has lasted.
func (v *view) withHolds(d Decision, roll *rollout.State) Decision {
	if len(v.Record.Spec.Notify) == 0 || roll.Phase < rollout.AwaitingPromotion {
		return d
	}
	var stop string
	if i := slices.IndexFunc(d.Stops, func(s fleet.Stop) bool { return s.State != fleet.StopPassed }); i >= 0 {
		stop = d.Stops[i].Name
	}
	held := &d.Progress.Rollout.Held
	if roll.Checks.Waiting != nil {
		d.Memo.CheckedSince = cmp.Or(v.memo.CheckedSince, v.Now)
	}
	switch {
	case v.Since(d.Memo.Health.UnknownSince) >= timing.Held:
		*held = held.With(stop, FreshEvidence, d.Reason)
	case v.Since(d.Memo.CheckedSince) >= timing.Held:
		*held = held.With(stop, ChecksPass, roll.Checks.Waiting.String())
	case roll.Promotion != nil:
		*held = held.With(stop, Promoted, roll.Promotion.String())
	}
	return d
}
