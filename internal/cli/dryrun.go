package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// dryRun has a program rehearsed, and reports the result. The rehearsal goes on only while it is asked about.
func dryRun(ctx context.Context, s session, change admin.Change[admin.Program], timeout time.Duration) error {
	result, err := awaitDryRun(ctx, s, "dry run", timeout, admin.DryRun, change)
	switch {
	case err != nil:
		return err
	case result.Verdict != "":
		err = admin.EndingVerdict.Because(fmt.Errorf("a release of this program would be judged bad: %s", result.Verdict))
	case result.Differs && result.Comparison != nil && !result.Comparison.Differs():
		err = admin.EndingDiffers.Because(errors.New("the comparison did not finish, so a release of this program would wait: try again, or deploy it with --accept ROUTE"))
	case result.Differs:
		err = admin.EndingDiffers.Because(fmt.Errorf("a release of this program would wait for its differences to be accepted: if they are meant, deploy it with --accept-report %s", result.Report))
	}
	return cmp.Or(show(s, rehearsed{result, waited{admin.EndingOf(err)}}, func(w io.Writer) { printDryRun(w, change.Fleet, result) }), err)
}

// rehearsed is the result of `deploy --dry-run`.
type rehearsed struct {
	fleet.DryRun
	waited
}

// awaitDryRun repeats a call until its work is done. If that is given up, it prints the last that it has heard as JSON, where that is wanted.
func awaitDryRun[T any](ctx context.Context, s session, what string, timeout time.Duration, e admin.Endpoint[admin.Change[T], fleet.DryRun], change admin.Change[T]) (last fleet.DryRun, err error) {
	if s.Patience = waitPatience; timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	progress := newProgress(s.cmd.ErrOrStderr())
	for err == nil {
		var latest fleet.DryRun
		if latest, err = e.Call(ctx, s.Client, change); err != nil {
			break
		}
		if last = latest; last.Done {
			break
		}
		progress.screen.set(func() string { return what + ": " + printable(latest.Reason) })
		err = clock.Sleep(ctx, clock.System(), pollPause)
	}
	progress.close()
	if err == nil || ctx.Err() == nil {
		return last, err
	}
	err = fmt.Errorf("the %s was given up: %s", what, last.Reason)
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		err = admin.EndingTimeout.Because(err)
	}
	return last, failWith(s, rehearsed{last, waited{admin.EndingOf(err)}}, err)
}

// printRehearsal leaves other answers to the comparison, if there is one.
func printRehearsal(w io.Writer, r fleet.Rehearsal, compared *fleet.Comparison) {
	rows := append([]fleet.RouteTrials{{Route: "cells migrated and checked", Trials: r.Cells}}, r.Routes...)
	printTable(w, "REHEARSED\tTRIED\tFAILED\tEXCUSED", rows, func(r fleet.RouteTrials) []any {
		return []any{r.Route, r.Tried, r.Failed, r.Excused}
	})
	if r.Cells.Alike > 0 {
		fmt.Fprintf(w, "The migrations touch no row, so %d of the cells passed because another with the same schema did.\n", r.Cells.Alike)
	}
	if r.Cells.Unchecked > 0 {
		fmt.Fprintf(w, "App.Check samples the cells that are not whole on a disk, so it has not seen %d of the cells.\n", r.Cells.Unchecked)
	}
	if warning := changedAnswers(&r); warning != "" && (compared == nil || compared.Samples == 0) {
		fmt.Fprintln(w, warning)
	}
}

// changedAnswers warns of what no verdict covers, or is empty.
func changedAnswers(r *fleet.Rehearsal) string {
	if r == nil || len(r.Changed()) == 0 {
		return ""
	}
	return "Most rehearsed answers differ from the old release's on " + printable(strings.Join(r.Changed(), ", ")) + ". Check that this is meant."
}

func printDryRun(w io.Writer, name string, d fleet.DryRun) {
	printRehearsal(w, d.Rehearsal, d.Comparison)
	printComparison(w, d.Comparison)
	printReportID(w, d)
	if d.Verdict == "" {
		fmt.Fprintf(w, "%s: nothing failed%s, and nothing was released\n", name, textIf(len(d.Routes) == 0, ", though no request came to be rehearsed"))
	}
}

func printReportID(w io.Writer, d fleet.DryRun) {
	if d.Report != "" {
		fmt.Fprintf(w, "Report: %s\n", d.Report)
	}
	if note := reportsLimit(d); note != "" {
		fmt.Fprintln(w, note)
	}
}

// reportsLimit is empty unless a release would still wait with the report.
func reportsLimit(d fleet.DryRun) string {
	return textIf(d.Differs && (d.Comparison.WaitsUnfinished() || d.Comparison.Unseen() > 0), "The report accepts nothing that is unfinished or not shown.")
}
