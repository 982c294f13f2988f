package judge

import (
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Baseline returns what another leader needs to know of the old release, to go on with the trial.
func (t *Trial) Baseline() *fleet.Baseline {
	if t.BaselineLost() {
		return &fleet.Baseline{Release: t.Old, Lost: true}
	}
	saved := &fleet.Baseline{Release: t.Old, Migrations: t.oldMigrations, Scripts: t.oldScripts, ShortOfMemory: t.swollen, WarmUp: t.warmUp.usual, OmitsSteps: t.oldOmitsSteps}
	if cost, known := t.oldCost(); known {
		saved.CallCost, saved.RequestEvery = rounded(cost), t.demand.interval()
	}
	for _, l := range t.lines {
		if l.old.all.Calls == 0 {
			continue
		}
		series := fleet.BaselineSeries{Key: l.key, All: l.old.all, Recent: l.old.recent[0].Plus(l.old.recent[1]), TrialRates: l.old.trialRates}
		series.All.Slowed, series.Recent.Slowed = evidence.Histogram{}, evidence.Histogram{} // Only the new release's are read.
		for f, last := range l.old.lastFault {
			if l.old.since-last.at < fewCalls {
				series.FinalRates[f] = last.rate
			}
		}
		saved.Series = append(saved.Series, series)
	}
	return saved
}

// BaselineLost reports whether the trial was taken over without a baseline, and has not heard from the old release since.
func (t *Trial) BaselineLost() bool { return t != nil && t.noneInherited && !t.oldSeen }

// Inherit gives a new trial the baseline that an earlier leader saved, if that is the old release's.
func (t *Trial) Inherit(saved *fleet.Baseline) {
	if saved == nil || saved.Release != t.Old || saved.Lost {
		t.noneInherited = true
		return
	}
	t.oldMigrations, t.oldScripts, t.swollen = saved.Migrations, saved.Scripts, saved.ShortOfMemory
	t.overload.inherited, t.warmUp.usual = saved.CallCost.Seconds(), saved.WarmUp
	t.oldOmitsSteps = saved.OmitsSteps
	t.demand.inherit(saved.RequestEvery)
	for _, series := range saved.Series {
		l := t.line(series.Key)
		if l == nil {
			continue
		}
		l.old = baseline{all: series.All, recent: [2]evidence.Counts{1: series.Recent}, trialRates: series.TrialRates}
		for f, rate := range series.FinalRates {
			l.old.lastFault[f].rate = rate
		}
	}
}
