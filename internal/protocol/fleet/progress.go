package fleet

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/migration"
)

// Progress is the half of a fleet's record that only the controller writes. It
// has what a new leader cannot learn again by asking hosts and nodes.
type Progress struct {
	// Epoch is that of the last leader to work on the fleet. A new leader writes it
	// first of all, so that no swap that an older one had prepared can land.
	Epoch uint64 `json:"leaderTerm,omitempty"`
	// EpochOf4 is where versions up to 0.4.0 keep it, EpochOf5 where 0.5.0 does, and EpochOf6 where 0.6.0 does. All are zero except in the store.
	EpochOf4 oldEpoch `json:"epoch"`
	EpochOf5 oldEpoch `json:"leaderEpoch"`
	EpochOf6 oldEpoch `json:"lastLeader"`
	// Loss dates the last of the fleet's Losses.
	Loss DatedLoss `json:"loss,omitzero"`
	// Provisioned is set before any node starts. From then on a missing lease is lost data.
	Provisioned bool `json:"provisioned,omitempty"`
	// Size is the number of nodes that the fleet is meant to have.
	Size       int    `json:"size,omitempty"`
	SizeReason string `json:"sizeReason,omitempty"`
	// States has, in order, that of each release in the history. One that nothing has happened to may have none.
	States []State `json:"states,omitempty"`
	// Rollout may describe an earlier release than the newest, until the controller catches up.
	Rollout Rollout `json:"rollout,omitzero"`
	// Baseline is what releases on trial are compared with. It is kept from the last step of the first one's rollout until EndTrial.
	Baseline *Baseline `json:"baseline,omitempty"`
	// Hearings has one for each release that is being judged, if there is anything to keep.
	Hearings []Hearing `json:"hearings,omitempty"`
	// Served is the last completed release that is known to have served a request. A comparison that finds no sample of one has lost them.
	Served int `json:"served,omitempty"`
	// RanPrevious says that a program of protocol 4 has had cells although the fleet has FixedTimes, from before any cell is given to it.
	RanPrevious bool `json:"ranPrevious,omitempty"`
	// Migrations has a release's from before any cell is given to it.
	Migrations migration.Ledger `json:"migrations,omitempty"`
	// MigrationCounts says how many each release that has reached every cell has.
	MigrationCounts map[int]int `json:"migrationCounts,omitempty"`
	// Parted has a range from each piece of the node from which a canary was taken. Their holders count as one node.
	Parted []keyspace.Range `json:"parted,omitempty"`
	// Kept says, in order, which releases have the cells of held groups, and which earlier ones than the last completed have others.
	Kept []Kept `json:"kept,omitempty"`
	// Claim is the one disruptive step that may be under way.
	Claim *Claim `json:"claim,omitempty"`
	// Next names nodes that the following steps of the rollout may empty before their own claims are saved.
	Next []string `json:"next,omitempty"`
	// Traces has those of the latest rollouts, each as of its last save.
	Traces []Trace `json:"traces,omitempty"`
	// Asleep marks a preview whose leases are unheld and that needs no process.
	Asleep bool `json:"asleep,omitempty"`
	// WakeAt is a sleeping preview's earliest timer, or expiry of history, in Unix milliseconds, or zero.
	WakeAt int64 `json:"wakeAt,omitempty"`
}

