package sim

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/plan"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
)

func init() {
	for _, m := range []struct {
		removal
		foundBy string
	}{
		{removal{"a misstart needs a refusal", "isRefusal(err)", "true"}, "TestStartsThatFailForNoFaultOfTheReleaseTakeNoCellsPastAStage"},
		{removal{"a release must fail to start where the next has started", "d.Charges.MisstartedSince(witness.Host, number, since)", "since >= 0"}, "TestAFaultOfAllHostsTakesNoCellsPastAStage"},
		{removal{"only nodes that cannot serve are excused", "|| doomed ||", "|| doomed || true ||"}, "TestARunningNodeIsWaitedForWhateverHasFailedToStart"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.foundBy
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

// addRefusingHosts adds empty hosts that can start no node.
func (b *testbed) addRefusingHosts(count int) {
	for range count {
		h := b.addHost()
		b.set(func() { h.cannotFetch = true })
	}
}

func (b *testbed) awaitRefusedStarts(release, count int) {
	b.t.Helper()
	b.await("refused starts", 2*time.Minute, func() (enough bool) {
		b.set(func() { enough = b.refusedStarts[release] >= count })
		return enough
	})
}

func TestARunningNodeIsWaitedForWhateverHasFailedToStart(t *testing.T) {
	for name, fail := range map[string]func(*testbed){
		"one new host refuses":           func(b *testbed) { b.addRefusingHosts(1) },
		"most hosts are new, and refuse": func(b *testbed) { b.addRefusingHosts(4) },
		"no host has the program": func(b *testbed) {
			b.set(func() { b.spoil = map[string]string{good: missing} })
			b.holders()[1].kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.serve(6, "watch: 0s, rehearse: 0s")
				b.Run(30 * time.Second)
				fail(b)
				b.awaitRefusedStarts(1, 8)
				restoring := b.holders()[0]
				b.set(func() {
					b.tamper = func(n *node, r *control.Report) error {
						if n == restoring {
							r.Storage.Restoring = 9
						}
						return nil
					}
				})
				b.Run(time.Second)
				b.deploy("good2", fleet.Options{})
				b.Run(5 * time.Second)
				b.expectShare(2, 0)
				b.awaitReason(plan.NoCellsRestoring, time.Second)
				b.set(func() { b.tamper = nil })
				b.await("every cell on release 2", 30*time.Second, func() bool { return b.shareOn(2) == 1 })
			})
		})
	}
}

// Balancing has tried only hosts that refuse. When the last old node dies, its own host can still start another.
func TestHostsThatRefuseStartsTakeNoCellsPastAStage(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.serve(2, "watch: 0s, rehearse: 0s, stages: [{percent: 50, manual: true}]")
		b.addRefusingHosts(3)
		b.awaitRefusedStarts(1, 8)
		b.deploy("good2", fleet.Options{})
		b.await("the stage", time.Minute, func() bool { return b.shareOn(2) >= 0.5 })
		b.Run(time.Second)
		old := b.nodesWhere(func(n *node) bool { return n.Release == 1 })
		for _, n := range old {
			n.kill()
		}
		b.awaitRecovery(20*time.Second, old...)
		b.expectShare(2, 0.5)
	})
}

func TestALoneNodeWhoseReleaseNoLongerStartsIsRescued(t *testing.T) {
	for _, behaviour := range []string{abort, unready, missing} {
		t.Run(behaviour, func(t *testing.T) {
			scenario(t, 8, func(b *testbed) {
				b.serve(1, "")
				b.set(func() { b.spoil = map[string]string{good: behaviour} })
				b.holders()[0].kill()
				b.Run(time.Second)
				b.deploy("mended", fleet.Options{})
				t.Logf("mended in %s", b.awaitDone("notes", time.Minute))
			})
		})
	}
}

func TestAFaultOfAllHostsTakesNoCellsPastAStage(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serve(2, "watch: 0s, rehearse: 0s, stages: [{percent: 50, manual: true}]")
		b.deploy("good2", fleet.Options{})
		b.await("the stage", time.Minute, func() bool { return b.shareOn(2) >= 0.5 })
		b.Run(time.Second)
		refuse := func(refuses bool) {
			for _, h := range b.hosts {
				b.set(func() { h.cannotFetch = refuses })
			}
		}
		refuse(true)
		old := b.nodesWhere(func(n *node) bool { return n.Release == 1 })
		for _, n := range old {
			n.kill()
		}
		b.Run(30 * time.Second)
		refuse(false)
		b.awaitRecovery(20*time.Second, old...)
		b.expectShare(2, 0.5)
	})
}

func TestARescueNeedsNoRoomToSpare(t *testing.T) {
	for name, c := range map[string]struct{ hosts, room int }{"one place": {1, 1}, "one on each host": {3, 1}, "two on each": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, c.hosts, func(b *testbed) {
				for _, h := range b.hosts {
					h.edit(func() { h.maxNodes = c.room })
				}
				b.serve(c.hosts*c.room, "")
				b.expectRescue(abort, 45*time.Second)
			})
		})
	}
}

func TestARescueOutlastsALongReadyTimeout(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serve(3, "watch: 0s, thresholds: {readyTimeout: 65s}")
		b.expectRescue(unready, 3*65*time.Second)
	})
}

// expectRescue spoils the first release, kills its nodes, and expects a fix to get every cell.
func (b *testbed) expectRescue(behaviour string, within time.Duration) {
	b.t.Helper()
	b.set(func() { b.spoil = map[string]string{good: behaviour} })
	for _, n := range b.liveNodes() {
		n.kill()
	}
	b.Run(8 * time.Second)
	b.deploy("mended", fleet.Options{})
	b.t.Logf("mended in %s", b.awaitDone("notes", within))
}

func TestATrialCountsOnlyOnAHostThatHasRecovered(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serve(1, "")
		for _, h := range b.hosts {
			h.edit(func() { h.maxNodes, h.cannotFetch = 1, true })
		}
		lost := b.holders()[0]
		lost.kill()
		b.deploy("good2", fleet.Options{})
		b.Run(20 * time.Second)
		b.set(func() { b.hosts[0].cannotFetch = false })
		b.awaitRecovery(30*time.Second, lost)
		b.expectShare(1, 1)
	})
}
