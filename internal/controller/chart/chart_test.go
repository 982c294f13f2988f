package chart

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/routes"
	"sluice.dev/sluice/internal/testkit"
)

func node(name string, release int, requests, errors uint64) Node {
	return Node{Name: name, Release: release, Total: evidence.Share{Of: requests, Hits: errors}}
}

func met(release int, wait time.Duration, refused uint64) map[int]routes.Experience {
	waits := routes.Durations{}
	waits.Add(wait)
	return map[int]routes.Experience{release: {Waits: waits, Refused: refused}}
}

func TestEachRequestCountsOnceUnderItsRelease(t *testing.T) {
	var c Chart
	slow := met(2, time.Second, 3)
	c.Add(time.Unix(1000, 0), []Node{node("a", 1, 5000, 70)}, nil) // An earlier leader saw those.
	c.Add(time.Unix(1001, 0), []Node{node("a", 1, 5010, 70), node("b", 2, 0, 0)}, nil)
	c.Add(time.Unix(1009, 0), []Node{node("a", 1, 5015, 70), node("b", 2, 4, 1), {Name: "c", Release: 2, New: true, Total: evidence.Share{Of: 1}}}, slow)
	c.Add(time.Unix(1010, 0), []Node{node("a", 3, 5017, 70)}, nil) // A rollback has given it a new number.
	bound := slow[2].Waits.Quantile(1)
	want := []Point{{1000, 1, Figures{Requests: 15}}, {1000, 2, Figures{8, 4, 3, bound, bound}}, {1010, 3, Figures{Requests: 2}}}
	if got := c.Traffic(); !slices.Equal(got.Points, want) || got.Since != 1000 || got.Until != 1010 {
		t.Errorf("got %+v", got)
	}
	c.Add(time.Unix(1010, 0).Add(Span), nil, nil)
	c.Forget(2)
	if got := c.Traffic(); !slices.Equal(got.Points, want[2:]) || len(got.Releases) != 2 || got.Releases[0] != (Total{2, 1009, 1009, want[1].Figures, 1, bound}) {
		t.Errorf("an hour later: %+v", got)
	}
}

func TestALeaderAddsToWhatTheLastOneSaved(t *testing.T) {
	var first, next Chart
	first.Add(time.Unix(1000, 0), nil, met(1, time.Millisecond, 1))
	next.Add(time.Unix(1020, 0), nil, met(1, time.Second, 2))
	var saved Saved
	testkit.Must(0, json.Unmarshal(testkit.Must(json.Marshal(first.Saved())), &saved))
	next.Inherit(saved)
	got := next.Traffic()
	if total := got.Releases[0]; got.Since != 1000 || len(got.Points) != 2 || total.Refused != 3 || total.Waits != 2 || total.From != 1000 || total.Until != 1020 {
		t.Errorf("got %+v", got)
	}
}

func TestAWaitIsKnownToATwentieth(t *testing.T) {
	for wait := 100 * time.Microsecond; wait < time.Minute; wait += wait / 7 {
		if got := met(1, wait, 0)[1].Waits.Quantile(0.5); got < wait-1 || got > wait+wait/20 {
			t.Errorf("%s reads as %s", wait, got)
		}
	}
}
