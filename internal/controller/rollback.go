package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file tries a rollback whose target lacks migrations, in two ways. The SQL that the target has run is compiled for the
// newer schema, which covers its writes without running its code. Then it answers a sample of requests on copies of cells.

// TryRollback begins once the leader has heard from the nodes and any other trial has ended.
func (c *Controller) TryRollback(ctx context.Context, name string, plan fleet.RollbackPlan) (fleet.RollbackTrial, error) {
	r, err := c.runner(name)
	if err != nil {
		return fleet.RollbackTrial{}, err
	}
	return r.tryRollback(ctx, plan)
}

func (r *runner) tryRollback(ctx context.Context, plan fleet.RollbackPlan) (trial fleet.RollbackTrial, _ error) {
	if r.policy.Confined {
		trial.Skipped = []string{"a preview is not tried"}
		return trial, nil
	}
	if err := r.await(ctx, func() bool { return r.known.Surveyed }); err != nil {
		return trial, err
	}
	select {
	case r.trying <- struct{}{}:
		defer func() { <-r.trying }()
	case <-ctx.Done():
		return trial, context.Cause(ctx)
	}
	// The nodes that can stand for the newer schema have at least so many migrations.
	var least int
	var stand *diagnose.Node
	r.note(func() {
		least = r.known.Record.MigrationsOf(plan.Release()) + 1
		stand = r.holderOfUnrunSchema(plan.Release())
	})
	if stand != nil {
		least = 0
		r.tryStatementsOnOwnNode(ctx, plan.Release(), stand.Name, &trial)
	} else {
		r.tryStatementsOnRunningNode(ctx, plan.Release(), least, &trial)
	}
	if trial.Failure == "" {
		r.tryRequests(ctx, plan.Release(), least, &trial)
	}
	if r.ctx.Err() != nil {
		return trial, fleet.ErrNotLeader
	}
	return trial, context.Cause(ctx)
}

// newestSchema returns the node with the most migrations among those that answer, are wanted and have at least
// so many, or nil. Of several it takes the busiest. The caller has the lock.
func (r *runner) newestSchema(least int, wanted func(*diagnose.Node) bool) *diagnose.Node {
	able := slices.DeleteFunc(slices.Clone(r.diagnosis.Nodes), func(n *diagnose.Node) bool {
		return !n.Answers || n.Gone() || n.Retiring != 0 || n.OnDryRun() || migrationsOf(n) < least || !wanted(n) ||
			!n.Serving() && !r.known.Record.Progress.Migrations.Covers(n.Report.Migrations.List) // No cell has its migrations.
	})
	if len(able) == 0 {
		return nil
	}
	return slices.MaxFunc(able, func(a, b *diagnose.Node) int {
		return cmp.Or(cmp.Compare(migrationsOf(a), migrationsOf(b)), cmp.Compare(a.Usage.Rate(), b.Usage.Rate()), cmp.Compare(a.Share, b.Share))
	})
}

func migrationsOf(n *diagnose.Node) int { return len(n.Report.Migrations.Scripts) }

// holderOfUnrunSchema returns a serving node, if cells may have migrations that no node's program has,
// as after an earlier rollback, and the target has not served on those. The caller has the lock.
func (r *runner) holderOfUnrunSchema(target fleet.Release) *diagnose.Node {
	f := r.known.Record
	// If the newest release has brought them, its nodes are down, and that must not keep the fleet on it.
	if bringer, _ := f.LastToMigrate(); bringer.Number == f.Newest().Number || f.HasServedOnNewestSchema(target) || r.newestSchema(len(f.Progress.Migrations), func(*diagnose.Node) bool { return true }) != nil {
		return nil
	}
	return r.newestSchema(0, (*diagnose.Node).Serving)
}

