package sim

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/sim/world"
)

var stepNodes = flag.Int("step-nodes", 0, "measure rollouts of so many `nodes` in simulated time, as in journal/rolling-evidence.md")

var stepBack = flag.Bool("step-back", false, "with -step-nodes, also measure a rollback")

// fullSize serves a fleet on a network like that of the real machines. Their reports take 3 ms longer than
// other calls on average, so that the slowest of 180 takes about 20 ms. The store takes what latency draws.
func (b *testbed) fullSize(nodes int, rollout string, latency func(*rand.Rand) time.Duration) {
	counting := b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		counting(m, random)
		fate := world.Fate{There: 1250 * time.Microsecond, Back: 1250 * time.Microsecond}
		switch {
		case m.To == b.store:
			fate.There += latency(random)
		case m.From.Host == m.To.Host:
			fate = world.Fate{There: 200 * time.Microsecond, Back: 200 * time.Microsecond}
		case m.Verb == "report":
			fate.There += time.Duration(random.ExpFloat64() * float64(3*time.Millisecond))
		}
		return fate
	}
	b.set(func() { b.fleetRate = 222 * float64(nodes) })
	b.serveMany(nodes, rollout)
}

func fastStore(*rand.Rand) time.Duration { return 20 * time.Millisecond }

// slowStore takes 80 to 120 ms, and one time in fifty up to 500.
func slowStore(random *rand.Rand) time.Duration {
	if random.IntN(50) == 0 {
		return between(random, 120*time.Millisecond, 500*time.Millisecond)
	}
	return between(random, 80*time.Millisecond, 120*time.Millisecond)
}

func TestMeasureSteps(t *testing.T) {
	if *stepNodes == 0 {
		t.Skip("needs -step-nodes")
	}
	for _, row := range []struct {
		name, rollout string
		latency       func(*rand.Rand) time.Duration
		trouble       func(*testbed)
	}{
		{"plain", "watch: 0s", fastStore, nil},
		{"narrow", "watch: 0s, step: 0.5%", fastStore, nil},
		{"default", "", fastStore, nil},
		{"far", "watch: 0s", fastStore, func(b *testbed) { b.distance("h0", 80*time.Millisecond) }},
		{"slow", "watch: 0s", slowStore, nil},
		{"contended", "", fastStore, func(b *testbed) { b.contend("h3") }},
		{"crawling", "step: 0.5%", fastStore, func(b *testbed) { b.contend("h3") }},
	} {
		t.Run(row.name, func(t *testing.T) {
			quietScenario(t, *stepNodes/9, func(b *testbed) {
				b.fullSize(*stepNodes, row.rollout, row.latency)
				if row.trouble != nil {
					row.trouble(b)
				}
				widths := b.widths()
				var reports, bytes int
				b.set(func() {
					b.overhear = func(order control.ReportOrder, report control.Report) {
						if !order.WithLoads { // The model of an app always asks for them.
							report.Storage.Loads = nil
						}
						both, _ := json.Marshal([]any{order, report})
						reports, bytes = reports+1, bytes+len(both)
					}
				})
				trace := b.rollOut(10 * time.Minute)
				b.set(func() {
					t.Logf("%s: %s\n%s\n%s\n%d reports, %.1f MB with their questions",
						trace.Took().Round(time.Millisecond), trace.Phases, trace.MeanStep(), trace.Slowest[0], reports, float64(bytes)/1e6)
				})
				if t.Log("steps of", widths()); !*stepBack {
					return
				}
				b.Run(time.Second)
				b.rollBack()
				b.awaitEnd(10 * time.Minute)
				t.Logf("back in %s: %s\nsteps of %v", b.trace().Took().Round(time.Millisecond), b.trace().Phases, widths())
			})
		})
	}
}

func TestMeasureStepsAfterASilentFailure(t *testing.T) {
	if *stepNodes == 0 {
		t.Skip("needs -step-nodes")
	}
	quietScenario(t, *stepNodes/9, func(b *testbed) {
		b.fullSize(*stepNodes, "watch: 0s", fastStore)
		b.deploy("good2", b.record().Newest().Options)
		b.await("a few steps", time.Minute, func() bool { return b.record().Progress.Rollout.Steps >= 5 })
		var counts []int
		for random := b.Rand("failures"); b.record().Progress.Rollout.Steps < *stepNodes*9/10 && len(counts) < 40; {
			b.Run(between(random, 50*time.Millisecond, 175*time.Millisecond))
			counts = append(counts, b.stepsAfterSilence(pick(random, b.holders()), 400*time.Millisecond))
		}
		b.awaitEnd(time.Minute)
		slices.Sort(counts)
		t.Log("steps that began after a node fell silent:", counts)
	})
}
