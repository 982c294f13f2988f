package sched

import (
	"testing"
	"time"
)

func TestOnlyACellThatHasStoppedAnsweringHasTooManyAskers(t *testing.T) {
	const share, slowAfter = 4, time.Second
	now := time.Now()
	askers := make([]waitingOccupant, 10)
	for i := range askers {
		askers[i].Wait = Wait{Cell: "org", Since: now.Add(-time.Minute)}
	}
	for silence, want := range map[time.Duration]int{slowAfter / 2: 0, slowAfter: len(askers) - share} {
		c := newCensus(now, askers, map[string]time.Time{"org": now.Add(-silence)}, share, slowAfter)
		if len(c.excess) != want {
			t.Errorf("%v after its last answer, %d askers are too many, want %d", silence, len(c.excess), want)
		}
	}
}
