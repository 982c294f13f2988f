package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// replaced returns whether each of some nodes has a successor that is ready, and every fleet is well again.
func (b *testbed) replaced(names []string, lost []*node) func() bool {
	before := len(b.allNodes())
	return func() bool {
		ready := slices.DeleteFunc(b.allNodes()[before:], func(n *node) bool { return n.Dead() || n.engine == nil })
		return len(ready) >= len(lost) && !slices.ContainsFunc(names, func(name string) bool { return b.status(name).Health != fleet.Healthy })
	}
}

func (b *testbed) killAllNodes() []*node {
	lost := b.nodesWhere(func(n *node) bool { return !n.Dead() })
	for _, n := range lost {
		n.exit(true)
	}
	return lost
}

func TestFleetsThatLoseAllTheirNodesComeBackAsFastAsTheProcessorsAllow(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		const fleets, needed = 45, 45 * time.Second
		b.await("deploys", time.Minute, b.deployAll(fleetNames(fleets), 1))
		b.Run(5 * time.Second)
		b.pace.work, b.pace.cores = needed/fleets, 1
		lost := b.killAllNodes()
		most, late, back := 0, 0, b.replaced(fleetNames(fleets), lost)
		took := b.await("recovery", needed*3/2, func() bool {
			last := len(b.allNodes()) == 2*fleets
			b.set(func() {
				if most = max(most, b.hosts[0].computing); last {
					late = max(late, b.hosts[0].computing)
				}
			})
			return back()
		})
		if starts := len(b.allNodes()) - len(lost); starts != fleets || most > 4*8 || late > 8+1 {
			t.Errorf("%d nodes were started for %d, and %d of them at once, and %d once the host was short of cores", starts, fleets, most, late)
		}
		t.Logf("back in %s, with %d starts at once", took, most)
	})
}

func TestASoundReleaseOnAStarvedHostIsNotLate(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.serve(4, "watch: 0s, rehearse: 0s")
		b.pace.work, b.pace.cores = 3*time.Second, 0.5
		b.deploy("other", fleet.Options{})
		b.awaitDone("notes", 36*time.Second)
		if starts := len(b.allNodes()); starts != 8 {
			t.Errorf("%d nodes were started", starts)
		}
	})
}

func TestAReleaseThatSpinsAtItsStartIsNeverReady(t *testing.T) {
	for name, c := range map[string]struct {
		cores       float64
		least, most time.Duration
	}{
		"with a core of its own": {1, 15 * time.Second, 17 * time.Second},
		"with half of one":       {0.5, 28 * time.Second, 32 * time.Second},
		"with next to none":      {0.001, 150 * time.Second, 160 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 1, func(b *testbed) {
				b.serve(1, "watch: 0s, rehearse: 0s")
				b.pace.cores = c.cores
				b.deploy(spinning, fleet.Options{})
				if took := b.await("verdict", c.most, func() bool { return strings.HasPrefix(b.status("notes").Verdict, "never ready") }); took < c.least {
					t.Errorf("the verdict came after %s", took)
				}
			})
		})
	}
}

func TestAFleetWhoseRepairsSpinKeepsNoOtherRepairWaiting(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.serve(1, "")
		b.await("deploy", time.Minute, b.deployAll([]string{"large"}, 8))
		lost := b.holders()[0]
		b.pace.work, b.pace.cores = time.Hour, 1
		for _, n := range b.nodesWhere(func(n *node) bool { return n != lost }) {
			n.exit(true)
		}
		b.Run(5 * time.Second)
		b.pace.work = 0
		lost.exit(true)
		b.await("repair", 500*time.Millisecond, func() bool { return !slices.Contains(b.holders(), lost) })
	})
}

func TestASupervisorThatWaitsForACoreLosesNoStart(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(4, "")
		b.pace.work, b.pace.cores = 3*time.Second, 0.5
		back := b.replaced([]string{"notes"}, b.killAllNodes())
		b.Run(4 * time.Second)
		b.hosts[0].Pause(3 * time.Second)
		b.await("recovery", 15*time.Second, back)
		if starts := len(b.allNodes()); starts != 8 {
			t.Errorf("%d nodes were started", starts)
		}
	})
}

func TestManyFleetsWhoseRepairsSpinKeepNoLaterRepairWaiting(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.serve(1, "")
		lost := b.holders()[0]
		b.await("deploys", time.Minute, b.deployAll(fleetNames(12), 1))
		b.pace.work, b.pace.cores = time.Hour, 1
		for _, n := range b.nodesWhere(func(n *node) bool { return n != lost }) {
			n.exit(true)
		}
		b.Run(5 * time.Second)
		b.pace.work = 0
		lost.exit(true)
		b.await("repair", 500*time.Millisecond, func() bool { return !slices.Contains(b.holders(), lost) })
	})
}

func TestNoOrderToStartIsCancelledWhileASupervisorWaitsForACore(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		const fleets = 40
		b.await("deploys", time.Minute, b.deployAll(fleetNames(fleets), 1))
		b.Run(5 * time.Second)
		b.pace.work, b.pace.cores = time.Second, 1
		back := b.replaced(fleetNames(fleets), b.killAllNodes())
		b.Run(300 * time.Millisecond)
		for began := b.Now(); !back(); b.Run(8 * time.Second) {
			if b.Now()-began > 2*time.Minute {
				t.Fatalf("the fleets are not back, after %d starts", len(b.allNodes())-fleets)
			}
			b.hosts[0].Pause(7 * time.Second)
		}
		if starts := len(b.allNodes()) - fleets; starts != fleets {
			t.Errorf("%d nodes were started for %d", starts, fleets)
		}
	})
}

func TestStartsThatTogetherNeedOverTenReadyTimeoutsAreNotLate(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.serve(8, "")
		b.pace.work, b.pace.cores = 10*time.Second, 0.5
		b.await("recovery", 170*time.Second, b.replaced([]string{"notes"}, b.killAllNodes()))
		if starts := len(b.allNodes()); starts != 16 {
			t.Errorf("%d nodes were started", starts)
		}
	})
}
