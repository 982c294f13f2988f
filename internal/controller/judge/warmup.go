package judge

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
)

// Every new process of an app may fail for some seconds, as while it fills a cache. The old release's nodes are past that, so
// a young node is compared with what they did at its age. Its failures until then prove nothing, either way.

// warmUp follows that of both releases.
type warmUp struct {
	// old has that of each node of the old release, and usual is the upper quartile of those.
	old   map[string]time.Duration
	usual time.Duration
	// excused is when a failure was last set aside.
	excused time.Duration
	// outgrown has the series in which some node of the new release has warmed up, or has had its time.
	// awaited has the others that have failed, each with the end of its node's youth.
	outgrown map[evidence.Key]bool
	awaited  map[evidence.Key]time.Duration
}

func newWarmUp() warmUp {
	return warmUp{old: map[string]time.Duration{}, outgrown: map[evidence.Key]bool{}, awaited: map[evidence.Key]time.Duration{}}
}

func (w *warmUp) outgrow(key evidence.Key) {
	w.outgrown[key] = true
	delete(w.awaited, key)
}

func (w *warmUp) noteOld(node string, took time.Duration) {
	took = min(took, evidence.LongestWarmUp)
	if before, heard := w.old[node]; heard && before == took {
		return
	}
	// Most apps have none, and a thousand nodes need no sorting for that.
	if w.old[node] = took; took > 0 || w.usual > 0 {
		all := slices.Sorted(maps.Values(w.old))
		w.usual = all[len(all)*3/4]
	}
}

// WarmUp returns how long a node of the new release may fail before that counts. A nil trial allows no time.
func (t *Trial) WarmUp() time.Duration {
	if t == nil {
		return 0
	}
	return evidence.WarmUpAfter(t.warmUp.usual)
}

// youth is a node of the new release that may be warming up.
type youth struct {
	// since is when it first reported a call.
	since time.Duration
	// aside has the last report of each series whose calls are not counted yet.
	aside map[evidence.Key]evidence.Series
}

// mayBeCold reports whether a warm-up can explain a series' failures. A route that has worked is warm, but a total is cold while any of its routes is.
func (s *source) mayBeCold(key evidence.Key) bool {
	if key.Work == evidence.Migrations || key.Work == evidence.Invariants {
		return false
	}
	for cold := range s.youth.aside {
		if cold == key || key.Route == "" && cold.Work == key.Work {
			return true
		}
	}
	counted := s.counts[key]
	return counted.Succeeded() == 0
}

// whileYoung returns the series of a report that are to count now. Failures that have not ended with the node's youth count then.
func (t *Trial) whileYoung(s *source, all []evidence.Series) (counted []evidence.Series) {
	y, w := &s.youth, &t.warmUp
	if w.usual == 0 && len(y.aside) == 0 {
		return all
	}
	if y.since == 0 && len(all) > 0 {
		y.since, y.aside = t.now, map[evidence.Key]evidence.Series{}
	}
	young := t.now-y.since < t.WarmUp()
	totalsLast := func(a, b evidence.Series) int { return strings.Compare(b.Route, a.Route) }
	for _, series := range slices.SortedStableFunc(slices.Values(all), totalsLast) {
		if t.line(series.Key) == nil {
			continue
		}
		cold := young && s.mayBeCold(series.Key)
		before, waited := y.aside[series.Key]
		if !waited {
			before.Counts = s.counts[series.Key]
		}
		more := series.Since(before.Counts)
		delete(y.aside, series.Key)
		switch fails := more.Faults[evidence.Failed].Hits+series.Stuck > 0; {
		case cold && (fails || waited && more.Calls == 0):
			if y.aside[series.Key], w.excused = series, t.now; !w.outgrown[series.Key] {
				w.awaited[series.Key] = y.since + t.WarmUp()
			}
			continue
		case waited && !fails: // It has warmed up, so the calls until then never count.
			before.Stuck = s.counts[series.Key].Stuck
			s.counts[series.Key] = before.Counts
		}
		if waited {
			w.outgrow(series.Key)
		}
		counted = append(counted, series)
	}
	if !young && y.since != 0 {
		for _, l := range t.lines {
			if series, waited := y.aside[l.key]; waited {
				counted = append(counted, series)
				w.outgrow(l.key)
			}
		}
		clear(y.aside)
	}
	return counted
}

// warming holds a release whose first nodes fail as the old one's did, until one of them has shown for each series whether that ends.
func (c Case) warming() Finding {
	w := &c.Trial.warmUp
	// A node that is lost in its youth shows nothing, and nothing else may call that route.
	open := func(youthEnds time.Duration) bool { return c.Trial.now < youthEnds+mustLast }
	if c.Rollback || !slices.ContainsFunc(slices.Collect(maps.Values(w.awaited)), open) {
		return Finding{}
	}
	return Finding{
		Outcome: Doubtful, Patience: atLength, Urgent: c.Trial.now-w.excused < mustLast,
		Reason: fmt.Sprintf("its new nodes fail or hang, as the old release's did for their first %s", w.usual.Round(time.Second)),
	}
}
