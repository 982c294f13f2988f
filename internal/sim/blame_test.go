package sim

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func init() {
	m := removal{"only a release that fails to start beside the next is no standard", " && !f.HostsInDoubt(old)", ""}
	mutants, scripted[m.safeguard] = append(mutants, m), "TestAFixGoesOutUncomparedOnlyIfTheOldReleaseNoLongerStarts"
}

func TestAProgramThatComesBackFinishesItsTrial(t *testing.T) {
	var verdict string
	scenario(t, 2, func(b *testbed) {
		b.set(func() { b.rate = 50 })
		b.serve(2, "")
		for _, program := range []string{"good2", "good3"} {
			b.deploy(program, fleet.Options{})
			b.awaitDone("notes", 20*time.Second)
		}
		b.turn(failing)
		b.awaitVerdictOf("errors")
		b.deploy("mended", fleet.Options{})
		b.awaitDone("notes", 20*time.Second)
		b.set(func() { b.spoil = map[string]string{"good2": slow} })
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Rollback(2, b.wall()) })
		b.Run(90 * time.Second)
		verdict = b.status("notes").Verdict
	})
	if !strings.HasPrefix(verdict, "latency") {
		t.Errorf("the program of release 2 is back and slow, and the verdict is %q", verdict)
	}
}

func TestASettingThatCuresItsProgramGoesOn(t *testing.T) {
	var verdict string
	scenario(t, 2, func(b *testbed) {
		b.set(func() { b.rate = 50 })
		b.serve(2, "")
		b.deploy("good2", fleet.Options{RollbackOnFailure: true})
		b.awaitDone("notes", 20*time.Second)
		b.turn(failing)
		b.apply("nodes: 2\nenv: {KEY: right}\nrollout: {watch: 30s}")
		b.Run(time.Minute)
		verdict = b.record().Progress.Verdict(3)
	})
	if verdict != "" {
		t.Error(verdict)
	}
}

// verdictBesideBadHosts deploys a sound release when no node gets ready on any host but a new one.
func verdictBesideBadHosts(t *testing.T, bad int) (verdict string) {
	scenario(t, bad, func(b *testbed) {
		b.serve(bad, "")
		b.set(func() {
			for _, h := range b.hosts {
				h.spoils = unready
			}
		})
		b.addHost()
		b.Run(2 * time.Second)
		b.deploy("good2", fleet.Options{})
		b.Run(time.Minute)
		verdict = b.status("notes").Verdict
	})
	return verdict
}

func TestTwoBadHostsBringNoVerdict(t *testing.T) {
	if verdict := verdictBesideBadHosts(t, 2); verdict != "" {
		t.Error(verdict)
	}
}

func TestThreeBadHostsBringNoVerdict(t *testing.T) {
	verdict := verdictBesideBadHosts(t, 3)
	if verdict != "" {
		t.Error(verdict)
	}
}

func TestAProgramThatComesBackIsNotBlamedForBeingSlowerThanItsFix(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.set(func() { b.rate, b.spoil = 50, map[string]string{good: slow, "good2": slow} })
		b.serve(2, "")
		for _, program := range []string{"good2", "good3"} {
			b.deploy(program, fleet.Options{})
			b.awaitDone("notes", time.Minute)
		}
		b.turn(failing)
		b.awaitVerdictOf("errors")
		b.deploy("mended", fleet.Options{})
		b.awaitDone("notes", time.Minute)
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Rollback(2, b.wall()) })
		b.Run(3 * time.Minute)
		if state := b.record().Progress.State(5); state.Standing != fleet.Settled {
			t.Errorf("the rollback stands at %+v", state)
		}
	})
}

func TestSeveralHostsOnWhichNodesDieTakeNoCellsPastAStage(t *testing.T) {
	scenario(t, 5, func(b *testbed) {
		b.serve(2, "watch: 0s, rehearse: 0s, stages: [{percent: 50, manual: true}]")
		b.deploy("good2", fleet.Options{})
		b.await("the stage", time.Minute, func() bool { return b.shareOn(2) >= 0.5 })
		b.Run(time.Second)
		// Each of the first four hosts that the old release's cells come to is bad.
		bad := map[string]bool{}
		for range 300 {
			for _, n := range b.holders() {
				if n.Release == 1 && !n.Dead() && (bad[n.Host] || len(bad) < 4) {
					bad[n.Host] = true
					n.exit(false)
				}
			}
			b.Run(200 * time.Millisecond)
		}
		b.expectShare(2, 0.5)
		for _, n := range b.holders() {
			if n.Dead() {
				t.Errorf("the cells of %s have not been recovered", n.Name)
			}
		}
	})
}

// The old release's sealed processes exit in each case.
func TestAFixGoesOutUncomparedOnlyIfTheOldReleaseNoLongerStarts(t *testing.T) {
	for name, c := range map[string]struct {
		spoilt []string
		passes bool
	}{
		"its nodes exit too":             {[]string{good}, true},
		"its nodes start":                {nil, false},
		"the fix's later nodes exit too": {[]string{good, "good2"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			comparingScenario(t, 3, func(b *testbed) {
				b.set(func() { b.rate, b.compared.exiting = 50, good })
				b.serve(2, "rehearse: 1s")
				b.deploy("good2", fleet.Options{})
				b.await("a node of the fix", time.Minute, func() bool { return len(b.nodesWhere(func(n *node) bool { return n.Release == 2 })) > 0 })
				b.set(func() {
					b.spoil = map[string]string{}
					for _, program := range c.spoilt {
						b.spoil[program] = abort
					}
				})
				b.await("a result", 5*time.Minute, func() bool {
					return b.record().Progress.Rollout.Release == 2 && b.record().Progress.Rollout.Comparison != nil
				})
				if found := b.record().Progress.Rollout.Comparison; (found.Off != "") != c.passes || found.OldExits == c.passes {
					t.Errorf("the comparison is %+v", *found)
				}
				if c.passes {
					b.awaitDone("notes", time.Minute)
				}
			})
		})
	}
}

// comparingScenario is scenario with controllers that compare releases.
func comparingScenario(t *testing.T, hosts int, test func(*testbed)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(1)
		defer s.End()
		s.controllerLog, s.compared = s.timedLog(t.Output()), newComparisons()
		newTestbed(t, s).run(hosts, func(b *testbed) {
			for _, h := range b.hosts {
				h.edit(func() { h.memory = 16 << 30 })
			}
			test(b)
		})
	})
}
