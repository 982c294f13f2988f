package sim

import (
	"testing"
	"time"
)

func TestASuccessorOnAnotherHostGetsTheBlackBox(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serve(2, "")
		lost := b.holders()[0]
		lost.on.edit(func() { lost.listing.Remains = "box" })
		b.drain(lost.Host, true)
		lost.kill()
		b.awaitRecovery(10*time.Second, lost)
		b.set(func() {
			if o := b.lastRecovery; o.Lost != lost.Name || o.Remains != "box" {
				t.Errorf("the order was %+v", o)
			}
		})
	})
}

func TestASuccessorIsToldWhatTheHostKnowsOfAHungNodesLog(t *testing.T) {
	scenario(t, 3, func(b *testbed) {
		b.serve(2, "")
		lost := b.holders()[0]
		b.set(func() { lost.on.logNext = map[string]uint64{lost.Name: 1000} })
		lost.Pause(time.Hour)
		b.await("the order to recover", 20*time.Second, func() (sent bool) {
			b.set(func() { sent = b.lastRecovery.Lost == lost.Name })
			return sent
		})
		b.set(func() {
			if o := b.lastRecovery; o.Exited || o.LogNext != 1000 {
				t.Errorf("the order was %+v", o)
			}
		})
	})
}

func TestASuccessorLooksForTheCellThatUsedUpTheMemory(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.serve(1, "")
		lost := b.holders()[0]
		lost.on.edit(func() { lost.listing.OutOfMemory = true })
		lost.kill()
		b.awaitRecovery(10*time.Second, lost)
		b.set(func() {
			if o := b.lastRecovery; o.Lost != lost.Name || o.Dir == "" || !o.Exited || o.Killed {
				t.Errorf("the order was %+v", o)
			}
		})
	})
}
