// Package judge decides whether a new release is worse than the old one. It does no I/O.
package judge

import (
	"cmp"
	"fmt"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"

	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Counts sums up some requests.
type Counts struct {
	Requests, Errors uint64
	Latency          [control.LatencyBuckets]uint64
}

// Between returns what a node counted from one report to a later one.
func Between(before, after control.Traffic) Counts {
	rise := func(from, to uint64) uint64 { return to - min(from, to) }
	c := Counts{Requests: rise(before.Requests, after.Requests), Errors: rise(before.Errors, after.Errors)}
	for i := range c.Latency {
		c.Latency[i] = rise(before.Latency[i], after.Latency[i])
	}
	return c
}

// Add counts more requests.
func (c *Counts) Add(more Counts) {
	c.Requests += more.Requests
	c.Errors += more.Errors
	for i, n := range more.Latency {
		c.Latency[i] += n
	}
}

// Quantile is an upper bound on the time that a share q of the requests took, or zero if there were none.
func (c Counts) Quantile(q float64) time.Duration { return evidence.Histogram(c.Latency).Quantile(q) }

// Tally sums up what one leader has seen of one release.
type Tally struct {
	// All has every request, and Recent those since the present rollout began.
	All, Recent Counts
}

// Case is the evidence on a new release.
type Case struct {
	// Trial compares it with the last release that reached every cell. It is nil until a node has been asked for evidence.
	Trial               *Trial
	New                 Tally
	Charges, OldCharges blame.Release
	// EarlierCrashes counts those that earlier leaders have put up with.
	EarlierCrashes int
	// Ready says that some node of the new release has reported.
	Ready bool
	// Unready names a node that has had its time to become ready, if there is one.
	Unready string
	// HostsInDoubt says that the hosts on which its starts have failed may be at fault.
	HostsInDoubt bool
	// FailedCheck describes one of rollout.checks that keeps failing, if one does.
	FailedCheck string
	// MeantRefusals has the routes, as a comparison names them, on which the release has been allowed to refuse what the old one served.
	MeantRefusals []string
	// StoreAway says that the store has been out of reach within evidence.HungAfter, which excuses handlers that hang.
	StoreAway bool
	// Rollback says that the program has served before, so that its speed is not on trial.
	Rollback bool
}

// Outcome grades a release, from best to worst.
type Outcome int

// The outcomes.
const (
	Good Outcome = iota
	// Unproven has done nothing wrong, in too few requests to tell.
	Unproven
	// Doubtful looks worse than the old release, which may still be chance.
	Doubtful
	// Failing has failed, or been slow at, every one of the few requests that it has had.
	Failing
	Bad
)

// Finding is an outcome with its reason.
type Finding struct {
	Outcome Outcome
	Reason  string
	// Patience is how long a canary that is Doubtful or Failing is worth holding, for more evidence to settle the matter.
	Patience time.Duration
	// Urgent says that a verdict may be seconds away, so that no cell should move, at a stop or not. It ends by itself.
	Urgent bool
}

// Verdict is the reason if the release is Bad, and else empty.
func (f Finding) Verdict() string {
	if f.Outcome != Bad {
		return ""
	}
	return f.Reason
}

// or returns the graver of two findings, or else the first. Either's claims on time stand.
func (f Finding) or(other Finding) Finding {
	patience, urgent := max(f.Patience, other.Patience), f.Urgent || other.Urgent
	if other.Outcome > f.Outcome || other.Outcome == f.Outcome && other.Patience > f.Patience {
		f = other
	}
	f.Patience, f.Urgent = patience, urgent
	return f
}

// Judge returns the worst finding that the evidence supports.
func Judge(c Case, limits fleet.Thresholds) Finding {
	var worst Finding
	if n := c.New.All.Requests; n < uint64(limits.MinRequests) {
		worst = Finding{Outcome: Unproven, Reason: fmt.Sprintf("%d of the %d requests needed to judge it", n, limits.MinRequests)}
	}
	worst = worst.or(c.readiness(limits)).or(c.crashes(limits))
	if c.FailedCheck != "" {
		worst = worst.or(Finding{Outcome: Bad, Reason: "checks: " + c.FailedCheck})
	}
	if c.Trial != nil {
		overload := c.overload()
		worst = worst.or(c.migrations()).or(c.invariants()).or(c.series(limits).explainedBy(overload)).or(c.memory()).or(overload).or(c.warming())
	}
	return worst
}

func (c Case) readiness(limits fleet.Thresholds) Finding {
	switch {
	case c.Ready, c.HostsInDoubt:
	case c.Charges.StartFailures.Count >= timing.Misstarts:
		return Finding{Outcome: Bad, Reason: fmt.Sprintf("never ready: %d nodes ended while starting; %s", c.Charges.StartFailures.Count, c.Charges.StartFailures.What)}
	case c.Unready != "":
		return Finding{Outcome: Bad, Reason: fmt.Sprintf("never ready: %s did not report within %s", c.Unready, limits.ReadyTimeout)}
	}
	return Finding{}
}

// StandingCrashes counts the crashes that are held against the new release.
func (c Case) StandingCrashes() int {
	// A cell that crashes the old release as well goes on crashing once it has moved.
	return c.EarlierCrashes + max(c.Charges.Crashes-2*c.OldCharges.Crashing.Count, 0)
}

func (c Case) crashes(limits fleet.Thresholds) Finding {
	if c.StandingCrashes() > limits.Crashes {
		what := cmp.Or(c.Charges.Crashing.What, "an earlier leader saw them")
		return Finding{Outcome: Bad, Reason: fmt.Sprintf("crashes: %d so far; %s", c.EarlierCrashes+c.Charges.Crashes, what)}
	}
	return Finding{}
}
