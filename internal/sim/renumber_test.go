package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

func (s *script) renumber(n *node, release int) pending {
	return s.order(n, func(n remote.Node, o control.Order) error {
		return n.Renumber(s.client.Context(), control.RenumberOrder{Order: o, Release: release})
	})
}

func (s *script) move(from *node, to lease.Node) pending {
	return s.order(from, func(n remote.Node, o control.Order) error {
		return n.Handoff(s.client.Context(), control.HandoffOrder{Order: o, Moves: []control.Move{{To: to, Ranges: whole}}})
	})
}

func (s *script) acquire(n *node) pending {
	return s.order(n, func(n remote.Node, o control.Order) error {
		return n.Acquire(s.client.Context(), control.AcquireOrder{Order: o, Ranges: whole})
	})
}

// expectRelease reads the cell from n, and checks the highest release that has been seen of it.
func (s *script) expectRelease(n *node, release int) {
	s.t.Helper()
	s.must(s.wait(s.read(n)))
	if got := s.oracle.begin(request{cell: "x"}).release; got != release {
		s.t.Fatalf("the cell is on release %d, want %d", got, release)
	}
}

// expectFloor has a node of release 1 fail to recover the cell from a lost node, and one of release 3 succeed.
func (s *script) expectFloor(lost *node) {
	s.t.Helper()
	if s.wait(s.recover(lost, s.c)) == nil {
		s.t.Fatal("an older release recovered the range")
	}
	heir := s.startNode("heir", "h3", 3)
	s.Run(time.Second)
	s.must(s.wait(s.recover(lost, heir)))
	s.expectRelease(heir, 3)
}

func TestARenumberedNodeKeepsItsFloor(t *testing.T) {
	for name, scene := range map[string]func(*script){
		"through a repeated order and a late one": func(s *script) {
			s.must(errors.Join(s.wait(s.renumber(s.a, 3)), s.wait(s.renumber(s.a, 2))))
			if got := s.report(s.a).Release; got != 3 {
				s.t.Errorf("the node reports release %d", got)
			}
			s.expectFloor(s.a)
		},
		"in a handoff": func(s *script) {
			if s.wait(s.handoff(s.a, s.b)) == nil {
				s.t.Error("a handoff went to an older release")
			}
			early := lease.Node{Name: "b", Addr: "b", Release: 3}
			if s.wait(s.move(s.a, early)) == nil {
				s.t.Error("a handoff went to a number that its taker lacks")
			}
			s.expectRelease(s.a, 3)
			s.must(s.wait(s.renumber(s.b, 3)))
			s.must(s.wait(s.move(s.a, early)))
			s.expectRelease(s.b, 3)
		},
		"when it lets go": func(s *script) {
			s.must(s.wait(s.move(s.a, lease.Node{})))
			if s.wait(s.acquire(s.b)) == nil {
				s.t.Error("an older release acquired the range")
			}
			s.must(s.wait(s.acquire(s.a)))
			s.expectRelease(s.a, 3)
		},
		"through trims and a split": func(s *script) {
			s.writeMany(s.a, 40)
			s.split(s.a, 0)
			s.writeMany(s.a, 40)
			s.a.Kill()
			s.expectFloor(s.a)
		},
		"for a second fencer, while the first stalls": func(s *script) {
			s.once(s.b, "PUT", "log/a/", func(*world.Fate) { s.b.Pause(30 * time.Second) })
			stalled := s.recover(s.a, s.b)
			s.Run(time.Second)
			s.expectFloor(s.a)
			_ = s.wait(stalled) // The audit sees whatever it swaps.
			s.expectRelease(s.node("heir"), 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *script) {
				s.writeMany(s.a, 2)
				s.must(s.wait(s.renumber(s.a, 3)))
				s.expectRelease(s.a, 3)
				scene(s)
			})
		})
	}
}

func TestARangeGrantedUnderAnOldNumberGetsTheNewFloor(t *testing.T) {
	play(t, func(s *script) {
		s.must(s.wait(s.renumber(s.b, 3)))
		s.must(s.wait(s.handoff(s.a, s.b)))
		s.expectRelease(s.b, 3)
		s.expectFloor(s.b)
	})
}

func TestANumberIsNotUsedUntilItsSwapIsKnownToHaveLanded(t *testing.T) {
	play(t, func(s *script) {
		s.once(s.a, "PUT", "nodes/a", func(f *world.Fate) { f.LostReply, f.Reset = true, time.Second })
		renumbered := s.renumber(s.a, 3)
		s.Run(100 * time.Millisecond)
		handoff := s.handoff(s.a, s.b)
		s.expectRelease(s.a, 1)
		s.must(s.wait(renumbered))
		if s.wait(handoff) == nil {
			t.Error("a handoff that overlapped the swap went to an older release")
		}
		s.expectRelease(s.a, 3)
	})
}

