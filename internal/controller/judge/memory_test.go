package judge

import (
	"fmt"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
)

func TestABusyNodesGrowthHoldsNoRolloutButALeakDoes(t *testing.T) {
	type memory func(seconds, requests float64, first bool) (mib float64)
	warms := func(seconds, _ float64, first bool) float64 {
		if first {
			return min(22*seconds, 133)
		}
		return 0
	}
	perRequest := func(mib float64) memory { return func(_, requests float64, _ bool) float64 { return mib * requests } }
	for name, c := range map[string]struct {
		nodes int
		// The first node gets so many requests a second, and the others 200.
		rate  float64
		grown memory
		// The first doubt and the verdict come within these times, or never if they are zero.
		doubt, verdict time.Duration
	}{
		"a node gets busy cells":           {nodes: 9, rate: 4000, grown: warms},
		"it is no busier than the others":  {nodes: 9, rate: 300, grown: warms, doubt: 2 * time.Second},
		"it is the only one":               {nodes: 1, rate: 4000, grown: warms, doubt: 2 * time.Second},
		"a leak by time":                   {nodes: 9, rate: 4000, grown: func(s, _ float64, _ bool) float64 { return 20 * s }, doubt: 3 * time.Second, verdict: 51 * time.Second},
		"a leak by request":                {nodes: 9, rate: 800, grown: perRequest(0.05), doubt: 5 * time.Second, verdict: 45 * time.Second},
		"a leak that is fast only if busy": {nodes: 9, rate: 4000, grown: perRequest(0.005), doubt: 25 * time.Second, verdict: 51 * time.Second},
	} {
		trial, first := &Trial{New: newRelease, nodes: map[string]*source{}}, map[Outcome]time.Duration{}
		for i := range c.nodes {
			trial.nodes[fmt.Sprint(i)] = &source{part: newPart(newRelease)}
		}
		for at := slice; at < 2*time.Minute; at += slice {
			for i := range c.nodes {
				requests := 200 * at.Seconds()
				if i == 0 {
					requests = c.rate * at.Seconds()
				}
				s, usage := trial.nodes[fmt.Sprint(i)], control.Usage{MemoryBytes: int64(40+c.grown(at.Seconds(), requests, i == 0)) << 20, MemoryLimit: 2 << 30}
				s.memory = s.memory.with(&control.Report{Uptime: at, Usage: usage, Traffic: control.Traffic{Arrived: uint64(requests)}, Storage: control.Storage{RangesVersion: 1}})
			}
			if found := (Case{Trial: trial}).memory(); first[found.Outcome] == 0 {
				first[found.Outcome] = at
			}
		}
		for outcome, within := range map[Outcome]time.Duration{Doubtful: c.doubt, Bad: c.verdict} {
			if got := first[outcome]; got > within || got == 0 && within > 0 {
				t.Errorf("%s: outcome %v came after %v, want within %v", name, outcome, got, within)
			}
		}
	}
}

// Real heirs of 15 MiB of tails went from 11 MiB to 48 while they carried them.
func TestTakingOverCellsIsNoLeakAndHidesNone(t *testing.T) {
	const pause, willAt = 50 * time.Millisecond, 400 * time.Millisecond
	for name, c := range map[string]struct {
		// The node leaks so many MiB a second. Its leases lag until lagEnds.
		leak    float64
		lagEnds time.Duration
		// The first doubt and the verdict come within these times, or never if they are zero.
		doubt, verdict time.Duration
	}{
		"an heir":                      {lagEnds: willAt},
		"the same growth with no move": {doubt: willAt},
		"an heir that leaks":           {leak: 40, lagEnds: willAt, doubt: willAt + time.Second, verdict: 45 * time.Second},
		"its will never comes":         {leak: 40, lagEnds: time.Hour, doubt: 52 * time.Second, verdict: 53 * time.Second},
	} {
		var g growth
		first := map[Outcome]time.Duration{}
		for at := time.Duration(0); at < time.Minute; at += pause {
			mib := 11 + 37*min(at.Seconds()/willAt.Seconds(), 1) + c.leak*at.Seconds()
			r := control.Report{Uptime: time.Second + at, Usage: control.Usage{MemoryBytes: int64(mib) << 20, MemoryLimit: 2 << 30}, Storage: control.Storage{RangesVersion: 2}}
			if at < c.lagEnds {
				r.Storage.LeaseLag = at + time.Millisecond
			}
			g = g.with(&r)
			if found := g.finding("n"); first[found.Outcome] == 0 {
				first[found.Outcome] = at
			}
		}
		for outcome, within := range map[Outcome]time.Duration{Doubtful: c.doubt, Bad: c.verdict} {
			if got := first[outcome]; got > within || got == 0 && within > 0 {
				t.Errorf("%s: outcome %v came after %v, want within %v", name, outcome, got, within)
			}
		}
	}
}
