package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func rolloutCommand(g *globals) *cobra.Command {
	cmd := commandGroup("rollout", "Show or steer a rollout",
		statusCommand(g, "Show a rollout, and what its gate waits for", printRollout),
		pauseCommand(g), resumeCommand(g), promoteCommand(g), acceptCommand(g), diffCommand(g),
		clientCommand(g, "history FLEET", "List a fleet's releases, and where the time of the latest rollouts went", showHistory),
	)
	return cmd
}

func pauseCommand(g *globals) *cobra.Command {
	var o ordering
	return o.addFlags(clientCommand(g, "pause FLEET", "Stop a rollout after the step under way", func(ctx context.Context, s session, args []string) error {
		order, _, err := o.forRollout(ctx, s, args[0])
		if err != nil {
			return err
		}
		at := fmt.Sprint("paused at release ", order.Seen.Release)
		return steer(ctx, s, admin.Pause, args[0], order, at, "already "+at)
	}))
}

func resumeCommand(g *globals) *cobra.Command {
	var o ordering
	var verdict int
	cmd := clientCommand(g, "resume FLEET", "Let a paused rollout go on", func(ctx context.Context, s session, args []string) error {
		order, status, err := o.forRollout(ctx, s, args[0])
		switch named := s.cmd.Flags().Changed("verdict"); {
		case err != nil:
			return err
		case named && (!o.force || verdict < 1):
			return badInput("--verdict takes a number from 1, and goes with --force")
		case o.force && status.Verdict != "" && status.Seen.Verdicts != verdict:
			// Or a command that is run again would overrule a verdict that nobody has seen.
			return fmt.Errorf("release %d stands at verdict %d (%s), so nothing was changed. To overrule that one, run `sluice rollout resume %s --force --if-release %[1]d --verdict %[2]d`",
				status.Release, status.Seen.Verdicts, status.Verdict, args[0])
		}
		if status.AwaitsAcceptance {
			defer s.note("Release %d still waits for its differences to be accepted: see `sluice rollout status %s`.", status.Release, args[0])
		}
		done := fmt.Sprint("resumed release ", order.Seen.Release, textIf(status.Verdict != "", ", overruling: "+printable(status.Verdict)))
		return steer(ctx, s, admin.Resume, args[0], order, done, fmt.Sprintf("no operator has paused release %d", order.Seen.Release))
	})
	cmd.Flags().BoolVar(&o.force, "force", false, "go on even though the release was judged bad")
	cmd.Flags().IntVar(&verdict, "verdict", 1, "the `number` of the release's verdict that --force overrules")
	return o.addFlags(cmd)
}

func promoteCommand(g *globals) *cobra.Command {
	var o ordering
	var stage int
	var group string
	cmd := clientCommand(g, "promote FLEET", "Let a rollout leave a manual stage", func(ctx context.Context, s session, args []string) error {
		order, status, err := o.forRollout(ctx, s, args[0])
		switch {
		case err != nil:
			return err
		case s.cmd.Flags().Changed("stage"):
			order.Seen.Stage, order.Seen.Group = stage, ""
		case s.cmd.Flags().Changed("group"):
			order.Seen.Stage, order.Seen.Group = 0, group
		case !status.AwaitsPromotion:
			// Or the slower of two operators would promote the stage to which the rollout is going.
			return fmt.Errorf("no stage of %s waits to be promoted, so nothing was changed: %s", args[0], headline(status))
		case slices.ContainsFunc(status.Stops, func(stop fleet.Stop) bool { return stop.Manual && stop.State == fleet.StopPassed }):
			// Or a command that is run again would pass a stage that nobody has looked at.
			return fmt.Errorf("release %d has been promoted before, and now waits at %s, so nothing was changed. To pass that stage too, run `sluice rollout promote %s --if-release %[1]d %[4]s`",
				status.Release, stagePlace(status.Seen), args[0], stageFlag(status.Seen))
		}
		what := fmt.Sprintf("release %d past %s%s", order.Seen.Release, textIf(order.Seen.Group == "", "the stage at "), stagePlace(order.Seen))
		return steer(ctx, s, admin.Promote, args[0], order, "promoted "+what, "already promoted "+what)
	})
	cmd.Flags().IntVar(&stage, "stage", 0, "the stage's `percent` (default: the release's first manual one, if that waits)")
	cmd.Flags().StringVar(&group, "group", "", "the stage's `group`, in place of its percent")
	cmd.MarkFlagsMutuallyExclusive("stage", "group")
	return o.addFlags(cmd)
}

func stagePlace(seen fleet.Seen) string {
	if seen.Group != "" {
		return "the group " + seen.Group
	}
	return fmt.Sprintf("%d%%", seen.Stage)
}

func stageFlag(seen fleet.Seen) string {
	if seen.Group != "" {
		return "--group " + seen.Group
	}
	return fmt.Sprint("--stage ", seen.Stage)
}

// steer sends an order that makes no release, and says what it acted on.
func steer(ctx context.Context, s session, e admin.Endpoint[admin.Change[admin.None], admin.Receipt], name string, order fleet.Order, done, already string) error {
	receipt, err := e.Call(ctx, s.Client, admin.NewChange(name, admin.None{}).Under(order))
	if err != nil {
		return err
	}
	if receipt.Unchanged {
		done = already + "; nothing was changed"
	}
	return say(s, struct {
		admin.Receipt
		Seen fleet.Seen `json:"seen"`
	}{receipt, order.Seen}, "%s: %s", name, done)
}

func showHistory(ctx context.Context, s session, args []string) error {
	d, err := admin.Describe.Call(ctx, s.Client, admin.Ref{Fleet: args[0]})
	if err != nil {
		return err
	}
	return show(s, d.History, func(w io.Writer) {
		printTable(w, "RELEASE\tCREATED\tPROGRAM\tOUTCOME\tCAUSE\tBY", d.History, func(r admin.Release) []any {
			return []any{r.Release, localTime(r.Created), r.Digest[:12], r.Outcome, r.Cause + r.Suffix() + textIf(r.Verdict != "", " ("+r.Verdict+")"), r.By}
		})
		printTraces(w, d.History)
	})
}
