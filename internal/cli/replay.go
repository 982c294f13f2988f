package cli

import (
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/bundler"
	"sluice.dev/sluice/internal/cli/replay"
	"sluice.dev/sluice/internal/protocol/program"
)

// replaySamples is `sluice dev --replay`.
func replaySamples(cmd *cobra.Command, g *globals, app, dir string, inspect bool) error {
	saved, err := replay.Read(dir)
	if err != nil {
		return badInput("--replay: %w", err)
	}
	file, err := readDevFleetFile(cmd, app)
	if err != nil {
		return err
	}
	s, o := session{cmd: cmd, globals: g}, replay.Options{File: file, Inspect: inspect, Log: os.Stderr}
	if inspect && !bundler.IsApp(app) {
		o.Program, err = program.LoadToDebug(cmd.Context(), app)
	} else {
		o.Program, err = new(shipping).load(cmd.Context(), s, app)
	}
	if err != nil {
		return badInput("%w", err)
	}
	defer o.Program.Close()
	results, err := replay.Run(cmd.Context(), o, saved)
	if err != nil {
		return err
	}
	if err := report(cmd, g, map[string][]replay.Result{"samples": results}, func(w io.Writer) { printReplays(w, results) }); err != nil {
		return err
	}
	if left := len(slices.DeleteFunc(results, func(r replay.Result) bool { return r.Verdict == replay.Same })); left > 0 {
		return fmt.Errorf("%d of %d samples differ from the old release, or could not be compared", left, len(saved))
	}
	return nil
}

func printReplays(w io.Writer, results []replay.Result) {
	for _, r := range results {
		fmt.Fprintf(w, "Sample %s, %s in cell %s: ", printable(r.Sample), printable(r.Route), printable(r.Cell))
		switch r.Verdict {
		case replay.Same:
			fmt.Fprintln(w, "the same as the old release.")
		case replay.Differs:
			fmt.Fprintln(w, "it differs from the old release.")
		case replay.Unknown:
			fmt.Fprintf(w, "not compared, since %s.\n", printable(r.Why))
		}
		for _, d := range r.Differences {
			fmt.Fprintf(w, "  %s: %s%s\n", printable(d.Path), d.Kind, textIf(d.Old != "", printable(": "+d.Old+", now "+d.New)))
		}
		for _, path := range r.OtherValues {
			fmt.Fprintf(w, "  %s has another value, which may be due to the time or your settings.\n", printable(path))
		}
		if r.Verdict == replay.Differs {
			printAccount(w, "The old release:", "-", r.Old)
			printAccount(w, "This app:", "+", r.New)
		}
	}
}
