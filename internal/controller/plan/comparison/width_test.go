package comparison

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/protocol/control"
)

func TestIdleHostsDoTheUsualWorkSoonerOnMoreSets(t *testing.T) {
	for _, c := range []struct{ hosts, idle, holders, sets int }{
		{20, 20, 180, widestSets}, {20, 8, 180, 8}, {20, 3, 180, maxSets}, {20, 20, 12, 6}, {20, 20, 8, maxSets}, {4, 4, 180, maxSets},
	} {
		s := newStage(c.hosts, c.holders)
		for i := range s.Hosts {
			if s.Hosts[i].Busy = 0.9; i < c.idle {
				s.Hosts[i].Busy = 0.3
			}
		}
		s.step()
		s.step()
		times, whole := map[control.SealedSet]time.Duration{}, time.Duration(0)
		for _, order := range s.Memo.Orders {
			times[order.Set], whole = order.Enough, order.For
		}
		var sum time.Duration
		for _, enough := range times {
			sum += enough
		}
		if want := maxSets * whole; len(times) != c.sets || c.sets == maxSets && sum != 0 || c.sets > maxSets && (sum-want).Abs() > time.Microsecond {
			t.Errorf("%+v: %d sets have enough after %v in all, and the usual ones work for %v", c, len(times), sum, want)
		}
		if may := MayBeWide(diagnose.Of(s.Fleet, 0)); may != (c.hosts > 4 && c.holders > 8) {
			t.Errorf("%+v: it may be wide: %v", c, may)
		}
		if later := mostSets(diagnose.Of(s.Fleet, 0), 2); later != maxSets {
			t.Errorf("%+v: a second try has %d sets", c, later)
		}
	}
}

func TestOnlyASmallFleetsSetsShareAFloor(t *testing.T) {
	for holders, want := range map[int]int{1: 24, 2: 24, 4: 12, 8: 6, 9: 0, 180: 0} {
		s := newStage(4, holders)
		s.step()
		s.step()
		if len(s.Memo.Orders) != holders {
			t.Fatalf("%d holders have %d orders", holders, len(s.Memo.Orders))
		}
		for name, order := range s.Memo.Orders {
			if order.Floor != want {
				t.Errorf("of %d holders, %s has a floor of %d", holders, name, order.Floor)
			}
		}
	}
}

func TestAnUrgentReleaseHasNoFloor(t *testing.T) {
	s := newStage(4, 2)
	s.Record.Releases[1].Urgent = true
	s.step()
	s.step()
	if len(s.Memo.Orders) == 0 {
		t.Fatal("no holder has an order")
	}
	for name, order := range s.Memo.Orders {
		if order.Floor != 0 {
			t.Errorf("%s has a floor of %d", name, order.Floor)
		}
	}
}
