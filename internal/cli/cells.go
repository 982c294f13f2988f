package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

func cellCommand(g *globals) *cobra.Command {
	var overwrite bool
	var importing admin.ImportOptions
	var past pointFlags
	export := oneCellCommand(g, "export FLEET CELL FILE", "Save a cell as an ordinary SQLite file, or to - for standard output", func(ctx context.Context, s session, cell admin.CellRef, args []string) (err error) {
		if cell.Past, err = past.point(ctx, s); err != nil {
			return err
		}
		return exportCell(ctx, s, cell, args[0], overwrite)
	})
	export.Flags().BoolVar(&overwrite, "force", false, "overwrite FILE if it exists")
	load := oneCellCommand(g, "import FLEET CELL FILE", "Make a SQLite file the content of a cell", func(ctx context.Context, s session, cell admin.CellRef, args []string) error {
		return importCell(ctx, s, cell, args[0], importing)
	})
	load.Flags().BoolVar(&importing.Replace, "replace", false, "replace a cell that is not empty")
	load.Flags().BoolVar(&importing.Force, "force", false, "import a file that does not fit the app's schema, or needs what Sluice's SQLite lacks")
	(*keyFlag)(&importing.Key).add(load, "and the same file within ten minutes")
	query := oneCellCommand(g, "query FLEET CELL SQL", "Run a statement that writes nothing", func(ctx context.Context, s session, cell admin.CellRef, args []string) (err error) {
		if cell.Past, err = past.point(ctx, s); err != nil {
			return err
		}
		return queryCell(ctx, s, cell, args)
	})
	return commandGroup("cell", "Look into cells, and move their data in and out",
		cellListCommand(g),
		oneCellCommand(g, "inspect FLEET CELL", "Describe a cell", inspectCell),
		past.add(query), cellExecCommand(g), past.add(export), load,
		oneCellCommand(g, "history FLEET CELL", "List the releases that wrote to a cell, and when", showCellHistory),
		cellRestoreCommand(g), cellMoveCommand(g), cellDeleteCommand(g),
	)
}

// oneCellCommand gives run the arguments after FLEET and CELL.
func oneCellCommand(g *globals, use, short string, run func(context.Context, session, admin.CellRef, []string) error) *cobra.Command {
	return clientCommand(g, use, short, func(ctx context.Context, s session, args []string) error {
		// JSON would quietly turn a name that is not UTF-8 into another cell's.
		if err := keyspace.CheckName(args[1]); err != nil {
			return badInput("%w", err)
		}
		// The command may wait for an answer or try again, while the fleet is deleted and made again.
		ref := admin.Ref{Fleet: args[0]}
		described, err := admin.Describe.Call(ctx, s.Client, ref)
		if err != nil {
			return err
		}
		return run(ctx, s, admin.CellRef{Ref: ref, Pin: admin.Pin{ID: described.ID}, Target: cellops.Target{Cell: args[1]}}, args[2:])
	})
}

func cellListCommand(g *globals) *cobra.Command {
	var filter admin.CellFilter
	var limit uint32
	cmd := clientCommand(g, "list FLEET", "List the cells that have data, in order of name", func(ctx context.Context, s session, args []string) error {
		filter.Fleet, filter.Limit, filter.PastDamage = args[0], int(limit), true
		return listCells(ctx, s, filter)
	})
	cmd.Flags().StringVar(&filter.Prefix, "prefix", "", "only names that begin with this `text`")
	cmd.Flags().StringVar(&filter.After, "after", "", "only names that sort after this `name`")
	cmd.Flags().Uint32Var(&limit, "limit", 100, "at most this many `cells`, or 0 for all")
	return cmd
}

