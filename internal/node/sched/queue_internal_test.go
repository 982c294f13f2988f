package sched

import (
	"testing"
	"time"
)

func TestAQueueIsRefusedByItsPaceButNotForAHandoff(t *testing.T) {
	for name, c := range map[string]struct {
		age, pace time.Duration
		members   int
		refuses   bool
	}{
		"a hot cell just after a handoff": {600 * time.Millisecond, 30 * time.Millisecond, 700, false},
		"the same, still behind later":    {3 * time.Second, 30 * time.Millisecond, 700, true},
		"a slow cell at once":             {600 * time.Millisecond, 500 * time.Millisecond, 10, true},
		"a busy cell that keeps up":       {time.Minute, time.Millisecond, 700, false},
	} {
		q := queue{began: time.Now().Add(-c.age), pace: c.pace, members: c.members}
		if got := q.refuses(0, 1<<30, false); got != c.refuses {
			t.Errorf("%s: refuses is %t", name, got)
		}
	}
}

func TestAHotCellsBacklogAfterAFailoverIsNotRefused(t *testing.T) {
	q := queue{began: time.Now().Add(-2 * youngQueue), pace: time.Millisecond, members: 5000}
	if q.refuses(0, 1<<30, true) || !q.refuses(0, 1<<30, false) {
		t.Error("a hot cell must be refused for its pace, except while its node catches up")
	}
}

func TestSlowCellRefusesWhatItCannotServeSoon(t *testing.T) {
	qs, q := queues{cells: map[string]*queue{}}, &queue{members: 1000}
	qs.remove(q, 0, 2*time.Second)
	if q.refuses(0, 1<<30, false) {
		t.Error("one long turn, as in a handoff, makes the cell refuse")
	}
	for range 30 {
		qs.remove(q, 0, 100*time.Millisecond)
	}
	for members, want := range map[int]bool{10: false, 50: true} {
		if q.members = members; q.refuses(0, 1<<30, false) != want {
			t.Errorf("with %d waiting at %v each, refusing is not %t", members, q.pace, want)
		}
	}
}
