package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func init() {
	for _, m := range []struct {
		removal
		foundBy string
	}{
		{removal{"a release must start again for its cells", " && !strandsItsCells(f)", ""}, "TestACanaryThatNoLongerStartsGetsAVerdict"},
		{removal{"a canary gets another start after an outage", "untried := ", "untried := false && "}, "TestACanaryGetsAnotherStartOnceTheOldReleaseStartsAgain"},
		{removal{"a failure to start is a verdict only where the old release starts", "d.ControlHasStarted(failing) && ", ""}, "TestAnOutageThatOnlyACanarysStartsMeetIsNoVerdict"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.foundBy
	}
}

func (b *testbed) watchACanary() {
	b.serve(3, "watch: 10m, rehearse: 0s")
	b.deploy("good2", fleet.Options{})
	b.await("a cell on release 2", time.Minute, func() bool { return b.shareOn(2) > 0 })
	b.Run(5 * time.Second)
}

func (b *testbed) killRelease(release int) {
	for _, n := range b.liveNodes() {
		if n.Release == release {
			n.kill()
		}
	}
}

func TestACanaryThatNoLongerStartsGetsAVerdict(t *testing.T) {
	for _, hosts := range []int{1, 4} {
		t.Run(fmt.Sprint(hosts, " hosts"), func(t *testing.T) {
			scenario(t, hosts, func(b *testbed) {
				b.watchACanary()
				b.set(func() { b.spoil = map[string]string{"good2": abort} })
				b.killRelease(2)
				b.awaitVerdictOf("never ready")
			})
		})
	}
}

func TestACanaryIsNotBlamedForStartsThatOthersExplain(t *testing.T) {
	for name, fail := range map[string]func(*testbed){
		"its host starts nothing": func(b *testbed) {
			canary := b.canary()
			b.set(func() { canary.on.spoils = abort })
			b.killRelease(2)
		},
		"no host has its program": func(b *testbed) {
			b.set(func() { b.spoil = map[string]string{"good2": missing} })
			b.killRelease(2)
		},
		"the old release does not start either": func(b *testbed) {
			b.set(func() { b.spoil = map[string]string{good: abort, "good2": abort} })
			b.killRelease(1)
			b.killRelease(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.watchACanary()
				fail(b)
				b.Run(2 * time.Minute)
				if verdict := b.status("notes").Verdict; verdict != "" {
					t.Error(verdict)
				}
			})
		})
	}
}

func TestACanaryGetsAnotherStartOnceTheOldReleaseStartsAgain(t *testing.T) {
	for _, staysBroken := range []bool{false, true} {
		t.Run(fmt.Sprint("broken ", staysBroken), func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.watchACanary()
				b.set(func() { b.spoil = map[string]string{good: abort, "good2": abort} })
				nodes := b.liveNodes()
				nodes[slices.IndexFunc(nodes, func(n *node) bool { return n.Release == 1 })].kill()
				b.Run(30 * time.Millisecond)
				b.killRelease(2)
				b.Run(100 * time.Millisecond)
				if b.set(func() { delete(b.spoil, good) }); staysBroken {
					b.awaitVerdictOf("never ready")
					return
				}
				b.set(func() { b.spoil = nil })
				b.Run(time.Minute)
				if verdict := b.status("notes").Verdict; verdict != "" {
					t.Error(verdict)
				}
			})
		})
	}
}

func TestAnOutageThatOnlyACanarysStartsMeetIsNoVerdict(t *testing.T) {
	var verdict string
	scenario(t, 3, func(b *testbed) {
		b.watchACanary()
		b.set(func() { b.spoil = map[string]string{good: abort, "good2": abort} })
		b.killRelease(2)
		b.Run(time.Minute)
		verdict = b.status("notes").Verdict
	})
	if verdict != "" {
		t.Errorf("no release can start, and the canary's verdict is %q", verdict)
	}
}
