package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
)

func (b *testbed) awaitOtherServing(name string, lost *node) time.Duration {
	return b.await("another node of "+name, 5*time.Second, func() bool {
		return slices.ContainsFunc(b.status(name).NodeList, func(n fleet.NodeStatus) bool {
			return n.State == fleet.NodeServing && n.Name != lost.Name
		})
	})
}

func (b *testbed) servePreview() *node {
	b.apply("previews: {idle: 1m}")
	b.createPreview("pr", "p1", time.Hour)
	b.awaitServing(pr, time.Second)
	b.Run(2 * time.Second)
	return b.liveNodes()[0]
}

// A firewall can make a living node's port look closed, so that is no proof of an exit which was only inferred.
func TestAnExitThatNobodyWitnessedDoesNotEndAReadLease(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		old := b.servePreview()
		old.on.edit(func() { old.listing.Exited, old.listing.Killed = true, true })
		old.kill()
		if took := b.awaitOtherServing(pr, old); took < nodelog.ShortestLease {
			t.Errorf("another node served after %s", took)
		}
	})
}

// A living node's log may end in a panic that it has recovered from.
func TestAnInferredCrashDoesNotEndAReadLease(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		old := b.servePreview()
		old.on.edit(func() { old.listing.Exited = true })
		old.kill()
		if took := b.awaitOtherServing(pr, old); took < nodelog.ShortestLease {
			t.Errorf("another node served after %s", took)
		}
	})
}

// The node runs on, and cannot hear from the store that it is fenced, so it answers reads until its read lease ends.
func TestAPreviewWhoseExitIsWronglyReportedAnswersNoStaleRead(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		old := b.servePreview()
		answersReads := func() bool {
			outcome := background(func() error { return old.engine.Holds(old.Context(), "x") })
			return b.RunUntil(time.Millisecond, func() bool { return len(outcome) > 0 }) && <-outcome == nil
		}
		if !answersReads() {
			t.Fatal("the preview answers no read")
		}
		usual := b.Fate
		b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			fate := usual(m, random)
			fate.Lost = m.From == old.Process && m.To == b.store
			return fate
		}
		old.on.noteExit(old, true)
		b.awaitOtherServing(pr, old)
		if answersReads() {
			t.Error("the old node answers reads while its successor serves")
		}
	})
}

func TestAKilledPreviewIsRecoveredWithoutWaitingForItsReadLease(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		old := b.servePreview()
		old.kill()
		if took := b.awaitOtherServing(pr, old); took > 500*time.Millisecond {
			t.Errorf("it took %s", took)
		}
	})
}
