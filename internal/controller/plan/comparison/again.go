package comparison

import (
	"reflect"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// A release that waits only because some routes were not tried is compared again when requests have come, since those bring samples.
// That is after firstWait at the earliest, and then after twice as long each time, up to longestWait.
const firstWait, longestWait = 5 * time.Second, 5 * time.Minute

// hold is such a wait. requests is what the old releases' holders had served as it began.
type hold struct {
	began, lasts time.Duration
	requests     uint64
}

// lacksOnlySamples reports whether a saved comparison holds the newest release, and nothing that waits has looked different.
func lacksOnlySamples(f *diagnose.Fleet, r fleet.Rollout) bool {
	c := r.Comparison
	looksDifferent := func(d compare.Difference) bool { return d.Kind != compare.Unfinished || d.Path != "" }
	return r.Steps == 0 && compares(f) && c.Holds(f.Newest, f.Record.Spec.Rollout) && c.Unseen() == 0 && !slices.ContainsFunc(c.Differences[:c.Unaccepted], looksDifferent)
}

// again goes on with such a release. Its saved result stands until a comparison finds that nothing holds it, or that it differs.
func again(f *diagnose.Fleet, saved *fleet.Comparison, m Memo) Outcome {
	s := subjectOf(f, f.Newest.Number)
	if m.release != s.release.Number || m.hold.began == 0 || reflect.DeepEqual(m.result, saved) {
		if m.release != s.release.Number {
			m.hold = hold{}
		}
		next := hold{began: s.Now, lasts: min(max(2*m.hold.lasts, firstWait), longestWait), requests: s.oldRequests()}
		m = Memo{release: s.release.Number, inherited: f.Record.Progress.Suspects(), hold: next}
	}
	var ask []string
	if m.result == nil && (m.try.number > 0 || s.Since(m.hold.began) >= m.hold.lasts && s.oldRequests() != m.hold.requests) {
		if m, ask = m.advance(s); m.result != nil {
			m = Memo{release: m.release, hold: m.hold, result: successor(s, saved, m.result)}
		}
	}
	if m.result != nil {
		saved = m.result
	}
	return Outcome{Result: saved, Ask: ask, Memo: m}
}

func (s subject) oldRequests() (count uint64) {
	for _, n := range s.Holders.Filter(s.isDue) {
		count += n.Said().Traffic.Requests
	}
	return count
}

// successor returns what is to take the place of a saved result. If the release still waits, its rows only grow, so that nobody accepts one unseen.
func successor(s subject, saved, found *fleet.Comparison) *fleet.Comparison {
	switch {
	case found.Off != "":
		return saved
	case found.Unaccepted == 0:
		return found
	}
	waiting := slices.DeleteFunc(slices.Clone(found.Differences[:found.Unaccepted-found.Unseen()]), func(d compare.Difference) bool { return d.Path == "" })
	if len(waiting) == 0 {
		return saved
	}
	next := *found
	next.Differences, next.Unfinished = masked(s, append(waiting, saved.Differences...)), saved.Unfinished
	next.Served = slices.Compact(slices.Sorted(slices.Values(slices.Concat(found.Served, saved.Served))))
	return cutToSize(next.AcceptingOnly(s.Record.Accepts(s.release)))
}