// listCells prints each page as it comes, since a fleet may have millions of cells.
func listCells(ctx context.Context, s session, filter admin.CellFilter) error {
	out := bufio.NewWriter(s.cmd.OutOrStdout())
	header, separator, next := "CELL\tSIZE\tCOMMITS\tWAKES", "[", ""
	damaged := cellops.Damaged{}
	err := s.Cells(ctx, filter, func(page admin.CellPage) error {
		maps.Copy(damaged, page.Damaged)
		if next = ""; page.More {
			next = page.Cells[len(page.Cells)-1].Name
		}
		if !s.json {
			printTable(out, header, page.Cells, func(c cellops.Info) []any {
				return []any{c.Name, fleet.Bytes(c.Bytes), c.Commit, localTime(nextTimer(c))}
			})
			header = ""
			return out.Flush()
		}
		for _, c := range page.Cells {
			line, err := json.Marshal(listedCell{c, nextTimer(c)})
			if err != nil {
				return err
			}
			fmt.Fprintf(out, "%s\n  %s", separator, line)
			separator = ","
		}
		return out.Flush()
	})
	if err != nil {
		return err
	}
	if s.json && separator == "[" {
		fmt.Fprintln(out, "[]")
	} else if s.json {
		fmt.Fprintln(out, "\n]")
	}
	if next != "" {
		defer s.note("There are more: go on with --after %q, or list all with --limit 0.", next)
	}
	if err := out.Flush(); err != nil || len(damaged) == 0 {
		return err
	}
	return fmt.Errorf("the list lacks all cells of %w", damaged)
}

// listedCell and inspectedCell give the next timer as a time, like every other that commands print.
type (
	listedCell struct {
		cellops.Info
		Wake time.Time `json:"wake,omitzero"`
	}
	inspectedCell struct {
		cellops.Details
		Wake time.Time `json:"wake,omitzero"`
	}
)

// lastTime is the last that RFC 3339 can write. An app may set a timer beyond it, for "never".
var lastTime = time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)

func nextTimer(c cellops.Info) time.Time {
	if c.Wake == 0 {
		return time.Time{}
	}
	return time.UnixMilli(min(c.Wake, lastTime.UnixMilli())).UTC()
}

func inspectCell(ctx context.Context, s session, cell admin.CellRef, _ []string) error {
	details, err := admin.InspectCell.Call(ctx, s.Client, cell)
	if err != nil {
		return err
	}
	d := inspectedCell{details, nextTimer(details.Info)}
	return show(s, d, func(w io.Writer) {
		printTable(w, "CELL\tNODE\tSIZE\tCOMMITS\tMIGRATIONS\tSOCKETS\tTASKS\tMAIL\tTIMERS\tNEXT TIMER", []inspectedCell{d}, func(d inspectedCell) []any {
			return []any{d.Name, d.Node, fleet.Bytes(d.Bytes), d.Commit, d.Migrations, d.Sockets, d.Tasks, d.Mail, d.Timers, localTime(d.Wake)}
		})
		fmt.Fprintln(w)
		printTable(w, "TABLE\tROWS", d.Tables, func(t cellops.Table) []any {
			if t.Rows == cellops.Uncounted {
				return []any{t.Name, "not counted"}
			}
			return []any{t.Name, t.Rows}
		})
	})
}

func queryCell(ctx context.Context, s session, cell admin.CellRef, args []string) error {
	cell.SQL = args[0]
	result, err := admin.QueryCell.Call(ctx, s.Client, cell)
	if err != nil {
		return err
	}
	if result.Truncated {
		defer s.note("More rows were left out: add a LIMIT and an OFFSET, or export the cell.")
	}
	return show(s, result, func(w io.Writer) {
		columns := make([]string, len(result.Columns))
		for i, column := range result.Columns {
			columns[i] = printable(column)
		}
		printTable(w, strings.Join(columns, "\t"), result.Rows, func(row []json.RawMessage) (values []any) {
			for _, raw := range row {
				text := string(raw)
				_ = json.Unmarshal(raw, &text) // This unquotes a string, and leaves all else as it is.
				values = append(values, text)
			}
			return values
		})
	})
}
