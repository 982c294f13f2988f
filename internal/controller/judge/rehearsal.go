package judge

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Rehearsed judges a release by what one of its nodes says of an empty database, and by one holder's
// rehearsal. Either may be zero. It needs no statistics: each failure was tried again on both releases.
func Rehearsed(schema control.Schema, r control.Rehearsal) Finding {
	switch {
	case schema.Failure != "":
		return Finding{Outcome: Bad, Reason: "migrations: rehearsal failed on an empty database" + shown(evidence.Example{Line: schema.Failure})}
	case len(r.Failures) == 0:
		return Finding{}
	}
	first, tally, what := r.Failures[0], r.Cells, "cells"
	example := evidence.Example{Line: first.Cause}
	for _, f := range r.Failures {
		if alike := f.Route == first.Route && f.Cell != ""; alike && len(example.Cells) < evidence.ExampleCells && !slices.Contains(example.Cells, f.Cell) {
			example.Cells = append(example.Cells, f.Cell)
		}
	}
	if first.Route != "" {
		tally, what = control.Tally{}, "calls of "+first.Route
		if i := slices.IndexFunc(r.Routes, func(t control.RouteTally) bool { return t.Route == first.Route }); i >= 0 {
			tally = r.Routes[i].Tally
		}
	}
	failed := max(tally.Failed, 1)
	return Finding{Outcome: Bad, Reason: fmt.Sprintf("%s: rehearsal failed for %d of %d %s%s", word(first), failed, max(tally.Tried, failed), what, shown(example))}
}

// word is the first of a verdict, as it would be if the failure had been real.
func word(f control.Failure) string {
	switch {
	case f.Fault == control.FaultCheck:
		return "invariants"
	case f.Fault == control.FaultRun:
		return "runs"
	case f.Fault == control.FaultCrash:
		return "crashes"
	case f.Route == "", f.Fault == control.FaultMigration:
		return "migrations"
	case f.Fault == control.FaultHang:
		return "hangs"
	case f.Fault == control.FaultRejection:
		return "rejections"
	}
	return "errors"
}

// intermittentAlarms bounds the chance that Intermittent finds against a release that is no likelier to fail than the old one.
const intermittentAlarms = FalseAlarms / 100

// Intermittent judges a release by the runs for which a coin picked the release, on all holders together. If neither
// release is the worse, each failure falls to the new one with a chance of a half, whatever the world does meanwhile.
func Intermittent(reports []*control.Rehearsal, limits fleet.Thresholds) Finding {
	var onNew, onOld evidence.Share
	var last control.Failure
	for _, r := range reports {
		onNew = evidence.Share{Hits: onNew.Hits + r.RandomRuns.New.Hits, Of: onNew.Of + r.RandomRuns.New.Of}
		onOld = evidence.Share{Hits: onOld.Hits + r.RandomRuns.Old.Hits, Of: onOld.Of + r.RandomRuns.Old.Of}
		last = cmp.Or(last, r.RandomRuns.Last)
	}
	var e float64
	bets := [...]float64{0.7, 0.85, 0.97} // Each is a part of the failures that falls to the new release.
	for _, part := range bets {
		e += math.Exp(float64(onNew.Hits)*math.Log(2*part)+float64(onOld.Hits)*math.Log(2*(1-part))) / float64(len(bets))
	}
	if e < 1/intermittentAlarms || onNew.Rate() <= onOld.Rate()+slack(limits, last.Fault == control.FaultRejection) {
		return Finding{}
	}
	return Finding{Outcome: Bad, Reason: fmt.Sprintf("%s: rehearsal failed now and then, for %d of %d calls such as %s, against %d of %d on the old release%s",
		word(last), onNew.Hits, onNew.Of, last.Route, onOld.Hits, onOld.Of, shown(evidence.Example{Cells: []string{last.Cell}, Line: last.Cause}))}
}