func TestANumberWaitsForAHandoffUnderWay(t *testing.T) {
	play(t, func(s *script) {
		s.once(s.a, "PUT", "leases/", func(f *world.Fate) { f.There = time.Second })
		handoff := s.handoff(s.a, s.b)
		s.Run(500 * time.Millisecond)
		s.must(errors.Join(s.wait(s.renumber(s.a, 3)), s.wait(handoff)))
		s.expectRelease(s.b, 1)
	})
}

func TestANodeThatPausesBetweenItsSwapAndItsStampIsFencedAtTheNewFloor(t *testing.T) {
	play(t, func(s *script) {
		s.once(s.a, "PUT", "nodes/a", func(*world.Fate) { s.a.Pause(30 * time.Second) })
		renumbered := s.renumber(s.a, 3)
		s.Run(time.Second)
		s.expectFloor(s.a)
		_ = s.wait(renumbered) // It may wake to the reply or to its seal.
		if s.wait(s.read(s.a)) == nil {
			t.Error("the woken node answered")
		}
	})
}

func TestAFenceThatComesFirstRefusesTheNumber(t *testing.T) {
	play(t, func(s *script) {
		s.once(s.a, "PUT", "nodes/a", func(f *world.Fate) { f.There = 500 * time.Millisecond })
		renumbered := s.renumber(s.a, 3)
		s.Run(100 * time.Millisecond)
		recovered := s.recover(s.a, s.b)
		if s.wait(renumbered) == nil {
			t.Error("a fenced node took a number")
		}
		s.must(s.wait(recovered))
		s.expectRelease(s.b, 1)
	})
}

// stopAtCanary deploys a release that fails, and returns once it has been judged bad.
func (b *testbed) stopAtCanary() {
	b.t.Helper()
	b.set(func() { b.rate = 200 })
	b.deploy(failing, fleet.Options{})
	b.await("verdict", time.Minute, func() bool { return b.status("notes").Verdict != "" })
	if b.Run(2 * time.Second); b.shareOn(2) == 0 {
		b.t.Fatal("the bad release has no cell")
	}
}

func TestRollbackFromTheCanaryTakesUnderTwoSeconds(t *testing.T) {
	for _, nodes := range []int{1, 6, 180} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			scenario(t, (nodes+5)/6, func(b *testbed) {
				b.depth = 10
				b.apply(fmt.Sprintf("nodes: %d\nrollout: {watch: 1m, rehearse: 0s}", nodes))
				b.deploy(good, fleet.Options{})
				b.awaitDone("notes", time.Minute)
				b.stopAtCanary()
				started, began := len(b.allNodes()), b.Now()
				b.rollBack()
				b.awaitDone("notes", 2*time.Second)
				took, more := b.Now()-began, len(b.allNodes())-started
				t.Logf("%s, and %d nodes started", took, more)
				if s := b.status("notes"); took > 2*time.Second || more > 1 || b.shareOn(3) != 1 || s.Nodes != nodes || len(s.Releases) != 1 {
					t.Errorf("%v of the cells are on release 3, on %d nodes of %+v", b.shareOn(3), s.Nodes, s.Releases)
				}
			})
		})
	}
}

func (b *testbed) deployPaused() {
	b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) {
		f = f.Deploy("untried", "test", fleet.Options{}, b.wall())
		f.Paused = true
		return f, nil
	})
}

// outliveTheHistory returns a node that began on release 1 and runs release 31. Release 32 is paused.
func (b *testbed) outliveTheHistory() *node {
	b.serve(2, "watch: 1m")
	for range 15 {
		b.deploy(abort, fleet.Options{})
		b.rollBack()
		b.awaitDone("notes", 5*time.Second)
	}
	b.deployPaused()
	if _, kept := b.record().Release(1); kept {
		b.t.Fatal("release 1 is still in the history")
	}
	return b.holders()[0]
}

// loseWithTheLeader has a new leader recover a node whose record is slow to read.
func (b *testbed) loseWithTheLeader(lost *node) {
	usual := b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		f := usual(m, random)
		if m.Verb == "GET" && strings.HasSuffix(m.Subject, "nodes/"+lost.Name) {
			f.Back += time.Second // A replacement starts sooner.
		}
		return f
	}
	b.leader().Kill()
	lost.kill()
	b.awaitRecovery(15*time.Second, lost)
}

// A replacement on the number that hosts and leases name would be refused, and the cells would wait for a second.
func TestADeadNodeGetsOneReplacementOnTheNumberInItsRecord(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(1, "watch: 1m")
		b.deploy(abort, fleet.Options{})
		b.rollBack()
		b.awaitDone("notes", 5*time.Second)
		b.deployPaused()
		before := len(b.allNodes())
		b.loseWithTheLeader(b.holders()[0])
		if started := b.allNodes()[before:]; len(started) != 1 || started[0].Release != 3 {
			t.Errorf("%d nodes were started, the first on release %d", len(started), started[0].Release)
		}
	})
}

