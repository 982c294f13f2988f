package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// runsAtOnce is how many cells a command on all of a fleet's runs visits side by side.
const runsAtOnce = 8

// runsCall lists or steers the runs of one cell.
type runsCall func(context.Context, *admin.Client, admin.RunRef) (cellops.Runs, error)

// listedRun is a run with its cell.
type listedRun struct {
	Cell string `json:"cell"`
	cellops.Run
}

func runCommand(g *globals) *cobra.Command {
	list := func(ctx context.Context, c *admin.Client, ref admin.RunRef) (cellops.Runs, error) {
		return admin.ListRuns.Call(ctx, c, ref.CellRef)
	}
	return commandGroup("run", "List, resume and cancel runs",
		runsCommand(g, "list FLEET [CELL]", "List a cell's runs", list),
		runsCommand(g, "resume FLEET [CELL] [ID]", "Let a run go on that is held or stuck, or all of a cell's that are held", admin.ResumeRuns.Call),
		runsCommand(g, "cancel FLEET [CELL] [ID]", "End a run, or all of a cell's that are held", admin.CancelRuns.Call),
	)
}

func runsCommand(g *globals, use, short string, call runsCall) *cobra.Command {
	var all bool
	cmd := clientCommand(g, use, short, func(ctx context.Context, s session, args []string) error {
		ref, err := runRefOf(args, all)
		if err != nil {
			return err
		}
		described, err := admin.Describe.Call(ctx, s.Client, ref.Ref)
		if err != nil {
			return err
		}
		ref.Pin = admin.Pin{ID: described.ID}
		var runs []listedRun
		if all {
			runs, err = runsOfFleet(ctx, s, ref, call)
		} else {
			runs, err = runsOfCells(ctx, s, ref, []cellops.Info{{Name: ref.Cell}}, call)
		}
		if err != nil && len(runs) == 0 {
			return err
		}
		return cmp.Or(err, showRuns(s, runs))
	})
	cmd.Flags().BoolVar(&all, "all", false, "every cell of the fleet, in place of CELL")
	return cmd
}

// runRefOf refuses what JSON would quietly turn into other names.
func runRefOf(args []string, all bool) (ref admin.RunRef, _ error) {
	if ref.Fleet = args[0]; all != (len(args) == 1) {
		return ref, badInput("name a cell, or else give --all")
	} else if all {
		return ref, nil
	}
	ref.Cell, ref.Run = args[1], cmp.Or(args[2:]...)
	if err := keyspace.CheckName(ref.Cell); err != nil {
		return ref, badInput("%w", err)
	} else if len(args) > 2 && (ref.Run == "" || !utf8.ValidString(ref.Run)) {
		return ref, badInput("a run's id is UTF-8, and is not empty")
	}
	return ref, nil
}

// runsOfFleet visits only the cells that have a wake time, as all do that have runs.
func runsOfFleet(ctx context.Context, s session, ref admin.RunRef, call runsCall) (runs []listedRun, _ error) {
	var filter admin.CellFilter
	filter.Fleet = ref.Fleet
	err := s.Cells(ctx, filter, func(page admin.CellPage) error {
		waking := slices.DeleteFunc(slices.Clone(page.Cells), func(c cellops.Info) bool { return c.Wake == 0 })
		found, err := runsOfCells(ctx, s, ref, waking, call)
		runs = append(runs, found...)
		return err
	})
	return runs, err
}

// runsOfCells also returns what it has found before a failure.
func runsOfCells(ctx context.Context, s session, ref admin.RunRef, cells []cellops.Info, call runsCall) ([]listedRun, error) {
	found := make([][]listedRun, len(cells))
	var calls errgroup.Group
	calls.SetLimit(runsAtOnce)
	for i, cell := range cells {
		calls.Go(func() error {
			one := ref
			one.Cell = cell.Name
			answer, err := call(ctx, s.Client, one)
			if err != nil {
				return fmt.Errorf("%s: %w", printable(cell.Name), err)
			}
			for _, r := range answer.Runs {
				found[i] = append(found[i], listedRun{cell.Name, r})
			}
			return nil
		})
	}
	err := calls.Wait()
	return slices.Concat(found...), err
}

func showRuns(s session, runs []listedRun) error {
	if s.json || len(runs) == 0 {
		return say(s, map[string][]listedRun{"runs": append([]listedRun{}, runs...)}, "no runs")
	}
	printTable(s.cmd.OutOrStdout(), "CELL\tID\tFUNCTION\tSTATE\tENTRIES\tJOURNAL\tWHY", runs, func(r listedRun) []any {
		return []any{printable(r.Cell), printable(r.ID), printable(r.Function), printable(r.State), r.Entries, fleet.Bytes(r.Bytes), printable(cmp.Or(r.Reason, r.WaitsFor))}
	})
	return nil
}
