package sim

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/testkit"
)

func TestAStandbyReadsALostRelaysLaneBeforeAnyFencerAsks(t *testing.T) {
	playOnLanes(t, twoRelays, func(s *script) {
		s.writeMany(s.a, 30)
		s.relayAt("r0").Pause(time.Hour)
		s.a.Kill()
		s.Run(2500 * time.Millisecond)
		slots, reads := len(s.keys("lanes/relay0-1/")), func() int { return s.count(nil, "GET", "lanes/relay0-1/") }
		if phase := s.laneState("relay0-1").Phase; reads() != slots || phase != nodelog.Open {
			t.Fatalf("%d of %d slots have been read, and the lane is %s", reads(), slots, phase)
		}
		s.must(s.wait(s.recover(s.a, s.b)))
		if s.expect(s.b, 30); reads() != slots {
			t.Errorf("%d slots were read %d times", slots, reads())
		}
	})
}

// A slot that is missing while its relay lives says nothing of the lane as it ends.
func TestALaneThatWasReadAheadAndWentOnIsRecoveredWhole(t *testing.T) {
	t.Run("its last slot is missing", func(t *testing.T) { readAheadWithoutASlot(t, 1, 0) })
	t.Run("one that its record covers", func(t *testing.T) { readAheadWithoutASlot(t, 2, 1500*time.Millisecond) })
}

func readAheadWithoutASlot(t *testing.T, fromEnd int, age time.Duration) {
	playOnLanes(t, twoRelays, func(s *script) {
		s.writeMany(s.a, 3)
		objects, slots := s.objects.(*auditedBucket).Bucket, s.keys("lanes/relay0-1/")
		key := slots[len(slots)-fromEnd]
		if age > 0 {
			s.Run(age)
		}
		slot := testkit.Must(objects.Get(t.Context(), key))
		s.must(objects.Delete(t.Context(), key))
		s.must(s.relayAt("r1").For(fleetID).ReadAhead(t.Context(), "relay0-1"))
		s.Run(time.Second)
		testkit.Must(objects.Put(t.Context(), key, slot.Data, bucket.Condition{}))
		s.writeMany(s.a, 1)
		s.relayAt("r0").Kill()
		s.a.Kill()
		s.must(s.wait(s.recover(s.a, s.b)))
		s.expect(s.b, 4)
	})
}
