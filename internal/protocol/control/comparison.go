package control

import (
	"time"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// SealedSet has the addresses of three sealed processes: of the holder's release, of a newer one, and of the holder's again.
type SealedSet struct {
	Old   string `json:"old"`
	New   string `json:"new"`
	Again string `json:"again"`
}

// ComparisonOrder has a holder run its standing sample on a set, which it may share with other holders.
// It stands for as long as each ReportOrder repeats it. An order for another set starts afresh.
type ComparisonOrder struct {
	Set SealedSet `json:"set"`
	// For is how long the holder begins samples. Routes that have had no trial get a moment more.
	For time.Duration `json:"for"`
	// Extra lengthens that moment, and the time in which the last trial must end.
	Extra time.Duration `json:"extra,omitempty"`
	// Ranges are some of the holder's. A few of their cells are sampled even if no event comes.
	Ranges []keyspace.Range `json:"ranges,omitempty"`
}

// Comparison answers a ComparisonOrder.
type Comparison struct {
	Set       SealedSet `json:"set"`
	Comparing bool      `json:"comparing,omitempty"`
	// Began says that the old release's process has answered.
	Began bool `json:"began,omitempty"`
	// Broken says that the holder has stopped early, because a process failed to answer.
	Broken   bool             `json:"broken,omitempty"`
	Findings compare.Findings `json:"findings,omitempty"`
	// Tried is true for each route of which the holder has ended a trial, and false for each that it still owes one.
	Tried map[string]bool `json:"tried,omitempty"`
	// Confirming is the route of a sample that looked different, and whose repeats have not ended.
	Confirming string `json:"confirming,omitempty"`
}
