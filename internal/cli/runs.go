package cli

import (
	"cmp"
	"context"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func runCommand(g *globals) *cobra.Command {
	return commandGroup("run", "List, resume and cancel the runs of a cell",
		oneCellCommand(g, "list FLEET CELL", "List a cell's runs", func(ctx context.Context, s session, cell admin.CellRef, _ []string) error {
			listed, err := admin.ListRuns.Call(ctx, s.Client, cell)
			if err != nil {
				return err
			}
			return showRuns(s, listed)
		}),
		steerRunsCommand(g, "resume", "Let a run go on that is held or stuck, or all of a cell's that are held", admin.ResumeRuns),
		steerRunsCommand(g, "cancel", "End a run, or all of a cell's that are held", admin.CancelRuns),
	)
}

func steerRunsCommand(g *globals, verb, short string, steer admin.Endpoint[admin.RunRef, cellops.Runs]) *cobra.Command {
	return oneCellCommand(g, verb+" FLEET CELL [ID]", short, func(ctx context.Context, s session, cell admin.CellRef, args []string) error {
		ref := admin.RunRef{CellRef: cell, Run: cmp.Or(args...)}
		if len(args) > 0 && (ref.Run == "" || !utf8.ValidString(ref.Run)) { // Either would name other runs.
			return badInput("a run's id is UTF-8, and is not empty")
		}
		steered, err := steer.Call(ctx, s.Client, ref)
		if err != nil {
			return err
		}
		return showRuns(s, steered)
	})
}

func showRuns(s session, listed cellops.Runs) error {
	if s.json || len(listed.Runs) == 0 {
		return say(s, listed, "no runs")
	}
	printTable(s.cmd.OutOrStdout(), "ID\tFUNCTION\tSTATE\tENTRIES\tJOURNAL\tWHY", listed.Runs, func(r cellops.Run) []any {
		return []any{printable(r.ID), printable(r.Function), printable(r.State), r.Entries, fleet.Bytes(r.Bytes), printable(cmp.Or(r.Reason, r.WaitsFor))}
	})
	return nil
}
