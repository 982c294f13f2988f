package chart

import (
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
)

func TestEachRequestCountsOnceUnderItsRelease(t *testing.T) {
	var c Chart
	var slow evidence.Histogram
	slow[evidence.BucketOf(time.Second)] = 1
	node := func(name string, release int, requests, errors uint64) Node {
		return Node{Name: name, Release: release, Total: evidence.Share{Of: requests, Hits: errors}}
	}
	c.Add(time.Unix(1000, 0), []Node{node("a", 1, 5000, 70)}) // An earlier leader saw those.
	c.Add(time.Unix(1001, 0), []Node{node("a", 1, 5010, 70), node("b", 2, 0, 0)})
	c.Add(time.Unix(1009, 0), []Node{node("a", 1, 5015, 70), node("b", 2, 4, 1), {Name: "c", Release: 2, New: true, Total: evidence.Share{Of: 1}, Waits: slow}})
	c.Add(time.Unix(1010, 0), []Node{node("a", 3, 5017, 70)}) // A rollback has given it a new number.
	bound := slow.Quantile(1)
	want := []Point{{1000, 1, 15, 0, 0, 0}, {1000, 2, 5, 1, bound, bound}, {1010, 3, 2, 0, 0, 0}}
	if got := c.Traffic(); !slices.Equal(got.Points, want) || got.Since != 1000 || got.Until != 1010 {
		t.Errorf("got %+v", got)
	}
	c.Add(time.Unix(1010, 0).Add(Span), nil)
	if got := c.Traffic().Points; !slices.Equal(got, want[2:]) {
		t.Errorf("an hour later: %+v", got)
	}
}
