package sim

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestNodesThatWarmUpDoNotGrowTheirFleet(t *testing.T) {
	quietScenario(t, 2, func(b *testbed) {
		b.set(func() {
			b.tamper = func(_ *node, r *control.Report) error {
				r.Usage.CPU = time.Duration(r.Usage.Cores * float64(min(r.Uptime, 10*time.Second)+r.Uptime/100))
				return nil
			}
		})
		b.serve(2, "")
		b.apply("nodes: {min: 2, max: 12}")
		b.Run(15 * time.Second)
		b.deploy("other", fleet.Options{})
		b.Run(40 * time.Second)
		if started := len(b.allNodes()); started != 4 {
			t.Errorf("%d nodes were started for two releases of two", started)
		}
	})
}

func TestALoadFromAFleetsFirstMomentGrowsItOnceItsNodeIsNoLongerYoung(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.apply("nodes: {min: 1, max: 8}")
		b.deploy("good", fleet.Options{})
		b.awaitDone("notes", 3*time.Second)
		b.set(func() { b.cpu = 2.5 })
		b.await("growth", 30*time.Second+15*time.Second, func() bool { return len(b.holders()) == 5 })
	})
}

func init() {
	for safeguard, m := range map[string]struct{ from, to, foundBy string }{
		"no growth for warm-up":              {"|| !excess", "|| !excess || true", "TestYoungNodesGrowAFleetOnlyForTheirRequests"},
		"no growth onto hosts that are full": {"h.Busy < timing.Overloaded", "h.Busy < 2*timing.Overloaded", "TestAFleetGrowsOnlyOntoIdleCores"},
	} {
		mutants, shortcuts[safeguard] = append(mutants, removal{safeguard, m.from, m.to}), "../controller/autoscale/"+m.foundBy
	}
}
