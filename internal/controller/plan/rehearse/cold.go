package rehearse

import (
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// A rehearsal sets a process that has just started against one that has long been warm. If the old
// release's nodes failed at that age too, the requests are rehearsed once more, after that time.

// mayBeCold reports whether that could explain all the failures so far.
func (p *Planner) mayBeCold(r fleet.Rollout, reports []*control.Rehearsal) (failed bool) {
	if r.Reruns > 0 || r.Sampled || r.Steps > 0 || p.f.Trial.WarmUp() == 0 {
		return false
	}
	for _, found := range reports {
		if slices.ContainsFunc(found.Failures, func(f control.Failure) bool {
			return f.Route == "" || f.Fault != control.FaultError && f.Fault != control.FaultHang
		}) {
			return false
		}
		failed = failed || len(found.Failures) > 0
	}
	return failed
}

type warmingUp struct{ left time.Duration }

func (r warmingUp) String() string {
	return fmt.Sprintf("requests fail on its new nodes, as they did at first on the old release's, and are rehearsed again in %s", r.left.Truncate(time.Second)+time.Second)
}
