// Package dryrun plans the rehearsals that lead to no step: `deploy --dry-run`, `preview compare`, and the trial before a rollback.
//
// The program is in no record. Its nodes are started as successors are, and copy files as they do, but their steps are never claimed.
package dryrun

import (
	"cmp"
	"maps"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/plan/comparison"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/plan/rehearse"
	"sluice.dev/sluice/internal/controller/plan/rollout"
	"sluice.dev/sluice/internal/controller/plan/steps"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

type node = diagnose.Node

// State is how far a dry run has come. It is kept from one plan to the next.
type State struct {
	ID     observe.DryRunID
	Result fleet.DryRun
	// Comparison is empty except while the dry run has the holders.
	Comparison comparison.Memo
	// finished has the last report of each holder that has rehearsed all that it held then.
	finished map[string]*control.Report
	// cold has the holders whose requests have failed as a warm-up would explain.
	cold map[string]warmUp
	// refused has the routes on which the program has refused what the old release served.
	refused []fleet.Refused
	// sampler is the node of a preview whose samples are being compared.
	sampler string
	ended   bool
}

// Input is what a dry run depends on.
type Input struct {
	steps.Maker
	// RolloutBusy says that a rollout needs the holders, which rehearse one release at a time. It goes first.
	RolloutBusy bool
	// Orders are the rollout's.
	Orders rehearse.Orders
}

// Output is what a dry run needs now.
type Output struct {
	State State
	// Steps are only for their targets to copy files.
	Steps []steps.Step
	// Orders are all that are to stand, including any of the rollout's.
	Orders rehearse.Orders
	// Ask names the holders whose reports the comparison needs.
	Ask []string
}

// Plan plans the dry run that a client wants, if one does. Last is the State of the Output before.
func Plan(in Input, last State) Output {
	f, out := in.Fleet, Output{State: last, Orders: in.Orders}
	d, number := &out.State, f.DryRun.Release.Number
	if d.ID != f.DryRun.ID {
		*d = State{ID: f.DryRun.ID, finished: map[string]*control.Report{}, cold: map[string]warmUp{}}
	}
	compared := d.Comparison
	d.Comparison = comparison.Memo{}
	switch {
	case !f.DryRunning():
	case f.DryRun.Trial != nil:
		d.Result, out.Orders = rollbackTrial(in)
	case d.ended && f.Nodes.Any(func(n *node) bool { return n.Release == number && n.HasProcess() }):
		d.Result.Done, d.Result.Reason = false, "waiting for its nodes to exit"
	case d.ended:
		d.Result.Done, d.Result.Reason = true, ""
	case in.RolloutBusy:
		d.Result.Reason = "waiting for the rollout to end, or to be halted"
	case f.Confined:
		out.Ask = d.comparePreview(f, compared)
	default:
		out.Steps, out.Orders = d.rehearse(in.Maker)
		out.Ask = d.compare(f, compared)
	}
	return out
}

// rehearse has each holder rehearse the program on a node of its own, as many at a time as the surge allows.
func (d *State) rehearse(m steps.Maker) (all []steps.Step, orders rehearse.Orders) {
	f, number := m.Fleet, m.Fleet.DryRun.Release.Number
	var needs []place.Need
	for _, n := range f.Holders {
		if !d.covers(n) && !n.Gone() {
			needs = append(needs, place.Need{Release: number, Source: n, Prefer: n.Host, Why: "for a dry run on the cells of " + n.Name})
		}
	}
	orders, d.finished, d.cold = rehearse.Orders{}, maps.Clone(d.finished), maps.Clone(d.cold)
	var first wait.Reason
	for _, o := range m.Pool.Fill(needs) {
		s := m.Succession(fleet.ForRollout, o)
		order, remains := m.Rehearser.StandingOrder(o.Source, number), s.Unready
		if s.Successor != nil {
			order, remains = m.Rehearser.DryOrder(rehearse.Pair{Holder: s.Source, Successor: s.Successor})
			if pause, why := d.awaitWarmUp(m, s.Source, order); pause != nil {
				order, remains = pause, why
			}
		}
		all, first = append(all, s), cmp.Or(first, remains)
		if order != nil {
			orders[o.Source.Name] = order
		}
		if remains == nil {
			d.finished[o.Source.Name] = o.Source.Report
		}
	}
	d.Result = d.judge(m)
	covered := len(f.Holders) > 0 && f.Whole() && f.Holders.Count(d.covers) == len(f.Holders)
	d.ended = covered || d.Result.Verdict != ""
	d.Result.Reason = cmp.Or(wait.Text(first), "waiting for every range to be served")
	return all, orders
}

// compare has the program compared with the release that serves, unless it has a verdict. The dry run lasts until that has ended too.
func (d *State) compare(f *diagnose.Fleet, last comparison.Memo) (ask []string) {
	if d.Result.Verdict != "" {
		return nil
	}
	compared := comparison.Of(f, f.DryRun.Release.Number, last)
	d.Comparison, d.Result.Comparison = compared.Memo, compared.Result.WithRefusals(d.refused, f.Record.Accepts(f.DryRun.Release))
	d.Result.Differs = d.Result.Comparison.Holds(f.DryRun.Release, f.Record.Spec.Rollout)
	if d.ended && compared.Waiting != nil {
		d.ended, d.Result.Reason = false, compared.Waiting.String()
	}
	return compared.Ask
}

func (d *State) covers(n *node) bool {
	report := d.finished[n.Name]
	return report != nil && report.Storage.RangesVersion == n.Report.Storage.RangesVersion
}

// judge judges the program as a rollout would before its first step, and adds up what the holders have found.
func (d *State) judge(m steps.Maker) (result fleet.DryRun) {
	f, number := m.Fleet, m.Fleet.DryRun.Release.Number
	var all []*control.Rehearsal
	for _, n := range f.Holders {
		if d.covers(n) {
			all = append(all, d.finished[n.Name].Rehearsal)
		} else if found := m.Rehearser.Findings(n, number); found != nil && (d.cold[n.Name].over || rehearse.ColdFor(found) == 0) {
			all = append(all, found)
		}
	}
	if n := rollout.Spokesman(f, number); n != nil && !f.DryRun.Release.Forced {
		if objection, _ := rollout.Objection(f, f.Record.Progress.Migrations, f.DryRun.Release, n.Report.Migrations.List); objection != "" {
			result.Verdict = "migrations: " + objection
		}
	}
	result.Rehearsal = rehearse.Total(all)
	all, d.refused = m.Rehearser.SetRefusalsAside(number, all)
	result.Verdict = cmp.Or(result.Verdict, m.Rehearser.DryVerdict(number, all), startVerdict(m, number))
	return result
}

// startVerdict judges a release by whether its nodes start and stay up.
func startVerdict(m steps.Maker, release int) string {
	finding := judge.Judge(rollout.StartsOf(m.Fleet, release), m.Fleet.Record.Spec.Rollout.Thresholds)
	return m.Rehearser.ExplainCrash(finding, release).Verdict()
}
