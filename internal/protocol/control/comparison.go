package control

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/samples"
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
	// Release is the new one's number.
	Release int `json:"release,omitempty"`
	// For is how long the holder begins samples. Routes that have had no trial get a moment more.
	For time.Duration `json:"for"`
	// Enough, if set, lets the holder end sooner: once the set has run trials for so long, and has tried every route and shape.
	Enough time.Duration `json:"enough,omitempty"`
	// Floor is how many trials each route is to have in the set, if it has the samples. The holder may take For once more for that, or a part of Extra.
	Floor int `json:"floor,omitempty"`
	// Extra lengthens that moment, and the time in which the last trial must end.
	Extra time.Duration `json:"extra,omitempty"`
	// WarmUp is how long the processes keep the network, since they have stayed cold without it.
	WarmUp time.Duration `json:"warmUp,omitempty"`
	// Settled has the routes that earlier orders for the same comparison have dealt with. The others go first.
	Settled []string `json:"settled,omitempty"`
	// Earlier has the counts that those orders have left in doubt. The holder first repeats its samples that raised them.
	Earlier compare.Findings `json:"earlier,omitempty"`
	// Shapes has those that they have tried, as in Comparison. It may grow while the order stands, by those of other holders.
	Shapes []uint32 `json:"shapes,omitempty"`
	// Stored has the stored samples that the holder is to run besides its own: one of each group for certain, and the others as time allows.
	Stored []samples.Stored `json:"stored,omitempty"`
	// Ranges are some of the holder's. A node of 0.4.0 samples a few of their cells, and a later one chooses among all of its own.
	Ranges []keyspace.Range `json:"ranges,omitempty"`
}

// Comparison answers a ComparisonOrder.
type Comparison struct {
	Set       SealedSet `json:"set"`
	Comparing bool      `json:"comparing,omitempty"`
	// Began says that the old release's process has answered.
	Began bool `json:"began,omitempty"`
	// WarmUp is the holder's own, as in its evidence. Processes that fail get their time for that, before the holder's begins.
	WarmUp time.Duration `json:"warmUp,omitempty"`
	// Broken says that the holder has stopped early, because a process failed to answer.
	Broken   bool             `json:"broken,omitempty"`
	Findings compare.Findings `json:"findings,omitempty"`
	// Owed has the routes of which the holder has a sample and has ended no trial. It is nil if that is unknown, as with a node of 0.4.0.
	Owed []string `json:"owed,omitzero"`
	// OwedServed is Owed for the samples of events that had not been refused.
	OwedServed []string `json:"owedServed,omitempty"`
	// Shapes has a number for each shape of sample that the holder has tried: a route with a status, some parameters and rough sizes.
	Shapes []uint32 `json:"shapes,omitempty"`
	// Stored says, of each stored sample that has run, whether it has counted. If not, another try would show no more.
	Stored map[string]bool `json:"stored,omitempty"`
	// Hurried has the routes of which a shape was left when time ran out.
	Hurried []string `json:"hurried,omitempty"`
	// Missed has the route of each shape whose trial has shown nothing. Another sample's may have since.
	Missed map[uint32]string `json:"missed,omitempty"`
}

// Untried returns the routes of which the holder has a sample that has yet to be tried. It reports false if there may be others.
func (c *Comparison) Untried() (routes []string, known bool) {
	routes = slices.Clone(c.Owed)
	for name, route := range c.Findings {
		if route != nil && route.Skipped[compare.NoTime]+route.Skipped[compare.CellUnread]+route.Skipped[compare.FailsSealed] > 0 {
			routes = append(routes, name)
		}
	}
	return routes, c.Owed != nil || !c.Comparing && !c.Broken
}