// The hosts and the leases name a release that the history has long dropped, and the newest must get no cell.
func TestADeadNodesNumberIsReadFromItsRecord(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		lost := b.outliveTheHistory()
		b.loseWithTheLeader(lost)
		if share := b.shareOn(31); lost.Release != 1 || share != 1 {
			t.Errorf("after the loss of %s, %v of the cells are on release 31", lost.Name, share)
		}
	})
}

// Its record then reads as if it had taken no number, and the one that it started with is long gone from the history.
func TestANodeWhoseRecordWasMissingIsNotReplacedByAnUntriedRelease(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		lost := b.outliveTheHistory()
		key := cluster.DataPrefix("id") + nodelog.StateKey(lost.Name)
		b.leader().Kill()
		lost.kill()
		b.Run(100 * time.Millisecond)
		b.set(func() { b.oracle.damageIsExpected = true })
		object := testkit.Must(b.objects.Get(b.t.Context(), key))
		testkit.Must(0, b.objects.Delete(b.t.Context(), key))
		b.awaitReason("record is missing", 15*time.Second)
		testkit.Must(b.objects.Put(b.t.Context(), key, object.Data, bucket.Condition{}))
		b.awaitRecovery(time.Minute, lost)
		if share := b.shareOn(31); share != 1 {
			t.Errorf("after the loss of %s, %v of the cells are on release 31", lost.Name, share)
		}
	})
}

// What fails on a node that has not changed is no case against the rollback.
func TestARollbackIsNotJudgedByTheNodesThatStay(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(4, "watch: 1m, rehearse: 0s")
		b.stopAtCanary()
		b.set(func() {
			for _, n := range b.nodes {
				n.program = failing
			}
			b.pace.start = 5 * time.Second
		})
		b.apply("nodes: 5\nrollout: {watch: 1m, rehearse: 0s}")
		b.rollBack()
		b.awaitDone("notes", 20*time.Second)
	})
}

// The canary's handoffs are lost, so the rollback is still on trial when the nodes that have taken its number begin to fail.
func TestARollbackIsNotJudgedByWhatFailsAfterTheRenumbering(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(4, "watch: 1m, rehearse: 0s")
		b.stopAtCanary()
		usual := b.Fate
		b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			f := usual(m, random)
			f.Lost = f.Lost || m.Verb == "handoff"
			return f
		}
		b.rollBack()
		b.await("renumbering", 2*time.Second, func() bool { return b.shareOn(3) > 0 })
		b.set(func() {
			for _, n := range b.nodes {
				n.program = failing
			}
		})
		if b.Run(15 * time.Second); b.status("notes").Done || b.status("notes").Verdict != "" {
			t.Fatalf("the rollback should be under way, and its status is %+v", b.status("notes"))
		}
		b.Fate = usual
		b.awaitDone("notes", time.Minute)
	})
}

func TestARenumberedPreviewSleepsAndWakesAtItsNewFloor(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.apply("previews: {idle: 5s}")
		b.createPreview("pr", "p1", time.Hour)
		b.awaitDone(pr, time.Second)
		first := b.liveNodes()[0]
		b.update(pr, func(f fleet.Fleet) (fleet.Fleet, error) {
			return f.Deploy(unready, "test", fleet.Options{}, b.wall()).Rollback(0, b.wall())
		})
		b.awaitDone(pr, time.Second)
		if nodes := b.status(pr).NodeList; len(nodes) != 1 || nodes[0].Name != first.Name || nodes[0].Release != 3 {
			t.Errorf("after the rollback, the nodes are %+v", nodes)
		}
		b.awaitSleep(pr)
		data := record.Store{Bucket: bucket.Within(b.objects, cluster.DataPrefix("p1")), Clock: b.store}
		if l, err := lease.ReadPreview(b.t.Context(), data); err != nil || l.Value.Floor != 3 {
			t.Errorf("the lease is %+v (%v)", l.Value, err)
		}
		b.wake(pr)
		b.awaitServing(pr, time.Second)
	})
}

// A preview's code could otherwise keep itself from being replaced.
func TestANumberThatANodeCannotHaveTakenIsNotBelieved(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		b.set(func() { b.tamper = func(_ *node, r *control.Report) error { r.Release = 2; return nil } })
		b.deploy("next", fleet.Options{})
		if b.awaitDone("notes", 5*time.Second); b.shareOn(2) != 1 {
			t.Errorf("%v of the cells are on release 2", b.shareOn(2))
		}
	})
}

// Until the dead node's record is read, the new leader takes it for one that the rollback has left behind.
func TestADeadNodesOldNumberMakesNoRelease(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "watch: 1m")
		b.deploy(abort, fleet.Options{})
		b.rollBack()
		b.awaitDone("notes", 5*time.Second)
		b.loseWithTheLeader(b.holders()[0])
		b.Run(5 * time.Second)
		if f := b.record(); f.Newest().Number != 3 || len(f.Progress.Kept) > 0 {
			t.Errorf("the newest release is %d (%s), and cells are kept on %v", f.Newest().Number, f.Newest().Cause, f.Progress.Kept)
		}
	})
}
