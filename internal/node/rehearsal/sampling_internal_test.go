package rehearsal

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestABudgetIsSpreadOverItsTime(t *testing.T) {
	order := control.RehearsalOrder{Requests: 5 * time.Second, Budget: 100}
	for _, c := range []struct {
		name    string
		spent   spending
		elapsed time.Duration
		busy    bool
		want    novelty
	}{
		{"behind its pace", spending{budgeted: 19}, time.Second, false, repeat},
		{"at its pace", spending{budgeted: 20}, time.Second, false, newShape},
		{"at its pace, with many shapes", spending{budgeted: 20, shapes: freeShapes}, time.Second, false, newStatus},
		{"after a quiet start", spending{budgeted: 70}, 4 * time.Second, false, repeat},
		{"busy, with too few trials", spending{budgeted: 10, cells: 10}, 4 * time.Second, true, newInput},
		{"busy, with too few cells", spending{budgeted: 26, cells: 10}, 4 * time.Second, true, newCell},
		{"busy, with enough cells", spending{budgeted: 26, cells: 26}, 4 * time.Second, true, newShape},
		{"in overtime, with too few cells", spending{budgeted: 10, cells: 10}, 5100 * time.Millisecond, false, newCell},
		{"in overtime, with enough cells", spending{budgeted: 90, cells: 90}, 5100 * time.Millisecond, false, newShape},
		{"after overtime", spending{}, 6 * time.Second, false, newStatus},
	} {
		if got := c.spent.worthTrying(order, c.elapsed, c.busy); got != c.want {
			t.Errorf("%s: samples as novel as %d may be tried, want %d", c.name, got, c.want)
		}
	}
}

func TestPathsOfAnUnnamedRouteGetTheirTurns(t *testing.T) {
	sr := newSampler()
	offer := func(path string) {
		sr.add(&sample{trial: trial{Route: "GET", Request: &link.Request{URI: path}}}, shapeOf(&link.Request{URI: path}))
	}
	for i := range 10_000 {
		offer(fmt.Sprintf("/a/notes/%d?page=%d", i, i))
	}
	offer("/a/v2/export")
	if first, second := sr.take(anySample), sr.take(anySample); second.Request.URI != "/a/v2/export" {
		t.Errorf("the first samples are %s and %s", first.Request.URI, second.Request.URI)
	}
}

func TestSamplesTakeBoundedMemory(t *testing.T) {
	sr, body := newSampler(), make([]byte, maxSampleBytes)
	for i := range 100_000 {
		s := &sample{trial: trial{Route: fmt.Sprint("route ", i%1000), Request: &link.Request{Body: body}}}
		s.Image.Info.Name = fmt.Sprint("cell-", i)
		sr.add(s, fmt.Sprint(i))
	}
	if most := maxSampledBytes + control.MaxRehearsedRoutes*(maxSampleBytes+sched.RequestBytes); len(sr.routes) > control.MaxRehearsedRoutes || sr.bytes > most {
		t.Errorf("%d routes keep %d bytes", len(sr.routes), sr.bytes)
	}
}

func TestNoPatternOfNoiseOutlastsTheComparison(t *testing.T) {
	pick := rand.New(rand.NewPCG(1, 2)).IntN
	for _, period := range []int{2, 3, 4} {
		calls := 0
		run := func(wantsFailure bool) func() (ruling, error) {
			return func() (ruling, error) {
				if calls++; (calls%period == 0) == wantsFailure {
					return failed, nil
				}
				return excused, nil
			}
		}
		for sample := range 100_000 {
			if testkit.Must(compare(pick, run(false), run(true))) == failed {
				t.Fatalf("a service that fails one call in %d was blamed on the release at sample %d", period, sample)
			}
		}
	}
}

func TestRestGrowsWithTheWaitsOfRealRequests(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		worked, waited time.Duration
		least          float64
		want           time.Duration
	}{{40 * ms, 0, 0, 0}, {40 * ms, 0, firstRest, 10 * ms}, {40 * ms, 20 * ms, firstRest, 80 * ms}, {40 * ms, time.Minute, 0, 320 * ms}, {time.Minute, 0, laterRest, 2 * time.Second}} {
		if got := restAfter(c.worked, c.waited, c.least); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
