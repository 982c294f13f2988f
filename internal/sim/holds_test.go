package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// holdFirmly returns when `sluice group hold` would. From then on the audit lets no range of the group change its release.
func (b *testbed) holdFirmly(group string) {
	b.t.Helper()
	b.hold(group, 48*time.Hour)
	b.await("a hold that is in force", time.Minute, func() bool {
		return slices.ContainsFunc(b.status("notes").Groups, func(g fleet.GroupStatus) bool { return g.Name == group && g.Hold != nil && g.HoldAwaits == "" })
	})
	b.groups.believe(func() fleet.Status { return b.status("notes") })
}

func (b *testbed) stopStarting(program string) {
	b.set(func() { b.spoil = map[string]string{program: abort} })
}

func (b *testbed) awaitReached(release int) {
	b.t.Helper()
	b.await(fmt.Sprint("release ", release, " on the cells that are not held"), 3*time.Minute, func() bool { return b.record().Progress.Reached(release) })
}

// killAndAwaitPeer returns once a cell whose node is lost has gone to a node with other cells.
func (b *testbed) killAndAwaitPeer(cell string) {
	b.t.Helper()
	lost := b.holderOf(cell)
	lost.kill()
	b.awaitRecovery(time.Minute, lost)
}

func TestUndoingARollbackLeavesAHeldGroupAlone(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveTeam(2, "")
		b.holdFirmly("acme")
		b.deploy("good2", fleet.Options{})
		b.awaitRelease(2)
		b.rollBack()
		b.awaitRelease(3)
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Rollback(2, b.wall()) })
		b.awaitRelease(4)
		if b.expectOn(1, "c2", "c3"); !b.record().IsHeld("acme") {
			t.Error("the hold has ended")
		}
	})
}

func TestAFixReachesTheCellsThatShareANodeWithAHeldGroup(t *testing.T) {
	for name, lost := range map[string]bool{"which runs": false, "which is lost": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.serveTeam(3, "")
				b.holdFirmly("acme")
				b.awaitApart()
				b.stopStarting("good")
				b.killAndAwaitPeer("c2")
				for _, n := range b.holders() {
					if lost {
						n.kill()
					}
				}
				b.deploy("good2", fleet.Options{})
				b.awaitReached(2)
				b.expectOn(1, "c2", "c3")
				b.unhold("acme")
				b.awaitReached(3)
				b.expectOn(3, cellNames(12)...)
			})
		})
	}
}

func TestAFixReachesAStagedGroupThatCannotGetItsOwnNode(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveTeam(2, "{group: staff, manual: true}")
		b.stopStarting("good")
		b.killAndAwaitPeer("c0")
		b.deploy("good2", fleet.Options{})
		b.awaitReason("the group staff waits for an operator", 2*time.Minute)
		b.expectOn(2, "c0", "c1")
		b.update("notes", fleet.Order{Seen: b.record().Seen()}.Promote)
		b.awaitRelease(2)
	})
}

func TestAHoldIsNotInForceWhileTheGroupsNodesAreLost(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveTeam(2, "")
		b.stopStarting("good")
		for _, n := range b.holders() {
			n.kill()
		}
		b.hold("acme", time.Hour)
		b.Run(20 * time.Second)
		if awaits := b.status("notes").Groups[0].HoldAwaits; !strings.Contains(awaits, "is lost") {
			t.Errorf("the hold awaits %q", awaits)
		}
	})
}

func TestAHoldIsKeptAtWhateverMomentOfARolloutItIsGiven(t *testing.T) {
	for steps := range 3 {
		t.Run(fmt.Sprint("at step ", steps+1), func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.serveTeam(3, "")
				b.deploy("good2", fleet.Options{})
				b.await("a claim", time.Minute, func() bool { return b.record().Progress.Rollout.Steps > steps })
				b.holdFirmly("acme")
				had := b.status("notes").Groups[0].Releases
				b.awaitRelease(2)
				if has := b.status("notes").Groups[0].Releases; !slices.Equal(has, had) {
					t.Errorf("the group was held on %v, and is on %v", had, has)
				}
			})
		})
	}
}

func TestAHoldDoesNotWaitForARolloutToRunOutOfSteps(t *testing.T) {
	scenario(t, 6, func(b *testbed) {
		b.serveTeam(16, "")
		b.deploy("good2", fleet.Options{})
		b.await("a claim", time.Minute, func() bool { return b.record().Progress.Rollout.Steps > 3 })
		before := b.record().Progress.Rollout.Steps
		b.holdFirmly("acme")
		if steps := b.record().Progress.Rollout.Steps - before; steps > 4 {
			t.Errorf("the hold has waited for %d steps", steps)
		}
		b.awaitRelease(2)
	})
}

