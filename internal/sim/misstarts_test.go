package sim

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
)

func init() {
	const test = "TestStartsThatFailForNoFaultOfTheReleaseTakeNoCellsPastAStage"
	for _, m := range []removal{
		{"a misstart needs a refusal", "isRefusal(err)", "true"},
		{"a host's refusals of concurrent starts count once", "l.At-l.Age <= last", "last < 0"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m), test
	}
}

func startsRelease1(m world.Message) bool {
	return m.Verb == "start" && strings.Contains(m.Subject, "-r1-")
}

// Every node dies while release 2 stands at a manual stage. Release 1 can still run, so its cells are not stranded.
func TestStartsThatFailForNoFaultOfTheReleaseTakeNoCellsPastAStage(t *testing.T) {
	for name, hinder := range map[string]func(*testbed){
		"their connections break": func(b *testbed) {
			usual, until := b.Fate, b.Now()+2*time.Second
			b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
				fate := usual(m, random)
				if startsRelease1(m) && b.Now() < until {
					fate.Lost, fate.Reset = true, time.Millisecond
				}
				return fate
			}
		},
		"one host refuses them, and the others are slow": func(b *testbed) {
			b.set(func() { b.hosts[0].cannotFetch = true })
			usual := b.Fate
			b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
				fate := usual(m, random)
				if startsRelease1(m) && m.To != b.hosts[0].Process {
					fate.There += time.Second
				}
				return fate
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.serve(16, "watch: 0s, rehearse: 0s, stages: [{percent: 25, manual: true}]")
				b.deploy("good2", fleet.Options{})
				b.await("the stage", time.Minute, func() bool { return b.shareOn(2) >= 0.25 })
				b.Run(time.Second)
				hinder(b)
				for _, n := range b.liveNodes() {
					n.kill()
				}
				b.Run(20 * time.Second)
				b.expectShare(2, 0.25)
				for _, n := range b.holders() {
					if n.Dead() {
						t.Errorf("the cells of %s have not been recovered", n.Name)
					}
				}
			})
		})
	}
}
