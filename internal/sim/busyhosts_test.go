package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
)

// withPulses is scenario with controllers that time their hosts.
func withPulses(t *testing.T, hosts int, test func(*testbed)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(1)
		defer s.End()
		s.ailments = ailments{}
		newTestbed(t, s).run(hosts, test)
	})
}

// awaitSuccessors deploys, and returns the successors once they have reported.
func (b *testbed) awaitSuccessors(how string, count int) []*node {
	b.serve(count, "watch: 0s, rehearse: 20s")
	for _, h := range b.hosts {
		b.slowDown(h.Name, how)
	}
	b.Run(3 * time.Second)
	b.deploy("other", fleet.Options{})
	b.await("successors", 10*time.Second, func() bool { return len(b.allNodes()) == 2*count })
	b.Run(time.Second)
	return b.allNodes()[count:]
}

func TestSuccessorsThatWaitForCoresAreNotStartedAgain(t *testing.T) {
	withPulses(t, 2, func(b *testbed) {
		successors := b.awaitSuccessors(saturated, 8)
		for range 3 {
			for _, n := range successors {
				n.Pause(12 * time.Second)
			}
			b.Run(12*time.Second + 300*time.Millisecond)
		}
		b.awaitDone("notes", time.Minute)
		if starts := len(b.allNodes()); starts != 16 {
			t.Errorf("%d nodes were started", starts)
		}
	})
}

func TestASuccessorThatHangsIsStillReplaced(t *testing.T) {
	for how, within := range map[string]time.Duration{notSlow: 4 * time.Second, saturated: 32 * time.Second} {
		t.Run(how, func(t *testing.T) {
			withPulses(t, 2, func(b *testbed) {
				b.awaitSuccessors(how, 4)[0].Pause(time.Hour)
				b.await("another successor", within, func() bool { return len(b.allNodes()) > 8 })
			})
		})
	}
}

func TestASilentSuccessorOnABusyHostDoesNotDelayAFailover(t *testing.T) {
	withPulses(t, 2, func(b *testbed) {
		for _, n := range b.awaitSuccessors(saturated, 4) {
			n.Pause(time.Hour)
		}
		b.Run(5 * time.Second)
		lost := b.holders()[0]
		lost.exit(true)
		b.await("repair", 500*time.Millisecond, func() bool { return !slices.Contains(b.holders(), lost) })
	})
}

func TestALeaderStepsDownOnlyForAStandbyThatWouldStayPrompt(t *testing.T) {
	for name, c := range map[string]struct {
		leader, standby string
		stepsDown       bool
	}{
		"all machines are busy":          {saturated, saturated, false},
		"its own work takes its cores":   {overworked, notSlow, false},
		"only its machine is busy":       {saturated, notSlow, true},
		"only the standby's one is busy": {notSlow, saturated, true},
	} {
		t.Run(name, func(t *testing.T) {
			withPulses(t, 4, func(b *testbed) {
				b.serve(4, "")
				first, usual := b.leader(), b.Fate
				for _, p := range b.controllers {
					b.slowDown(p.Host, c.standby)
				}
				b.slowDown(first.Host, c.leader)
				b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
					f := usual(m, random)
					if m.From == first.Process && m.Verb == "pulse" {
						f.Back += 200 * time.Millisecond
					}
					return f
				}
				if b.Run(time.Minute); (b.leader() != first) != c.stepsDown {
					t.Errorf("that it stepped down is %v", !c.stepsDown)
				}
			})
		})
	}
}