// tryStatementsOnOwnNode starts a node of the release that brought the last migration, which runs none of the app's handlers.
func (r *runner) tryStatementsOnOwnNode(ctx context.Context, release fleet.Release, holder string, trial *fleet.RollbackTrial) {
	id := observe.DryRunID(r.term.version())
	var bringer fleet.Release
	var kept bool
	r.learn(func() {
		if bringer, kept = r.known.Record.LastToMigrate(); kept {
			bringer.Forced = true
			r.known.TryRollback(id, bringer, observe.RollbackTrial{Holder: holder, OnlyStarts: true})
		}
	})
	if !kept {
		r.cutShort(trial, holder, "its SQL was not checked: the release that brought those migrations is no longer kept")
		return
	}
	defer r.endDryRun(id)
	var fitter *diagnose.Node
	result := r.awaitDryRun(ctx, id, holder, func() bool {
		for _, n := range r.diagnosis.Nodes {
			if its, _ := observe.DryRunOf(n.Release); its == id && n.Answers && !n.Gone() && migrationsOf(n) >= len(r.known.Record.Progress.Migrations) {
				fitter = n
			}
		}
		return fitter != nil
	})
	if fitter == nil {
		why := fmt.Sprintf("its SQL was not checked: no node of release %d has started: %s", bringer.Number, cmp.Or(result.Verdict, result.Reason))
		var repairs bool
		r.note(func() { repairs = hasCellsOnBadRelease(r.diagnosis, bringer.Number) })
		if result.Verdict != "" && repairs { // No repeat would start it either, and a repair must not be locked out.
			trial.Skipped = append(trial.Skipped, why)
		} else {
			r.cutShort(trial, holder, why)
		}
		return
	}
	r.tryStatements(ctx, release, holder, func() *diagnose.Node { return fitter }, trial)
}

// hasCellsOnBadRelease reports whether some cells are with a release that is judged bad or cannot run, as one has just been seen not to start.
func hasCellsOnBadRelease(d *diagnose.Fleet, unstartable int) bool {
	return d.Holders.Any(func(n *diagnose.Node) bool {
		return n.Release == unstartable || d.Record.Progress.Verdict(n.Release) != "" || d.CannotRun(n.Release)
	})
}

func (r *runner) tryStatementsOnRunningNode(ctx context.Context, release fleet.Release, least int, trial *fleet.RollbackTrial) {
	r.tryStatements(ctx, release, "", func() *diagnose.Node { return r.newestSchema(least, func(*diagnose.Node) bool { return true }) }, trial)
}

// tryStatements adds to a trial whether the release's SQL fits the schema of the node that pick returns, with the lock.
// Only the loss of holder excuses it, or of that node if holder is empty.
func (r *runner) tryStatements(ctx context.Context, release fleet.Release, holder string, pick func() *diagnose.Node, trial *fleet.RollbackTrial) {
	// Without the saved statements the node assumes that the release uses more, so an error can only make the trial stricter.
	reading, cancel := r.term.timeout(ctx, timing.Lag)
	_, statements, _ := r.allStatements(reading)
	cancel()
	order := control.FitOrder{Statements: statements[release.CodeID()]}
	var fitter control.Fitter
	var asked string
	r.note(func() {
		order.Migrations = r.known.Record.MigrationsOf(release)
		if n := pick(); n != nil {
			fitter, _ = r.link(n.Node).Node.(control.Fitter)
			asked = n.Name
		}
	})
	if fitter == nil {
		trial.Skipped = append(trial.Skipped, "its SQL was not checked: no node that runs has those migrations")
		return
	}
	ctx, cancel = r.term.timeout(ctx, timing.RollbackTrial)
	defer cancel()
	fit, err := fitter.Fit(ctx, order)
	for err != nil && r.term.sleep(ctx, timing.Settle, nil) && r.answers(asked) {
		fit, err = fitter.Fit(ctx, order)
	}
	if err != nil {
		r.cutShort(trial, cmp.Or(holder, asked), fmt.Sprintf("its SQL was not checked: %.300v", err))
		return
	}
	trial.Statements = fit.Tried
	switch {
	case len(fit.Misfits) > 0:
		r.note(func() { trial.Failure = describeMisfits(fit.Misfits, r.known.Mask) })
	case len(fit.Gone) > 0:
		gone := evidence.Printable(strings.Join(fit.Gone, ", "), control.MaxCauseBytes)
		trial.Skipped = append(trial.Skipped, "SQL that it never ran was not checked, and would fail if it uses what is gone: "+gone)
	}
}

// answers reports whether a node runs, and answers the leader.
func (r *runner) answers(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.diagnosis.Running(name)
	return n != nil && n.Answers
}