func TestARollbackReachesTheCellsThatSharedARangeWithAHeldOne(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveTeam(2, "{percent: 99, manual: true}")
		b.deploy("good2", fleet.Options{})
		b.awaitReason("waits for an operator", time.Minute)
		b.holdFirmly("acme")
		for _, cell := range []string{"c2", "c3"} {
			l := testkit.Must(b.leaseOf(cell, b.depth))
			if !isGroupRange(b.record(), l.Range) {
				t.Errorf("the hold is in force, and keeps all of range %s on release %d", l.Range, l.Floor)
			}
		}
		held := slices.DeleteFunc([]string{"c2", "c3"}, func(cell string) bool { return b.holderOf(cell).Release != 2 })
		if len(held) == 0 {
			t.Fatal("the rollout has not reached the group")
		}
		b.stopStarting("good2")
		for _, n := range b.holders() {
			if n.Release == 2 {
				n.kill()
			}
		}
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) {
			f.Spec.Team.SecondPerson = true // So the hold outlasts the rollback.
			return f.Rollback(1, b.wall())
		})
		b.awaitReached(3)
		b.expectOn(2, held...)
	})
}

func TestARangeThatAHoldHasLeftBehindWaitsForItsCatchUp(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveTeam(2, "")
		b.holdFirmly("acme")
		b.deploy("good2", fleet.Options{})
		b.awaitRelease(2)
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) {
			return f.Frozen(fleet.Freeze{Reason: "sale", Since: b.wall()})
		})
		b.unhold("acme")
		b.letGo(b.holderOf("c2"))
		b.await("a holder", time.Minute, func() bool { return b.holderOf("c2") != nil && b.holderOf("c3") != nil })
		b.expectOn(1, "c2", "c3")
	})
}

// watchedFor returns for how long a release stands at its present stop once some cells have it.
func (b *testbed) watchedFor(release int, passed func(fleet.Rollout) bool, cells ...string) time.Duration {
	b.t.Helper()
	b.await("the cells' move", time.Minute, func() bool {
		return !slices.ContainsFunc(cells, func(cell string) bool { return b.holderOf(cell) == nil || b.holderOf(cell).Release != release })
	})
	return b.await("the end of the watch", time.Minute, func() bool { return passed(b.record().Progress.Rollout) })
}

func TestEachGroupThatLeavesAHoldIsWatched(t *testing.T) {
	for name, after := range map[string]time.Duration{"together": 0, "during the first one's watch": 6 * time.Second} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.serveTeam(3, "")
				b.apply(strings.Replace(fmt.Sprintf(teamFile, 3, ""), "watch: 1s", "watch: 10s", 1))
				b.holdFirmly("acme")
				b.holdFirmly("staff")
				b.deploy("good2", fleet.Options{})
				b.awaitRelease(2)
				b.unhold("acme")
				b.Run(after)
				b.unhold("staff")
				if watched := b.watchedFor(3, func(r fleet.Rollout) bool { return r.Passed > 0 }, "c0", "c1", "c2", "c3"); watched < 9*time.Second {
					t.Errorf("the last group was watched for %s", watched)
				}
				b.awaitRelease(3)
			})
		})
	}
}

func TestAGroupsStageThatIsAddedInMidRolloutHasItsOwnWatch(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serveTeam(2, "{group: staff, watch: 1m}")
		b.deploy("good2", fleet.Options{})
		b.Run(30 * time.Second)
		b.apply(fmt.Sprintf(teamFile, 2, "{group: acme, watch: 15s}, {group: staff, watch: 1m}"))
		if watched := b.watchedFor(2, func(r fleet.Rollout) bool { return len(r.GroupsPassed) > 0 }, "c2", "c3"); watched < 14*time.Second {
			t.Errorf("the group was watched for %s", watched)
		}
	})
}

func TestTheEndOfAHoldLeavesTheAutomaticRollbackOn(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.set(func() { b.rate = 50 })
		b.serveTeam(2, "")
		b.holdFirmly("acme")
		b.Run(20 * time.Second)
		b.deploy("good2", fleet.Options{RollbackOnFailure: true})
		b.awaitRelease(2)
		b.unhold("acme")
		b.awaitRelease(3)
		b.set(func() { b.spoil = map[string]string{"good2": failing} })
		for _, n := range b.holders() {
			n.kill()
		}
		b.awaitRelease(4)
		if to := b.record().Newest().RollbackTo; to != 1 {
			t.Errorf("the fleet has gone back to release %d", to)
		}
	})
}
