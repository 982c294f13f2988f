package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestARolloutStandsOnlyForItsRehearsalAndWatch(t *testing.T) {
	nodes := cmp.Or(*stepNodes, 36)
	quietScenario(t, nodes/9, func(b *testbed) {
		b.fullSize(nodes, "rehearse: 5s, watch: 10s", fastStore)
		b.Run(20 * time.Second)
		trace := b.rollOut(time.Minute)
		t.Logf("%s: %s", trace.Took().Round(time.Millisecond), trace.Phases)
		for name, asked := range map[string]time.Duration{"rehearsal": 5 * time.Second, "canary": 10 * time.Second} {
			i := slices.IndexFunc(trace.Phases, func(p fleet.Part) bool { return p.Name == name })
			if i < 0 || trace.Phases[i].Took < asked || trace.Phases[i].Took > asked+200*time.Millisecond {
				t.Errorf("the %s is to take %s of simulated time", name, asked)
			}
		}
	})
}
