package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

// The limits in this file are on simulated time.

// contend has every machine lose a fifth of its time in bursts of up to 120 ms, and one host three fifths. No message enters a machine in a burst.
func (b *testbed) contend(worst string) {
	const slot = 120 * time.Millisecond
	frozen := func(machine string, at time.Duration) time.Duration {
		draw := xxhash.Sum64String(fmt.Sprint(machine, int64(at/slot)))
		burst := time.Duration(draw>>8) % slot
		if machine == worst {
			burst = slot/5 + burst*4/5
		} else if draw%5 >= 2 {
			return 0
		}
		return max(burst-at%slot, 0)
	}
	usual := b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		fate, to := usual(m, random), m.To.Host
		if m.To == b.store {
			to += fmt.Sprint(xxhash.Sum64String(m.Subject) % 4)
		}
		fate.There += frozen(to, b.Now()+fate.There)
		fate.Back += frozen(m.From.Host, b.Now()+fate.There+fate.Back)
		return fate
	}
}

// widths returns a function that gives how many nodes each step has moved since it was last called.
func (b *testbed) widths() func() []int {
	var widths []int
	usual, last := b.Fate, time.Duration(0)
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		if m.Verb == "handoff" {
			b.set(func() {
				if b.Now() != last || len(widths) == 0 {
					widths = append(widths, 0)
				}
				last = b.Now()
				widths[len(widths)-1]++
			})
		}
		return usual(m, random)
	}
	return func() (since []int) {
		b.set(func() { since, widths = widths, nil })
		return since
	}
}

func TestStepsWidenByDefaultThoughMachinesAreContended(t *testing.T) {
	testkit.Slow(t)
	quietScenario(t, 10, func(b *testbed) {
		b.fullSize(90, "watch: 2s, rehearse: 0s", fastStore)
		b.contend("h3")
		widths := b.widths()
		b.rollOut(time.Minute)
		if steps := widths(); len(steps) > 30 {
			t.Errorf("90 nodes moved in steps of %v", steps)
		}
		b.rollBack()
		b.awaitEnd(time.Minute)
		if steps := widths(); len(steps) > 30 {
			t.Errorf("they moved back in steps of %v", steps)
		}
	})
}

// Each append waits for all of its step's, so a step of more than three nodes would keep their ranges closed for too long.
func TestStepsStayAsNarrowAsTheStoreNeeds(t *testing.T) {
	testkit.Slow(t)
	quietScenario(t, 10, func(b *testbed) {
		b.fullSize(90, "watch: 2s, rehearse: 0s", fastStore)
		usual, givers, began := b.Fate, map[*world.Process]bool{}, time.Duration(0)
		b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			fate := usual(m, random)
			b.set(func() {
				if m.Verb == "handoff" && b.Now() != began {
					began, givers = b.Now(), map[*world.Process]bool{}
				}
				if m.Verb == "handoff" {
					givers[m.To] = true
				} else if m.To == b.store && givers[m.From] {
					fate.There += time.Duration(len(givers)) * 18 * time.Millisecond
				}
			})
			return fate
		}
		widths := b.widths()
		b.rollOut(time.Minute)
		if steps := widths(); slices.Max(steps) > 4 || len(steps) > 45 {
			t.Errorf("90 nodes moved in steps of %v", steps)
		}
	})
}

// TestMeasureALateFault has each node of a release fail every request once it has had cells for some time.
func TestMeasureALateFault(t *testing.T) {
	if *stepNodes == 0 {
		t.Skip("needs -step-nodes")
	}
	for _, step := range []string{"0.5%", "auto"} {
		for _, after := range []int{9, 10, 11, 12, 15, 20} {
			t.Run(fmt.Sprintf("%s/%ds", step, after), func(t *testing.T) {
				quietScenario(t, *stepNodes/9, func(b *testbed) {
					b.fullSize(*stepNodes, "step: "+step, fastStore)
					b.deploy("good2", fleet.Options{})
					since := map[*node]time.Duration{}
					for end := b.Now() + time.Minute; b.Now() < end && b.record().Progress.Verdict(2) == ""; b.Run(100 * time.Millisecond) {
						for _, n := range b.holders() {
							if n.digest == "good2" && since[n] == 0 {
								since[n] = b.Now()
							} else if n.digest == "good2" && b.Now()-since[n] >= time.Duration(after)*time.Second {
								b.set(func() { n.program = failing })
							}
						}
					}
					t.Logf("it had %.1f%% of the cells at the verdict %q", 100*b.shareOn(2), b.record().Progress.Verdict(2))
				})
			})
		}
	}
}
