package fleet

import (
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/migration"
)

// Baseline is how the release before the newest behaved. Its nodes are gone while the newest is still
// being judged, so a new leader could not ask them.
type Baseline struct {
	Series []BaselineSeries `json:"series,omitempty"`
	// Migrations counts the release's migrations, and Scripts has their digests.
	Migrations int                `json:"migrations,omitempty"`
	Scripts    []migration.Digest `json:"scripts,omitempty"`
	// ShortOfMemory says that its nodes were over their limit too.
	ShortOfMemory bool `json:"shortOfMemory,omitempty"`
	// CallCost is the processor time that a call took, if that is known.
	CallCost time.Duration `json:"callCost,omitempty"`
}

// BaselineSeries is one route or kind of work.
type BaselineSeries struct {
	evidence.Key
	All    evidence.Counts `json:"all"`
	Recent evidence.Counts `json:"recent,omitzero"`
	// FinalRates has the rate of each fault that occurred in its last few calls.
	FinalRates [evidence.Faults]float64 `json:"finalRates,omitzero"`
}

// Probation is the judging of a release that had reached every cell, and whose last minute another with the same program has cut
// short. Comparing those two would excuse whatever the program does wrong, so both are compared with the one before.
type Probation struct {
	// Release reached every cell at Ended. It is compared with the release Against, which behaved as Baseline says.
	Release  int       `json:"release"`
	Ended    time.Time `json:"ended"`
	Against  int       `json:"against"`
	Baseline *Baseline `json:"baseline,omitempty"`
	// Doubted says that Release has looked worse than that, so that it is no standard for the next.
	Doubted bool `json:"doubted,omitempty"`
	// Verdict says why Release was judged bad. It outlasts the judging, which then has no Baseline.
	Verdict string `json:"verdict,omitempty"`
}

// Probation returns the judging that goes on beside that of the newest release, or nil. Until the controller has
// turned to that release, it follows from the rollout before.
func (f Fleet) Probation() *Probation {
	p, newest := &f.Progress, f.Newest()
	last := p.Rollout
	switch {
	case last.Release == newest.Number:
		return p.Probation
	case newest.Continues == 0, newest.Continues > last.Release, last.Verdict != "":
		return nil
	case p.Probation != nil && p.Probation.Baseline != nil, last.Ended.IsZero(), p.Baseline == nil:
		return p.Probation
	}
	return &Probation{Release: last.Release, Ended: last.Ended, Against: p.CompletedBefore(last.Release), Baseline: p.Baseline}
}

// MayMend reports whether the newest release gets its chance after a verdict on an earlier one with its program. It does if
// it has other settings, unless the deploy asked for a rollback on failure.
func (f Fleet) MayMend(release int) bool {
	bad, _ := f.Release(release)
	newest := f.Newest()
	return !newest.RollbackOnFailure && !newest.Config.same(bad.Config)
}
