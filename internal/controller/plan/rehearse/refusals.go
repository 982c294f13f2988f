package rehearse

import (
	"maps"
	"slices"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// A release may mean to refuse what the old one served. Where a person is asked about differences, that is one more, and no verdict.

// SetRefusalsAside returns the holders' findings without such failures, and the routes that had them.
func (p *Planner) SetRefusalsAside(release int, reports []*control.Rehearsal) (rest []*control.Rehearsal, refused []fleet.Refused) {
	r, _ := p.f.Release(release)
	policy := p.f.Record.Spec.Rollout
	if !p.f.Sealing.On || !policy.Compares() || !r.WaitsIfItDiffers(policy) {
		return reports, nil
	}
	byRoute := map[string]fleet.Refused{}
	for _, found := range reports {
		others := withoutRefusals(*found)
		// A holder lists only its first failures, so that of a cell may be missing. Any other route's is asked about too.
		if len(others.Failures) == len(found.Failures) || len(others.Failures) == 0 && found.Cells.Failed > 0 {
			rest = append(rest, found)
			continue
		}
		rest = append(rest, &others)
		for _, t := range found.Routes {
			if route := p.f.Mask(evidence.WithoutTag(t.Route)); t.Failed > 0 {
				byRoute[route] = fleet.Refused{Route: route, Samples: byRoute[route].Samples + t.Failed, Tried: byRoute[route].Tried + t.Tried}
			}
		}
	}
	for _, route := range slices.Sorted(maps.Keys(byRoute)) {
		refused = append(refused, byRoute[route])
	}
	return rest, refused
}

func withoutRefusals(found control.Rehearsal) control.Rehearsal {
	found.Failures = slices.DeleteFunc(slices.Clone(found.Failures), func(f control.Failure) bool { return f.Fault == control.FaultRejection })
	return found
}
