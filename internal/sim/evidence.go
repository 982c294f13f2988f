package sim

import (
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// evidenceOf is that of an app with a route for reads and one for writes, whose every request is in another warm cell.
func evidenceOf(all, writes control.Traffic, known uint64) *evidence.Report {
	reads := all
	reads.Requests, reads.Errors = all.Requests-min(all.Requests, writes.Requests), all.Errors-min(all.Errors, writes.Errors)
	reads.Latency[2] -= min(reads.Latency[2], writes.Requests)
	migrations := evidence.Counts{Calls: all.MigrationFailures}
	migrations.Faults[evidence.Failed].Hits = all.MigrationFailures
	return &evidence.Report{Version: known + 1, Series: []evidence.Series{
		{Counts: countsOf(all)},
		{Key: evidence.Key{Route: readRoute}, Counts: countsOf(reads)},
		{Key: evidence.Key{Route: writeRoute}, Counts: countsOf(writes)},
		{Key: evidence.Key{Work: evidence.Migrations, Route: "1"}, Counts: migrations},
	}}
}

// returned models evidence.Returned: a node's requests are spread evenly over its ranges.
type returned struct {
	// number is the node's as of its last report, and release that of the last rollback that it has taken, or zero.
	number, release int
	// held is the node's share of the key space as of its last report, and kept what it had when it took the number.
	held, kept float64
	// present counts since then, and all since the node began.
	present, all control.Traffic
}

// count takes in the node's requests since its last report, and returns how many of the returned ones have failed.
func (p *returned) count(r *control.Report, share float64, requests, errors uint64, program string) uint64 {
	if p.number != 0 && r.Release != p.number {
		p.release, p.kept, p.present = r.Release, p.held, control.Traffic{}
	}
	if p.number, p.held = r.Release, share; p.release == 0 || share <= p.kept {
		return 0
	}
	part := 1 - p.kept/share
	requests, errors = uint64(part*float64(requests)), uint64(part*float64(errors))
	if program == badReturns {
		errors = requests
	}
	for _, t := range []*control.Traffic{&p.present, &p.all} {
		t.Requests, t.Errors, t.Latency[2] = t.Requests+requests, t.Errors+errors, t.Latency[2]+requests
	}
	return errors
}

// split moves the returned requests out of a report's own series. They count as reads.
func (p *returned) split(r *evidence.Report) {
	if p.release == 0 {
		return
	}
	r.Returned = &evidence.Returned{Release: p.release}
	for i, series := range r.Series[:2] {
		r.Series[i].Counts = series.Since(countsOf(p.all))
		r.Returned.Series = append(r.Returned.Series, evidence.Series{Key: series.Key, Counts: countsOf(p.present)})
	}
}

const readRoute, writeRoute = "GET /", "POST /"

func countsOf(t control.Traffic) evidence.Counts {
	stuck := uint64(t.Stuck)
	counts := evidence.Counts{Calls: t.Requests + stuck, Hung: stuck, Stuck: stuck, Latency: t.Latency, Repeats: t.Requests, Slowed: t.Latency}
	counts.Faults[evidence.Failed].Hits = t.Errors + stuck
	return counts
}
