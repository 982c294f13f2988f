package relay

import (
	"context"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/lane"
)

func TestABatchMovesToALaterSlotOnlyOnItsNodesRecentWord(t *testing.T) {
	h := &hold{Tuning: DefaultTuning(), riders: map[string]*rider{}}
	if err := h.accept(lane.Parcel{Batch: lane.Batch{Node: "a", Data: []byte("private")}}, func(uint64, error) {}, 0); err != nil {
		t.Fatal(err)
	}
	first, _ := h.depart(0, 0)
	h.land(first, 0)

	now := h.Stuck + time.Minute
	if silent := h.tidy(now); len(silent) != 1 || len(h.waiting) > 0 {
		t.Fatalf("while the node's record is unread, the relay asks after %q, and moves %d batches", silent, len(h.waiting))
	}
	h.pass(h.rider("a"), 0, now)
	if h.tidy(now + h.Upkeep); len(h.waiting) != 1 {
		t.Errorf("once the record is read, it moves %d batches", len(h.waiting))
	}
}

func TestAFullSlotLeavesWithoutWaitingForTheTimetable(t *testing.T) {
	const now, pace = time.Hour, 20 * time.Millisecond
	h := hold{Tuning: DefaultTuning(), riders: map[string]*rider{}, left: now}
	for number := range uint64(5) {
		if h.departure(now, pace) <= now {
			t.Fatalf("a slot leaves early with %d batches", number)
		}
		if err := h.accept(lane.Parcel{Batch: lane.Batch{Node: "a", Number: number, Data: make([]byte, 200<<10)}}, func(uint64, error) {}, now); err != nil {
			t.Fatal(err)
		}
	}
	if h.departure(now, pace) > now {
		t.Fatal("a full slot waits")
	}
	if h.depart(now, pace); h.departure(now, pace) <= now {
		t.Error("the batch that was left over leaves early too")
	}
}

func TestARecordThatHasNotMovedIsReadAgainLessOftenUnlessItsNodeIsClosed(t *testing.T) {
	h := &hold{Tuning: DefaultTuning(), riders: map[string]*rider{}}
	for _, node := range []string{"closed", "open"} {
		if err := h.accept(lane.Parcel{Batch: lane.Batch{Node: node, Data: []byte("x")}}, func(uint64, error) {}, 0); err != nil {
			t.Fatal(err)
		}
	}
	h.close("closed", 0)
	reads := map[string]int{}
	for now := time.Duration(0); now <= 30*time.Second; now += h.Upkeep {
		for _, node := range h.tidy(now) {
			reads[node]++
			h.noteRecord(node, 0, nil, now)
		}
	}
	if reads["closed"] != 10 || reads["open"] != 3 {
		t.Errorf("in 30 s the records were read %v times", reads)
	}
}

func TestAStuckBatchMovesOnlyOnceItsNodesRecordHasBeenRead(t *testing.T) {
	h := &hold{Tuning: DefaultTuning(), riders: map[string]*rider{}}
	if err := h.accept(lane.Parcel{Batch: lane.Batch{Node: "a", Data: []byte("x")}}, func(uint64, error) {}, 0); err != nil {
		t.Fatal(err)
	}
	s, _ := h.depart(time.Second, 0)
	h.land(s, time.Second)
	now := h.Stuck + time.Minute
	for _, err := range []error{context.DeadlineExceeded, nil} {
		h.noteRecord("a", 0, err, now)
		if h.tidy(now); len(h.waiting) > 0 != (err == nil) {
			t.Errorf("after a read that got %v, %d batches wait to move", err, len(h.waiting))
		}
	}
}
