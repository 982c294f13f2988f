package bench

import (
	"slices"
	"testing"
	"time"
)

func TestARecoverysTimelineJoinsEventsWithTheTakersLogs(t *testing.T) {
	const ms = time.Millisecond
	struck := time.Unix(1000, 0)
	events := []event{
		{struck.Add(1000 * ms), "starting n-3 on h1 to replace n-1: it and its host are silent"},
		{struck.Add(1100 * ms), "starting n-5 on h1 to succeed n-9"},
		{struck.Add(1500 * ms), "recovering 8 ranges of n-1 to n-3: it and its host are silent"},
		{struck.Add(1700 * ms), "recovering 8 ranges of n-2 to n-4: it and its host are silent"},
	}
	const logs = `n-3 | time=now level=INFO msg="recovered a node's ranges" lost=n-1 took=1s reading=100ms serving=300ms
n-4 | {"msg":"recovered a node's ranges","lost":"n-2","reading":"500µs","serving":"1.2s"}
n-7 | time=earlier level=INFO msg="recovered a node's ranges" lost=n-0 reading=1s serving=2s
`
	want := []milestone{
		{"replacement started", 1, 1000 * ms, 1000 * ms},
		{"recovery ordered", 2, 1700 * ms, 1700 * ms},
		{"log read", 2, 1700*ms + ms/2, 1700*ms + ms/2},
		{"all ranges served", 2, 2900 * ms, 2900 * ms},
	}
	if got := timelineOf(struck, events, logs); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
