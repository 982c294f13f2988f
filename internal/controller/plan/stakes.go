package plan

import (
	"slices"

	"sluice.dev/sluice/internal/controller/plan/health"
	"sluice.dev/sluice/internal/controller/plan/rollout"
	"sluice.dev/sluice/internal/controller/plan/steps"
	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// stakes returns what the fleet has on each host. A preview has nothing: its code could have a host emptied, or kept.
func (v *view) stakes(report health.Report, roll *rollout.State, wanted []steps.Step) map[string]slowhost.Stake {
	if v.Confined {
		return nil
	}
	stakes := make(map[string]slowhost.Stake, min(len(v.Hosts), len(v.Holders)))
	for _, n := range v.Holders {
		stakes[n.Host] = stakes[n.Host].Plus(slowhost.Stake{Bytes: n.Said().Storage.StoredBytes, Rolling: roll.Phase == rollout.Moving})
	}
	if roll.UnderWay() || slices.ContainsFunc(wanted, func(s steps.Step) bool { return s.Purpose != fleet.ForBalance }) {
		for _, name := range report.InTheWay(v.Fleet) {
			stakes[name] = stakes[name].Plus(slowhost.Stake{HoldsUp: true})
		}
	}
	return stakes
}
