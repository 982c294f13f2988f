package bench

import (
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/worker"
	"sluice.dev/sluice/internal/store"
)

func TestWorkloadsAreValid(t *testing.T) {
	for _, w := range append(Workloads(), Demo()) {
		if err := (Options{}).Check(w); err != nil {
			t.Errorf("%s: %v", w.Name, err)
		}
	}
	if err := (Options{Context: "context.json"}).Check(Demo()); err == nil {
		t.Error("wipe may signal the pids of another machine's processes")
	}
}

func TestHeavyHoldsTwelveGigabytes(t *testing.T) {
	heavy, total, largest := Workloads()[1], 0, 0
	for cell := range uint32(heavy.Cells) {
		total, largest = total+heavy.Sizes.Of(cell), max(largest, heavy.Sizes.Of(cell))
	}
	if total < 11.8e9 || total > 12.2e9 || largest < 100e6 {
		t.Fatalf("%d bytes in all, and %d in the largest cell", total, largest)
	}
}

func TestARunCountsOnlyWithinTheLimits(t *testing.T) {
	for name, c := range map[string]struct {
		workload     Workload
		slow, failed int
		wait         time.Duration
		miss         string
	}{
		"one in a thousand is slow": {slow: 10, wait: time.Second},
		"more are":                  {slow: 11, wait: 260 * time.Millisecond, miss: "p99.9"},
		"one is too slow":           {slow: 1, wait: 2001 * time.Millisecond, miss: "longest"},
		"one is refused":            {failed: 1, miss: "1 requests failed"},
		"slow, with a long tail":    {workload: Workload{LongTail: true}, slow: 500, wait: time.Minute, miss: "p99.9"},
		"slow, on an S3-like store": {workload: Workload{S3Like: true}, slow: 1, wait: time.Minute, miss: "longest"},
		"refused, with a long tail": {workload: Workload{LongTail: true}, failed: 1, miss: "failed"},
	} {
		tr := trial{everyone: worker.Digest{Tally: check.Tally{Refused: c.failed}}}
		for i := range 10_000 {
			if i < c.slow {
				tr.fleet.Writes.Observe(c.wait)
			} else {
				tr.fleet.Reads.Observe(time.Millisecond)
			}
		}
		var r Result
		(&session{Workload: c.workload}).judge(&r, tr)
		counts := strings.Contains(Report{Results: []Result{r}}.Line(), "counts=true")
		if counts != (c.miss == "") || !strings.Contains(strings.Join(r.Misses, ""), c.miss) {
			t.Errorf("%s: counts is %v, with the misses %q", name, counts, r.Misses)
		}
	}
}

func TestStoreRequestsAboveTheSteadyRate(t *testing.T) {
	at := func(seconds check.Time, requests int64) moment {
		row := store.Row{Series: store.Series{Kind: store.Log, Op: store.Put}, Counts: store.Counts{Requests: requests}}
		return moment{at: seconds * 1e9, stats: store.Stats{Rows: []store.Row{row}}}
	}
	var r Result
	warmup := []moment{at(1, 100), at(2, 200), at(3, 1300), at(5, 1500)} // With a checkpoint in it.
	r.describeStore(trial{warmup: warmup, began: at(5, 1500), ended: at(7, 2000), over: at(12, 2540)})
	report := Report{Results: []Result{r}}
	if during, caused := report.Figure("store_during"), report.Figure("store_caused"); during != 500 || caused != 340 {
		t.Fatalf("%v during the action and %v caused by it, want 500 and 340", during, caused)
	}
}
