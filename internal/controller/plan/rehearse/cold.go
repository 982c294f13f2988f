package rehearse

import (
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// A rehearsal sets a process that has just started against one that has long been warm. If the old
// release's nodes failed at that age too, the requests are rehearsed once more, after that time.

// mayBeCold reports whether that could explain all the failures so far.
func (p *Planner) mayBeCold(r fleet.Rollout, reports []*control.Rehearsal) bool {
	if r.Reruns > 0 || r.Sampled || r.Steps > 0 || p.f.Trial.WarmUp() == 0 {
		return false
	}
	return failAsIfCold(reports...)
}

// ColdFor returns how long a dry run's node may yet fail, if a warm-up could explain all that a holder has found. The findings may be nil.
func ColdFor(found *control.Rehearsal) time.Duration {
	if found == nil || !failAsIfCold(found) {
		return 0
	}
	return evidence.WarmUpAfter(found.WarmUp)
}

// WarmingUp is the reason to wait for that.
func WarmingUp(left time.Duration) wait.Reason { return warmingUp{max(left, 0)} }

func failAsIfCold(reports ...*control.Rehearsal) (failed bool) {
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

// failedRoutes names them as a comparison does.
func (p *Planner) failedRoutes(reports []*control.Rehearsal) (routes []string) {
	for _, found := range reports {
		for _, failure := range found.Failures {
			routes = append(routes, p.shown(failure.Route))
		}
		for _, t := range found.Routes {
			if t.Failed > 0 {
				routes = append(routes, p.shown(t.Route))
			}
		}
	}
	slices.Sort(routes)
	return slices.Compact(routes)
}

// untried returns those of some routes that no holder has rehearsed. A second rehearsal has other requests, and may have none of a rare route.
func (p *Planner) untried(routes []string, reports []*control.Rehearsal) (rest []string) {
	for _, route := range routes {
		tries := func(t control.RouteTally) bool { return t.Tried > 0 && p.shown(t.Route) == route }
		if !slices.ContainsFunc(reports, func(found *control.Rehearsal) bool { return slices.ContainsFunc(found.Routes, tries) }) {
			rest = append(rest, route)
		}
	}
	return rest
}

func (p *Planner) shown(route string) string { return p.f.Mask(evidence.WithoutTag(route)) }

type warmingUp struct{ left time.Duration }

func (r warmingUp) String() string {
	return fmt.Sprintf("requests fail on its new nodes, as they did at first on the old release's, and are rehearsed again in %s", r.left.Truncate(time.Second)+time.Second)
}
