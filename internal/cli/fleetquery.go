package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// coldWithoutAsking is how much a query may read from the store before somebody at a terminal is asked.
const coldWithoutAsking = 1 << 30

// fleetQuery has the flags of `fleet query`.
type fleetQuery struct {
	prefix, into                 textFlag
	point                        pointFlags
	asStored, dryRun, yes, force bool
}

func fleetQueryCommand(g *globals) *cobra.Command {
	var f fleetQuery
	cmd := clientCommand(g, "query FLEET SQL", "Run one statement that only reads in every cell", f.run)
	cmd.Flags().Var(&f.prefix, "prefix", prefixUsage)
	cmd.Flags().Var(&f.point.at, atFlag, "read the cells as they were stored at this `time`: "+timeForms)
	cmd.Flags().BoolVar(&f.asStored, "as-stored", false, "read each cell without the migrations that it has yet to get")
	cmd.Flags().Var(&f.into, "into", "write the rows to the table result of a new SQLite `file`")
	cmd.Flags().BoolVar(&f.force, "force", false, "overwrite that file")
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "only check the statement, and say how much it would read")
	cmd.Flags().BoolVarP(&f.yes, "yes", "y", false, "do not ask, however much is to be read from the store")
	return cmd
}

func (f *fleetQuery) run(ctx context.Context, s session, args []string) error {
	if !utf8.ValidString(args[1]) { // JSON would quietly change it.
		return badInput("the statement is not UTF-8")
	}
	point, err := f.point.point(ctx, s)
	if err != nil {
		return err
	}
	r, err := beginBulk(ctx, s, args[0])
	if err != nil {
		return err
	}
	q := cellops.BatchQuery{Batch: cellops.Batch{Prefix: string(f.prefix)}, SQL: args[1], At: point.At, AsStored: f.asStored}
	weight, err := r.Weigh(ctx, q)
	if err != nil {
		return err
	}
	if f.dryRun {
		return say(s, weight, "%s", describeWeight(r.Fleet, weight, q))
	}
	if _, interactive := terminal(s.cmd.InOrStdin()); f.yes || !interactive || weight.ColdBytes <= coldWithoutAsking {
		s.note("%s", describeWeight(r.Fleet, weight, q))
	} else if err := s.confirm(describeWeight(r.Fleet, weight, q), r.Fleet); err != nil {
		return err
	}
	sink, err := f.sink(s, r)
	if err != nil {
		return err
	}
	table := &resultTable{run: r, sink: sink}
	r.See = table.add
	err = r.end(ctx, r.Query(ctx, q), "read")
	if err != nil {
		err = fmt.Errorf("the answer is not whole: %w", err)
	}
	return sink.end(r.bulkResult, cmp.Or(err, table.begin(weight.Columns)))
}

func describeWeight(name string, w cellops.Weight, q cellops.BatchQuery) string {
	cold := "All of that is on the nodes' disks."
	if w.ColdBytes > 0 {
		cold = fmt.Sprintf("Up to %s of that is cold, and is read from the store.", fleet.Bytes(w.ColdBytes))
	}
	return fmt.Sprintf("%s: the query is for %d cell%s, with %s in all. %s%s%s", name, w.Cells, textIf(w.Cells != 1, "s"), fleet.Bytes(w.Bytes), cold,
		textIf(!q.At.IsZero(), " What has changed since that time is read from the history in the store."),
		textIf(w.Lacks != "", "\nIt fails in any cell that has only what the app's migrations make: "+printable(w.Lacks)))
}

func (f *fleetQuery) sink(s session, r *bulkRun) (rowSink, error) {
	if f.into != "" {
		return newFileSink(s, string(f.into), f.force)
	}
	if _, shown := terminal(s.cmd.OutOrStdout()); shown { // Redrawing the progress would erase rows.
		r.Progress = nil
	}
	if s.json {
		return &jsonSink{out: bufio.NewWriter(s.cmd.OutOrStdout())}, nil
	}
	return textSink{bufio.NewWriter(s.cmd.OutOrStdout())}, nil
}

// resultTable passes on the rows of cells that have the same columns as the first.
type resultTable struct {
	run     *bulkRun
	sink    rowSink
	begun   bool
	columns []string
}

// begin does nothing the second time.
func (t *resultTable) begin(columns []string) error {
	if t.begun {
		return nil
	}
	t.begun, t.columns = true, columns
	return t.sink.begin(append([]string{"cell"}, columns...))
}

func (t *resultTable) add(span keyspace.Range, page cellops.Page) error {
	for i, cell := range page.Cells {
		if cell.Failure != "" {
			continue
		}
		if err := t.begin(cell.Columns); err != nil {
			return err
		}
		if !slices.Equal(cell.Columns, t.columns) {
			page.Done--
			page.Cells[i].Failure = fmt.Sprintf("its columns are %s, and other cells' are %s: name them in place of *", strings.Join(cell.Columns, ", "), strings.Join(t.columns, ", "))
			continue
		}
		named := []any{cell.Cell}
		err := cell.Rows.Each(len(t.columns), func(row []any) error {
			named = append(named[:1], row...)
			return t.sink.row(named)
		})
		if err != nil {
			return err
		}
	}
	return cmp.Or(t.sink.flush(), t.run.count(span, page))
}
