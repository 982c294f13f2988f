package fleet

import (
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/migration"
)

// Baseline is how a release behaved. Its nodes are gone while later releases are still compared with it, so a new leader could not ask them.
type Baseline struct {
	Release int              `json:"release"`
	Series  []BaselineSeries `json:"series,omitempty"`
	// Lost says that no leader could save anything of the release before its nodes were gone.
	Lost bool `json:"lost,omitempty"`
	// Migrations counts the release's migrations, and Scripts has their digests.
	Migrations int                `json:"migrations,omitempty"`
	Scripts    []migration.Digest `json:"scripts,omitempty"`
	// ShortOfMemory says that its nodes were over their limit too.
	ShortOfMemory bool `json:"shortOfMemory,omitempty"`
	// CallCost is the processor time that a call took, if that is known.
	CallCost time.Duration `json:"callCost,omitempty"`
	// RequestEvery is the mean time from one of the users' requests to the next, if that is known.
	RequestEvery time.Duration `json:"requestEvery,omitempty"`
	// WarmUp is how long its nodes usually failed after their first call.
	WarmUp time.Duration `json:"warmUp,omitempty"`
	// OmitsSteps says that its nodes did not count the steps of runs.
	OmitsSteps bool `json:"omitsSteps,omitempty"`
	// Resumed says that it was an Interrupted one.
	Resumed bool `json:"resumed,omitempty"`
}

// BaselineSeries is one route or kind of work.
type BaselineSeries struct {
	evidence.Key
	All    evidence.Counts `json:"all"`
	Recent evidence.Counts `json:"recent,omitzero"`
	// FinalRates has the rate of each fault that occurred in its last few calls.
	FinalRates [evidence.Faults]float64 `json:"finalRates,omitzero"`
	// TrialRates has the rate of each fault in all its calls since the deploy, whichever cells had it.
	TrialRates [evidence.Faults]float64 `json:"trialRates,omitzero"`
}
