package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// rollingBack is the flags of `rollback`.
type rollingBack struct {
	waiting
	ordering
	to              releaseFlag
	secrets, dryRun bool
}

func rollbackCommand(g *globals) *cobra.Command {
	var r rollingBack
	cmd := clientCommand(g, "rollback FLEET", "Go back to an earlier release's program and settings", func(ctx context.Context, s session, args []string) error {
		return r.run(ctx, s, args[0])
	})
	cmd.Flags().Var(&r.to, "to", "the `release` (default: the last earlier one that reached every cell)")
	cmd.Flags().BoolVar(&r.secrets, "secrets", false, "also bring back the secrets that it had")
	cmd.Flags().BoolVar(&r.dryRun, "dry-run", false, "only say what would change, and exit 1 if it would be refused")
	cmd.Flags().BoolVar(&r.force, "force", false, "do not try a release first that lacks migrations which cells have applied")
	r.accept.add(cmd, "accept differences on this `route`, or on all, if the release has never passed every stop; may be repeated")
	return r.waiting.addFlags(r.ordering.addFlags(cmd), rolledOut)
}

func (r *rollingBack) run(ctx context.Context, s session, name string) error {
	order, _, err := r.forRollout(ctx, s, name)
	if err != nil {
		return err
	}
	order.Secrets = r.secrets
	query := admin.RollbackQuery{To: int(r.to), Try: r.dryRun && !r.force}
	preview, err := admin.PlanRollback.Call(ctx, s.Client, admin.NewChange(name, query).Under(order))
	switch {
	case err != nil:
		return err
	case r.dryRun:
		return showRollback(s, name, preview)
	}
	receipt, err := admin.Rollback.Call(ctx, s.Client, admin.NewChange(name, int(r.to)).Under(order))
	if err != nil {
		return err
	}
	receipt.Release, preview.Trial = cmp.Or(receipt.Release, receipt.Newest), receipt.Trial
	if receipt.Unchanged {
		explainUnchanged(ctx, s, receipt)
	} else {
		s.note("Release %d is a rollback to release %d, in place of release %d.", receipt.Release, preview.Target, preview.From)
		for _, sentence := range describeRollback(preview) {
			s.note("%s", sentence)
		}
		r.changes = &preview
	}
	return r.followAs(ctx, s, receipt, &receipt)
}

// explainUnchanged says nothing if it cannot ask: the wait reports any trouble with the cluster.
func explainUnchanged(ctx context.Context, s session, receipt admin.Receipt) {
	d, err := admin.Describe.Call(ctx, s.Client, admin.Ref{Fleet: receipt.Fleet})
	if err != nil || d.ID != receipt.ID {
		return
	}
	for _, r := range d.History {
		if r.Release == receipt.Release {
			s.note("Nothing was changed: the newest release is already %d (%s). To go elsewhere, name a release with --to.", r.Release, r.Cause)
		}
	}
}

// showRollback reports a dry run.
func showRollback(s session, name string, preview admin.RollbackPreview) error {
	result := struct {
		Fleet string `json:"fleet"`
		admin.RollbackPreview
	}{name, preview}
	err := show(s, result, func(w io.Writer) {
		if preview.Unchanged {
			fmt.Fprintf(w, "%s: release %d already runs what release %d did.\n", name, preview.From, preview.Target)
		} else {
			fmt.Fprintf(w, "%s: a rollback would go from release %d to release %d.\n", name, preview.From, preview.Target)
		}
		for _, sentence := range append(describeRollback(preview), "Nothing was changed.") {
			fmt.Fprintln(w, printable(sentence))
		}
	})
	return cmp.Or(err, cmp.Or(preview.Trial, &fleet.RollbackTrial{}).Refusal(name, preview.RollbackPlan))
}

func describeRollback(preview admin.RollbackPreview) []string {
	sentences, trial := preview.Sentences(), preview.Trial
	if trial == nil || trial.Failure != "" {
		return sentences
	}
	if trial.Statements+trial.Requests > 0 {
		sentences = append(sentences, fmt.Sprintf("Nothing failed in its trial (SQL statements: %d, requests on copies of cells: %d).", trial.Statements, trial.Requests))
	}
	for _, skipped := range trial.Skipped {
		sentences = append(sentences, "In its trial, "+skipped+".")
	}
	return sentences
}
