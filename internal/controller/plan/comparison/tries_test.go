package comparison

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
)

func TestATryLastsWhileAHolderStillCompares(t *testing.T) {
	s := newStage(1, 2)
	s.holder = func(name string, _ *control.ComparisonOrder) control.Comparison {
		if name == "node0" {
			return same
		}
		return control.Comparison{Began: true, Comparing: true, Owed: []string{}}
	}
	s.run(time.Second)
	if s.Result != nil || s.Memo.ended != 0 || s.Memo.try.number != 1 {
		t.Fatalf("try %d ended at %v with %+v", s.Memo.try.number, s.Memo.ended, s.Result)
	}
	s.holder = always(differs)
	if got := s.finish(t); heldFor(got) != forValue {
		t.Errorf("got %+v", *got)
	}
}

func TestNoTryIsSpentWhileAHolderIsLost(t *testing.T) {
	s := newStage(1, 1)
	s.Nodes[0].Exited = 1
	s.run(longestRest / 2)
	if s.Result != nil || s.Memo.try.number != 1 {
		t.Errorf("it has made %d tries, and the result is %+v", s.Memo.try.number, s.Result)
	}
}

func TestInALaterTryHoldersHearOfTheShapesThatOtherSetsHaveTried(t *testing.T) {
	s := newStage(2, 4)
	s.holder = func(name string, order *control.ComparisonOrder) control.Comparison {
		if order.Extra == 0 {
			return control.Comparison{Began: true, Hurried: []string{"GET /a"}}
		}
		return control.Comparison{Began: true, Shapes: []uint32{uint32(name[len(name)-1])}, Comparing: len(order.Shapes) < 4}
	}
	if got := s.finish(t); len(got.Differences) > 0 || s.Now > 10*time.Second {
		t.Errorf("after %v: %+v", s.Now, got)
	}
}
