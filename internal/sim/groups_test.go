package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

const teamFile = "nodes: {min: %d, max: %[1]d}\ngroups: {staff: [c0, c1, absent], acme: [c2, c3]}\nrollout: {watch: 1s, rehearse: 200ms, stages: [%s]}"

// serveTeam returns once the first release serves twelve cells that exist, and any group that has a stage is apart.
func (b *testbed) serveTeam(nodes int, stages string) {
	b.t.Helper()
	b.serve(nodes, "")
	b.write(cellNames(12)...)
	b.apply(fmt.Sprintf(teamFile, nodes, stages))
	b.awaitApart()
}

func (b *testbed) write(cells ...string) {
	b.t.Helper()
	err := b.controlled.await(time.Hour, func(p *world.Process) error {
		for _, cell := range cells {
			l, err := b.leaseOf(cell, b.depth)
			if err == nil {
				_, err = b.send(p, b.node(l.Holder.Name), request{cell: cell, id: uint64(keyspace.HashOf(cell))})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *testbed) awaitApart() time.Duration {
	b.t.Helper()
	return b.await("groups that are apart", 2*time.Minute, func() bool {
		s := b.status("notes")
		return s.Reason == "" && s.Step == nil && !slices.ContainsFunc(s.Groups, func(g fleet.GroupStatus) bool { return g.Reason != "" })
	})
}

func (b *testbed) hold(group string, lasts time.Duration) {
	b.t.Helper()
	b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) {
		return f.Hold(fleet.Hold{Group: group, Until: b.wall().Add(lasts)}, b.wall())
	})
}

func (b *testbed) unhold(group string) {
	b.t.Helper()
	b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Unhold(group, b.present()) })
}

func (b *testbed) enqueue(program string) {
	b.t.Helper()
	b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) {
		return fleet.Order{}.Queue(f, f.Deploy(program, "queued", fleet.Options{}, b.wall()), program, b.present()), nil
	})
}

func (b *testbed) holderOf(cell string) *node {
	b.t.Helper()
	l, err := b.leaseOf(cell, b.depth)
	if err != nil {
		b.t.Fatal(err)
	}
	return b.node(l.Holder.Name)
}

// expectOn checks by the leases that just these of the twelve cells are on a release.
func (b *testbed) expectOn(release int, cells ...string) {
	b.t.Helper()
	on := slices.DeleteFunc(cellNames(12), func(cell string) bool { return b.numberOf(b.holderOf(cell).Name) != release })
	if !slices.Equal(on, cells) {
		b.t.Fatalf("release %d has %v, want %v; the status is %+v", release, on, cells, b.status("notes"))
	}
}

func (b *testbed) awaitRelease(release int) {
	b.t.Helper()
	b.await(fmt.Sprint("release ", release), time.Minute, func() bool {
		f := b.record()
		return f.Newest().Number == release && f.RolloutEnded()
	})
}

func TestAGroupGoesFirstAndWaitsToBePromoted(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveTeam(3, "{group: staff, manual: true}")
		b.expectTidy(4)
		b.deploy("good2", fleet.Options{})
		b.awaitReason("the group staff waits for an operator", 20*time.Second)
		b.leader().Kill()
		b.Run(20 * time.Second)
		b.expectOn(2, "c0", "c1")
		b.update("notes", fleet.Order{Seen: b.record().Seen()}.Promote)
		b.awaitRelease(2)
		b.expectOn(2, cellNames(12)...)
		b.expectTidy(4)
	})
}

// neighbours returns so many names whose hashes begin as a cell's does, for 16 bits.
func neighbours(cell string, count int) (names []string) {
	for i := 0; len(names) < count; i++ {
		if name := fmt.Sprint("n", i); keyspace.At(keyspace.HashOf(cell), 16).Contains(keyspace.HashOf(name)) {
			names = append(names, name)
		}
	}
	return names
}

func TestNoCellThatExistsGoesWithAGroupAndLaterOnesAreCounted(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serve(2, "")
		// One shares a range with a named cell, and one is alone in the range of a name that has no cell.
		strangers := append(neighbours("c0", 1), neighbours("absent", 1)...)
		b.write(append(cellNames(12), strangers...)...)
		b.apply(fmt.Sprintf(teamFile, 2, "{group: staff, manual: true}"))
		b.deploy("good2", fleet.Options{})
		b.awaitReason("the group staff waits for an operator", time.Minute)
		for _, cell := range strangers {
			if n := b.holderOf(cell); n.Release != 1 {
				t.Errorf("%s is on %s", cell, n.Name)
			}
		}
		later := neighbours("c1", 1)[0]
		b.write(later)
		b.await("a word on the name that has no cell", 30*time.Second, func() bool { return b.status("notes").Groups[1].Absent == 1 })
		b.await("a follower", 30*time.Second, func() bool { return b.status("notes").Groups[1].Followers == 1 })
		b.update("notes", fleet.Order{Seen: b.record().Seen()}.Promote)
		b.awaitRelease(2)
		b.await("its parting from the group", time.Minute, func() bool { return b.holderOf(later) != b.holderOf("c1") })
		b.expectTidy(3)
	})
}

