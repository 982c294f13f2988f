package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/samples"
)

func diffCommand(g *globals) *cobra.Command {
	var dir string
	cmd := clientCommand(g, "diff FLEET", "Show the request and both results behind each difference", func(ctx context.Context, s session, args []string) error {
		if had, _ := os.ReadDir(dir); len(had) > 0 { // A folder that cannot be read fails when it is written.
			return badInput("--save: %s is not empty", dir)
		}
		found, err := admin.Diff.Call(ctx, s.Client, admin.Ref{Fleet: args[0]})
		if err != nil {
			return err
		}
		if err := show(s, found, func(w io.Writer) { printExamples(w, found) }); err != nil || dir == "" {
			return err
		}
		for i, e := range found.Examples {
			if err := saveExample(ctx, s, args[0], e, filepath.Join(dir, strconv.Itoa(i+1))); err != nil {
				return fmt.Errorf("save sample %d: %w", i+1, err)
			}
		}
		s.note("samples saved in %s: %d. They have users' data and credentials, which no purge reaches. `sluice dev --replay %[1]s` runs them on your app.", dir, len(found.Examples))
		return nil
	})
	cmd.Flags().StringVar(&dir, "save", "", "also write each sample and its cell into this new `folder`")
	return cmd
}

func saveExample(ctx context.Context, s session, fleet string, e samples.Example, dir string) error {
	cell, err := admin.DiffCell.Call(ctx, s.Client, admin.ExampleRef{Ref: admin.Ref{Fleet: fleet}, Node: e.Node, Example: e.ID})
	if err != nil {
		return err
	}
	if cell.Later {
		s.note("%s has the cell as it is now, since the state that the event found has gone", dir)
	}
	text, err := json.MarshalIndent(e, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for name, data := range map[string][]byte{samples.ExampleFile: append(text, '\n'), samples.CellFile: cell.File, samples.ReplayFile: cell.Replay} {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
			return err
		}
	}
	return nil
}

func printExamples(w io.Writer, found admin.Examples) {
	if len(found.Examples)+len(found.Unshown) == 0 {
		fmt.Fprintf(w, "No difference of release %d was found.\n", found.Release)
	}
	for i, e := range found.Examples {
		fmt.Fprintf(w, "%sSample %d, of cell %s%s:\n", textIf(i > 0, "\n"), i+1, printable(e.Cell), textIf(!e.At.IsZero(), " at "+localTime(e.At)))
		for _, d := range e.Differences {
			fmt.Fprintf(w, "  %s\n", printable(d.String()))
		}
		printEvent(w, e)
		printAccount(w, "The old release:", "-", e.Old)
		printAccount(w, fmt.Sprintf("Release %d:", found.Release), "+", e.New)
	}
	for _, d := range found.Unshown {
		fmt.Fprintf(w, "No node has given a sample of %s.\n", printable(d.String()))
	}
}

func printEvent(w io.Writer, e samples.Example) {
	if e.Timer != "" {
		fmt.Fprintf(w, "The timer %s was fired early.\n", printable(e.Timer))
	}
	r := e.Request
	if r == nil {
		return
	}
	fmt.Fprintf(w, "The request%s:\n  %s\n", textIf(r.Caller != "", " of "+printable(r.Caller)), printable(r.Method+" "+r.URI))
	for _, name := range slices.Sorted(maps.Keys(r.Header)) {
		value := strings.Join(r.Header[name], ", ")
		if slices.Contains([]string{"Authorization", "Proxy-Authorization", "Cookie"}, name) {
			value = "(shown by --json)"
		}
		fmt.Fprintf(w, "  %s\n", printable(name+": "+value))
	}
	if len(r.Body) > 0 {
		fmt.Fprintf(w, "  %s\n", printable(compare.Readable(r.Body)))
	}
}

// printAccount puts a sign before each line that the other release lacks.
func printAccount(w io.Writer, title, sign string, a compare.Account) {
	fmt.Fprintln(w, title)
	for _, l := range a.Lines {
		fmt.Fprintf(w, "%1s %s\n", textIf(!l.Shared, sign), printable(l.Path+": "+l.Text))
	}
	if a.More > 0 {
		fmt.Fprintf(w, "  and %d lines more\n", a.More)
	}
}
