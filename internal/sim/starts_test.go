package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// A simulated host has eight cores, so a fleet may begin its two starts while up to three others are under way.
const startsAtOnce = 3 + 2

// mostStarting lets time pass until done, and returns the most nodes that were started on h0 within the time that one start takes.
func (b *testbed) mostStarting(what string, limit time.Duration, done func() bool) (most int) {
	b.t.Helper()
	const tick = 50 * time.Millisecond
	started := func() int { return len(b.nodesWhere(func(n *node) bool { return n.Host == "h0" })) }
	counts := []int{started()}
	for began := b.Now(); !done(); b.Run(tick) {
		if b.Now()-began > limit {
			b.t.Fatalf("no %s after %s", what, limit)
		}
		counts = append(counts, started())
		most = max(most, counts[len(counts)-1]-counts[max(len(counts)-int(b.pace.start/tick), 0)])
	}
	return most
}

// deployAll gives each fleet its next release, all at the same moment. It returns whether they have all been rolled out.
func (b *testbed) deployAll(names []string, nodes int) (done func() bool) {
	leader, releases := b.leader(), map[string]int{}
	for _, name := range names {
		releases[name] = b.status(name).Release + 1
		file, err := fleet.ParseFile(fmt.Appendf(nil, "name: %s\nnodes: %d\nrollout: {watch: 0s, rehearse: 0s}", name, nodes))
		if err != nil {
			b.t.Fatal(err)
		}
		go func() {
			_, err := leader.Update(leader.Context(), name, func(f fleet.Fleet) (fleet.Fleet, error) {
				f, err := f.Apply(file, name+"-id", b.wall())
				f.Depth = 3
				return f.Deploy(fmt.Sprint(good, len(f.Releases)), "test", fleet.Options{}, b.wall()), err
			})
			if err != nil {
				b.t.Error(err)
			}
		}()
	}
	return func() bool {
		for _, name := range names {
			if s := b.status(name); s.Release != releases[name] || !s.Done {
				return false
			}
		}
		return true
	}
}

func fleetNames(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint("fleet", i))
	}
	return names
}

func TestManyFleetsThatDeployAtOnceTakeTurnsToStartNodes(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.pace.start = 500 * time.Millisecond
		for _, what := range []string{"first deploys", "rollouts"} {
			if most := b.mostStarting(what, 30*time.Second, b.deployAll(fleetNames(25), 2)); most > startsAtOnce {
				t.Errorf("in 25 %s, %d nodes were starting on one host at once", what, most)
			}
		}
	})
}

func TestOneFleetsStartsDoNotTakeTurns(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.pace.start = 500 * time.Millisecond
		for _, what := range []string{"first deploy", "rollout"} {
			if most := b.mostStarting(what, 5*time.Second, b.deployAll([]string{"alone"}, 8)); most != 8 {
				t.Errorf("in its %s, only %d of a fleet's 8 nodes were started at once", what, most)
			}
		}
	})
}

func TestNeitherARepairNorARollbackWaitsForOtherFleetsStarts(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.serve(2, "watch: 0s, rehearse: 0s")
		b.deploy("other", fleet.Options{})
		b.awaitDone("notes", 5*time.Second)
		b.pace.start = 2 * time.Second
		crowd := b.deployAll(fleetNames(25), 2)
		b.Run(time.Second)

		lost := b.holders()[0]
		lost.exit(true)
		b.await("repair", b.pace.start+500*time.Millisecond, func() bool { return !slices.Contains(b.holders(), lost) })
		b.rollBack()
		b.await("rollback", b.pace.start+time.Second, func() bool { return b.shareOn(3) == 1 })
		if crowd() {
			t.Error("the other fleets had finished, so nothing was shown")
		}
	})
}

func TestNodesThatNeverBecomeReadyDoNotKeepOtherFleetsWaiting(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.apply("nodes: 8")
		b.deploy(unready, fleet.Options{})
		b.Run(time.Second)
		b.await("other fleet", 6*time.Second, b.deployAll([]string{"other"}, 2))
	})
}