func TestAFleetScalesDrainsAndHealsInABake(t *testing.T) {
	for name, stage := range map[string]string{"group": "{group: staff, watch: 24h}", "share": "{group: staff}, {percent: 10, watch: 24h}"} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.serveTeam(4, stage)
				b.hold("acme", 48*time.Hour)
				b.awaitApart()
				b.deploy("good2", fleet.Options{})
				b.awaitReason("for another 23h59m", time.Minute)
				share, extra := b.shareOn(2), len(b.holders())-4
				for _, nodes := range []int{6, 2} {
					b.apply(fmt.Sprintf(teamFile, nodes, stage))
					b.await("the new size", time.Minute, func() bool { return len(b.holders()) == nodes+extra && len(b.liveNodes()) == nodes+extra })
				}
				lost := []*node{b.holderOf("c0"), b.holderOf("c2")}
				for _, n := range lost {
					n.kill()
				}
				b.awaitRecovery(20*time.Second, lost...)
				host := b.holderOf("c0").Host
				b.call(func(ctx context.Context, c *controllerProcess) error { return c.Drain(ctx, host, true) })
				b.await("the drain", time.Minute, func() bool { return !slices.ContainsFunc(b.holders(), func(n *node) bool { return n.Host == host }) })
				if now := b.shareOn(2); now != share || b.holderOf("c0").Release != 2 || b.holderOf("c2").Release != 1 {
					t.Errorf("release 2 had %v of the cells, and has %v; the status is %+v", share, now, b.status("notes"))
				}
			})
		})
	}
}

func TestAHeldGroupOutlastsTheHistoryAndThenCatchesUp(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveTeam(2, "")
		b.hold("acme", 48*time.Hour)
		for release := 2; release <= 28; release++ {
			b.deploy(fmt.Sprint("good", release), fleet.Options{})
			b.awaitRelease(release)
		}
		lost := b.holderOf("c2")
		lost.kill()
		b.awaitRecovery(20*time.Second, lost)
		b.expectOn(1, "c2", "c3")
		if s := b.status("notes"); s.Moved != 1 || !slices.Equal(s.Groups[0].Misses, []string{"the program"}) {
			t.Errorf("the status is %+v", s)
		}
		b.unhold("acme")
		b.await("the first step", time.Minute, func() bool { return b.shareOn(29) > 0 })
		b.expectOn(29, "c2", "c3")
		b.awaitRelease(29)
		b.expectOn(29, cellNames(12)...)
		b.expectTidy(2)
	})
}

func TestAHeldRangeThatHasNoHolderStaysOnItsRelease(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveTeam(2, "")
		b.hold("acme", time.Hour)
		b.deploy("good2", fleet.Options{})
		b.awaitRelease(2)
		b.letGo(b.holderOf("c2"))
		b.await("a holder", time.Minute, func() bool { return b.holderOf("c2") != nil && b.holderOf("c3") != nil })
		b.expectOn(1, "c2", "c3")
	})
}

func TestAHeldReleaseThatNoLongerStartsHoldsUpOnlyItsGroup(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveTeam(2, "")
		b.hold("acme", time.Hour)
		b.deploy("good2", fleet.Options{})
		b.awaitRelease(2)
		b.set(func() { b.spoil = map[string]string{"good": abort} })
		lost := b.holderOf("c2")
		lost.kill()
		b.await("a word on the group", time.Minute, func() bool { return strings.Contains(b.status("notes").Groups[0].Reason, "no longer runs") })
		b.deploy("good3", fleet.Options{})
		b.await("release 3 on the other cells", 2*time.Minute, func() bool { return b.record().Progress.Reached(3) })
		b.expectOn(1, "c2", "c3")
		b.unhold("acme")
		b.awaitRecovery(2*time.Minute, lost)
	})
}

func TestAHoldEndsAtItsTimeOrWithARollbackFromItsRelease(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveTeam(2, "")
		b.hold("acme", 30*time.Second)
		b.deploy("good2", fleet.Options{})
		b.awaitRelease(2)
		b.expectOn(1, "c2", "c3")
		b.awaitRelease(3)
		b.expectOn(3, cellNames(12)...)

		b.hold("acme", time.Hour)
		for release := 4; release <= 5; release++ {
			b.deploy(fmt.Sprint("good", release), fleet.Options{})
			b.awaitRelease(release)
		}
		b.rollBack()
		b.awaitRelease(6)
		b.expectOn(3, "c2", "c3")
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Rollback(1, b.wall()) })
		b.awaitRelease(7)
		if b.expectOn(7, cellNames(12)...); b.record().Holds != nil {
			t.Error("the hold stands")
		}
	})
}

