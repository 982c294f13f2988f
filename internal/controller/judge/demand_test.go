package judge

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
)

// flood has some more requests come from now on, each of which costs so many times as much as a usual one.
func (f *strainedFleet) flood(more, costlier float64) {
	f.weather = []weather{{from: f.now, until: time.Hour, traffic: 1 + more, cores: 1, cost: (1 + more*costlier) / (1 + more), node: every}}
}

func TestAFloodOfCostlyRequestsAsARolloutEndsIsNoVerdict(t *testing.T) {
	stopped := 0
	for seed := range uint64(1000) {
		dice := &world{Rand: rand.New(rand.NewPCG(seed, 23))}
		f := newStrainedFleet(dice.Rand, 1+dice.IntN(12), dice.between(0.02, 0.5))
		f.stand(15 * time.Second)
		for i := range f.nodes {
			f.move(i)
			f.stand(slice)
		}
		if saved := f.Trial.Baseline(); seed%4 == 0 {
			f.Trial = NewTrial(newRelease, oldRelease)
			f.Trial.Inherit(saved)
		}
		f.flood(dice.scaled(1, 30), dice.scaled(1.5, 100))
		if verdict := f.stand(timing.Aftercare); verdict != "" {
			if stopped++; stopped <= 3 {
				t.Errorf("seed %d, %d nodes, %+v: %s", seed, len(f.nodes), f.weather, verdict)
			}
		}
	}
	t.Log(stopped, "of 1000 were stopped")
}

func TestRetriesDoNotExcuseAReleaseThatOverloadsItsNodes(t *testing.T) {
	for seed := range uint64(200) {
		dice := &world{Rand: rand.New(rand.NewPCG(seed, 29))}
		busy, needs := dice.between(0.05, 0.5), dice.scaled(3, 10)
		f := newStrainedFleet(dice.Rand, 1+dice.IntN(12), busy)
		f.costs[newRelease], f.retried = f.costs[newRelease]*needs/busy, 1.0/3
		if verdict := f.rollOut(); !strings.HasPrefix(verdict, "refusals: ") {
			t.Errorf("seed %d: %d nodes went from %.2f of their cores to needing %.2f, and the verdict is %q", seed, len(f.nodes), busy, needs, verdict)
		}
	}
}