// cutShort notes a part of a trial that has no result. That holds the rollback, unless the node of the release that it leaves has failed meanwhile.
func (r *runner) cutShort(trial *fleet.RollbackTrial, node, why string) {
	// Safeguard: an unfinished trial holds a rollback.
	if r.answers(node) {
		trial.Failure, trial.Unfinished = why, true
	} else {
		trial.Skipped = append(trial.Skipped, why)
	}
}

func describeMisfits(misfits []control.Misfit, mask func(string) string) string {
	first, how := misfits[0], "it runs"
	if first.Assumed {
		how = "too little is known of its use of that table, and it may run"
	}
	shown := func(text string) string { return evidence.Printable(mask(text), control.MaxCauseBytes) }
	text := fmt.Sprintf("%s; %s `%s`", shown(first.Cause), how, shown(first.Statement))
	if len(misfits) > 1 {
		text += fmt.Sprintf(", and %d more that fail", len(misfits)-1)
	}
	return text
}

// tryRequests adds to a trial how the release answers the requests of one node. It is a dry run, which the planner carries out.
func (r *runner) tryRequests(ctx context.Context, release fleet.Release, least int, trial *fleet.RollbackTrial) {
	id := observe.DryRunID(r.term.version())
	release.Forced = true
	var holder *diagnose.Node
	r.learn(func() {
		holder = r.newestSchema(least, (*diagnose.Node).Serving)
		if holder != nil {
			r.known.TryRollback(id, release, observe.RollbackTrial{Holder: holder.Name})
		}
	})
	if holder == nil {
		trial.Skipped = append(trial.Skipped, "no request was tried: no node serves cells with those migrations")
		return
	}
	result := r.awaitDryRun(ctx, id, holder.Name, func() bool { return false })
	r.endDryRun(id)
	trial.Failure = result.Verdict
	for _, route := range result.Routes {
		trial.Requests += route.Tried
	}
	if !result.Done {
		r.cutShort(trial, holder.Name, "its requests were not tried in time: "+result.Reason)
	}
}

// awaitDryRun returns a trial's result so far once it is done, its holder is lost, its time is up, or enough says so, with the lock.
func (r *runner) awaitDryRun(ctx context.Context, id observe.DryRunID, holder string, enough func() bool) (result fleet.DryRun) {
	ctx, cancel := r.term.timeout(ctx, r.term.record(r.name).Value.Spec.Rollout.Thresholds.ReadyTimeout+timing.RollbackTrial)
	defer cancel()
	for over := false; !result.Done && !over && r.ctx.Err() == nil && r.term.sleep(ctx, timing.PollHurried, nil); {
		r.note(func() {
			over = r.diagnosis.Running(holder) == nil || enough()
			if last := r.decision.Memo.DryRun; last.ID == id {
				result = last.Result
			}
		})
	}
	return result
}

func (r *runner) endDryRun(id observe.DryRunID) {
	r.learn(func() { r.known.DryRun.Told = r.known.DryRun.Told || r.known.DryRun.ID == id })
}

// rollBack undoes a bad release whose deploy asked for that, by the same rules as for an operator. If they refuse, the verdict says so.
func (r *runner) rollBack(ctx context.Context, a action.Action) error {
	judged := r.term.record(r.name).Value
	tried, refusal := judged.PlanRollback(fleet.RollbackWish{})
	refusal = cmp.Or(refusal, tried.Objection(r.name))
	if tried.Unchanged {
		refusal = fmt.Errorf("release %d has the same program and settings", tried.Target)
	}
	var skipped []string
	if refusal == nil && tried.MissingMigrations > 0 {
		trial, err := r.tryRollback(ctx, tried)
		if err != nil {
			return err
		}
		refusal, skipped = trial.Refusal(r.name, tried), trial.Skipped
	}
	for _, part := range skipped {
		r.events.add(fleet.Event{Kind: "rollback", Release: a.Release, Message: fmt.Sprintf("in the trial of release %d, %s", tried.Target, part)})
	}
	return r.amend(ctx, func(f fleet.Fleet) (fleet.Fleet, error) {
		switch _, owed := f.OwedRollback(); {
		case f.Newest().Number != a.Release || !owed:
			return f, nil
		case refusal != nil:
			return r.events.redacted(f.WithholdRollback(refusal)), nil
		}
		return f.Rollback(0, r.term.config.Calendar.Now())
	})
}