// Rollout is how far one release has come.
type Rollout struct {
	Release int       `json:"release"`
	Began   time.Time `json:"began,omitzero"`
	// Ended is set once every cell is on the release and the old nodes are gone.
	Ended time.Time `json:"ended,omitzero"`
	// Steps counts the steps claimed so far.
	Steps int `json:"steps,omitempty"`
	// Passed counts the stops that are behind it: the canary, then each stage.
	Passed int `json:"passed,omitempty"`
	// Watched is how long it has stood at its stop, as of the last save. Doubts has the checks that have failed lately.
	Watched Watched      `json:"watched,omitzero"`
	Doubts  []CheckDoubt `json:"checkDoubts,omitempty"`
	Held    Held         `json:"held,omitzero"`
	// GroupsPassed has the groups whose stages are behind it, and GroupSteps counts the steps up to the last of those.
	GroupsPassed []string `json:"groupsPassed,omitempty"`
	GroupSteps   int      `json:"groupSteps,omitempty"`
	// Sampled says that requests have been rehearsed.
	Sampled bool `json:"sampled,omitempty"`
	// Comparison is set once the release has been compared with the one that it replaces.
	Comparison *Comparison `json:"comparison,omitempty"`
	// Suspects has the routes that have differed so far, or did in a release that was held. The comparison is unfinished until it has tried them.
	Suspects []string `json:"suspects,omitempty"`
	// Tried has what an unfinished comparison has found to be the same.
	Tried []Tried `json:"tried,omitempty"`
	// Unproven says what evidence it lacked when it reached every cell, until that has come.
	Unproven string `json:"unproven,omitempty"`
	// Refused says that a verdict has been on the list of migrations. It outlasts a pardon, which overrules that too.
	Refused bool `json:"refused,omitempty"`
	// Crashes counts those of the release that have been put up with.
	Crashes int `json:"crashes,omitempty"`
	// Pardons counts the verdicts that an operator has overruled.
	Pardons int `json:"pardons,omitempty"`
	// Reruns counts the times that the rehearsal has begun again, because its nodes were killed or no gateway brought requests.
	Reruns int `json:"reruns,omitempty"`
	// Cold has the routes whose failures in the rehearsal were put down to a warm-up, and that it has not tried since.
	Cold []string `json:"cold,omitempty"`
}

// Watched is the part of a stop's watch that a new leader need not repeat.
type Watched struct {
	// Stop and Pardons tell one watch of a rollout from the others.
	Stop    string        `json:"stop"`
	Pardons int           `json:"pardons,omitempty"`
	For     time.Duration `json:"for"`
}

// Tried is the part of a comparison with one older release that a new leader need not run again.
type Tried struct {
	With int `json:"with"`
	// Stored and Shapes are as in a holder's report.
	Stored map[string]bool `json:"stored,omitempty"`
	Shapes []uint32        `json:"shapes,omitempty"`
	// Routes counts the samples of each.
	Routes compare.Findings `json:"routes"`
}

// Round tells the rehearsal's present findings from those that no longer count.
func (r Rollout) Round() int { return r.Pardons + r.Reruns }

// Purpose says why cells are moved.
type Purpose string

// The purposes of a step.
const (
	ForRollout Purpose = "rollout"
	ForDrain   Purpose = "drain"
	ForGrowth  Purpose = "scale-out"
	ForShrink  Purpose = "scale-in"
	ForBalance Purpose = "rebalance"
	ForSleep   Purpose = "sleep"
)

// Claim is a step that passed the gate. It ends when its transfers are done or
// can no longer be, and never by a timeout.
type Claim struct {
	Purpose   Purpose    `json:"purpose"`
	Transfers []Transfer `json:"transfers"`
	// Why is for people.
	Why string `json:"why,omitempty"`
	// Uptime, in a step to sleep, is that of the node's report from which Progress.WakeAt was taken.
	Uptime time.Duration `json:"uptime,omitempty"`
}

// Transfer moves ranges between two nodes.
type Transfer struct {
	From string `json:"from"`
	// To is empty if the ranges are to be left unheld.
	To string `json:"to,omitempty"`
	// Ranges is empty for all that From holds.
	Ranges []keyspace.Range `json:"ranges,omitempty"`
}

// Transfers returns those of the claim, if there is one.
func (p Progress) Transfers() []Transfer {
	if p.Claim == nil {
		return nil
	}
	return p.Claim.Transfers
}

// MayBeGiving reports whether a step may be taking ranges from a node.
func (p Progress) MayBeGiving(node string) bool {
	return slices.Contains(p.Next, node) || slices.ContainsFunc(p.Transfers(), func(t Transfer) bool { return t.From == node })
}