func TestAGroupWhoseHoldEndsInABakeIsNoCanary(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveTeam(3, "{percent: 30, manual: true}")
		b.hold("acme", time.Hour)
		b.deploy("good2", fleet.Options{Urgent: true})
		b.awaitRelease(2)
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) {
			return f.Deploy("good3", "test", fleet.Options{}, b.wall()).Unhold("acme", b.present())
		})
		b.awaitReason("waits for an operator", time.Minute)
		b.expectOn(1, "c2", "c3")
		b.update("notes", fleet.Order{Seen: b.record().Seen()}.Promote)
		b.awaitRelease(3)
		b.expectOn(3, cellNames(12)...)
		b.expectTidy(3)
	})
}

func TestAQueuedDeployStartsUnderTheNextLeaderOrIsDroppedByAVerdict(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.set(func() { b.rate = 50 })
		b.serveTeam(2, "{group: staff, watch: 20s}")
		b.deploy("good2", fleet.Options{})
		b.enqueue("good3")
		b.enqueue("good4")
		b.awaitReason("watching the group staff", 10*time.Second)
		b.leader().Kill()
		b.awaitRelease(2 + 1)
		if f := b.record(); f.Newest().Digest != "good4" || !f.Progress.Reached(2) {
			t.Fatalf("the releases are %+v", f.Releases)
		}
		b.deploy(failing, fleet.Options{})
		b.enqueue("good5")
		b.awaitReason("release 4 is bad", time.Minute)
		b.Run(5 * time.Second)
		if f := b.record(); f.Queued != nil || f.Newest().Number != 4 {
			t.Errorf("release %d is the newest, and %+v is queued", f.Newest().Number, f.Queued)
		}
	})
}

// The limits are on simulated time.
func TestTheLargestGroupAddsOneStepToARollout(t *testing.T) {
	testkit.Slow(t)
	quietScenario(t, 3, func(b *testbed) {
		const nodes = 10
		b.set(func() { b.rate = 50 })
		b.depth = 7
		b.serveMany(nodes, "")
		cells := cellNames(fleet.MaxGroupedCells)
		b.write(cells...)
		calls := func() (count int) {
			b.set(func() {
				for _, n := range b.storeCalls {
					count += n
				}
			})
			return count
		}
		var first fleet.Rollout
		measure := func(what string) (took time.Duration, steps, requests int) {
			b.rollOut(time.Minute) // The measured one begins as a fleet's later rollouts do.
			first = b.record().Progress.Rollout
			b.Run(2 * time.Minute) // Ranges that have been split are swept once, with or without a rollout.
			began, before := b.Now(), calls()
			b.rollOut(time.Minute)
			rollout := b.record().Progress.Rollout
			took, steps, requests = rollout.Ended.Sub(rollout.Began), rollout.Steps, calls()-before
			t.Logf("%s: %s, %d steps, %d requests to the store in %s", what, took, steps, requests, b.Now()-began)
			return took, steps, requests
		}
		took, steps, requests := measure("no group")
		file := fmt.Sprintf("nodes: {min: %d, max: %[1]d}\ngroups: {all: [%s]}\n", nodes, strings.Join(cells, ", "))
		before := calls()
		b.apply(file + "rollout: {stages: [{group: all, watch: 0s}]}")
		t.Logf("setting it apart: %s, %d requests to the store, %d leases", b.awaitApart(), calls()-before, len(b.leases()))
		compare := func(what string) {
			if tookNow, stepsNow, requestsNow := measure(what); tookNow > took+time.Second || stepsNow > steps+2 || requestsNow > requests*5/4 {
				t.Errorf("%s: the rollout is much longer", what)
			}
			if first.Ended.Sub(first.Began) > took+time.Second || first.Steps > steps+2 {
				t.Errorf("%s: the first rollout took %s and %d steps", what, first.Ended.Sub(first.Began), first.Steps)
			}
		}
		compare("a stage")
		b.apply(file)
		b.hold("all", time.Hour)
		compare("a hold")
	})
}

// letGo has a node give up its ranges, as in the first half of a move through the store.
func (b *testbed) letGo(n *node) {
	b.t.Helper()
	move := control.Move{}
	for _, l := range b.leases() {
		if l.Holder.Name == n.Name {
			move.Ranges = append(move.Ranges, l.Range)
		}
	}
	order := control.HandoffOrder{Order: control.Order{LeaderEpoch: b.record().Progress.Epoch, Target: n.Name}, Moves: []control.Move{move}}
	if err := b.controlled.await(time.Minute, func(p *world.Process) error { return b.dial(p, n.Addr).Handoff(p.Context(), order) }); err != nil {
		b.t.Fatal(err)
	}
}
