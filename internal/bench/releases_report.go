package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"sluice.dev/sluice/internal/bench/corpus"
	"sluice.dev/sluice/internal/bench/corpus/catalog"
)

// ReleasesReport is the outcome of a run of Releases.
type ReleasesReport struct {
	Workload Releases `json:"workload"`
	// Trials are those of the corpus step, and Rollback has that of the rollback step.
	Trials   []corpus.Outcome `json:"trials"`
	Rollback []corpus.Outcome `json:"rollback,omitempty"`
	// Harmless has the deploys of the harmless step.
	Harmless []corpus.Outcome `json:"harmless,omitempty"`
	// Results sums up each set, and then the rollback step.
	Results []Result `json:"results"`
}

func (r *ReleasesReport) sumUp() {
	slices.SortStableFunc(r.Trials, func(a, b corpus.Outcome) int {
		return cmp.Or(cmp.Compare(a.Release.Set, b.Release.Set), cmp.Compare(slices.Index(kinds, a.Release.Kind), slices.Index(kinds, b.Release.Kind)))
	})
	for rest := r.Trials; len(rest) > 0; {
		set := rest[0].Release.Set
		size := len(those(rest, func(o corpus.Outcome) bool { return o.Release.Set == set }))
		r.Results, rest = append(r.Results, sumUpSet(corpusStep+"/"+set, rest[:size])), rest[size:]
	}
	if len(r.Harmless) > 0 {
		r.Results = append(r.Results, sumUpSet(harmlessStep, r.Harmless))
	}
	for _, o := range r.Rollback {
		result := Result{Step: rollbackStep, Misses: o.Misses}
		result.headline("rollout_s", "rollout", o.Took.Seconds())
		result.headline("rollback_s", "rollback from the finished rollout", o.Rollback.Seconds())
		result.headline("failed", "failed", float64(o.Failed.Requests+o.Failed.Messages))
		if o.Ending != corpus.Passed {
			result.missf("the rollout did not pass: %s", o.Verdict)
		}
		r.Results = append(r.Results, result)
	}
}

var kinds = []catalog.Kind{catalog.Reads, catalog.Migration, catalog.Work, catalog.Other, catalog.Healthy, catalog.Intended}

func those(all []corpus.Outcome, keep func(corpus.Outcome) bool) []corpus.Outcome {
	return slices.DeleteFunc(slices.Clone(all), func(o corpus.Outcome) bool { return !keep(o) })
}

func sumUpSet(step string, trials []corpus.Outcome) Result {
	r := Result{Step: step}
	var bad, caught, met, healthy, alarms, failed, lockedOut int
	var reached float64
	var rollbacks []float64
	for _, o := range trials {
		for _, miss := range o.Misses {
			r.missf("%s: %s", o.Release.Name, miss)
		}
		switch o.Release.Kind {
		case catalog.Healthy, catalog.Intended:
			if healthy++; o.Ending != "" && !o.Met() {
				alarms++
			}
			continue
		case catalog.Reads:
			failed += o.Failed.Requests
		case catalog.Migration:
			lockedOut += o.LockedOut
		case catalog.Work:
			reached = max(reached, o.Moved)
		}
		if bad++; o.Caught() {
			caught++
		}
		if o.Met() {
			met++
		}
		if o.Ending == corpus.Stopped && o.Moved > 0 && o.Rollback > 0 {
			rollbacks = append(rollbacks, o.Rollback.Seconds())
		}
	}
	if bad > 0 {
		r.headline("bad", "bad releases", float64(bad))
		r.headline("caught", "refused, stopped or held", float64(caught))
		r.headline("met", "within the aim for their kind", float64(met))
		r.headline("reads_failed", "requests failed by those of kind reads", float64(failed))
		r.headline("locked_out", "cells locked out by those of kind migration", float64(lockedOut))
		r.headline("work_reached_pct", "most cells reached by one of kind work, %", 100*reached)
	}
	if slices.Sort(rollbacks); len(rollbacks) > 0 {
		r.headline("canary_rollback_s", "rollback of a stopped release, median", rollbacks[len(rollbacks)/2])
		r.headline("canary_rollback_max_s", "rollback of a stopped release, longest", rollbacks[len(rollbacks)-1])
	}
	if healthy > 0 {
		r.headline("healthy", "healthy releases", float64(healthy))
		r.headline("false_alarms", "of those, not passed", float64(alarms))
	}
	return r
}

// Print writes a row for each trial, the sums, a line for scripts for each of those, and the targets.
func (r ReleasesReport) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for i, o := range r.Trials {
		if i == 0 || o.Release.Set != r.Trials[i-1].Release.Set {
			fmt.Fprintf(table, "\nset %s\nRELEASE\tKIND\tENDING\tAFTER\tMOVED\tSEEN\tREQUESTS\tMESSAGES\tTIMERS\tTASKS\tLOCKED\tDAMAGED\tROLLBACK\tAIM\tVERDICT\n", o.Release.Set)
		}
		rollback, verdict := "-", strings.Join(strings.Fields(o.Verdict), " ")
		if o.Rollback > 0 {
			rollback = fmt.Sprintf("%.1fs", o.Rollback.Seconds())
		}
		if o.Unproven {
			verdict = cmp.Or(verdict, "unproven")
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%.1fs\t%.1f%%\t%.1f%%\t%d\t%d\t%d\t%d\t%d\t%d\t%s\t%s\t%.120s\n",
			o.Release.Name, o.Release.Kind, cmp.Or(o.Ending, "-"), o.Took.Seconds(), 100*o.Moved, 100*o.Seen,
			o.Failed.Requests, o.Failed.Messages, o.Failed.Timers, o.Failed.Tasks, o.LockedOut, o.Damaged,
			rollback, map[bool]string{true: "met", false: "MISSED"}[o.Met()], verdict)
	}
	table.Flush()
	for _, result := range r.Results {
		result.Print(w)
	}
	fmt.Fprintln(w)
	var all Report
	all.Workload.Name = "releases"
	for _, o := range slices.Concat(r.Trials, r.Rollback) {
		all.Verdict.Add(o.Promises)
	}
	for _, result := range r.Results {
		all.Results = []Result{result}
		fmt.Fprintln(w, all.Line())
	}
	printTargets(w, slices.Concat(r.Trials, r.Harmless))
}
