package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"sluice.dev/sluice/internal/bench"
	"sluice.dev/sluice/internal/supervisor/sandbox"
)

func demoCommand(g *globals) *cobra.Command {
	o := bench.Options{Fleet: "notes", Finished: func(bench.Result) {}}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a cluster, roll the example app out under traffic, catch a bad release, and check every answer",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.Progress = cmd.ErrOrStderr()
			w, cannotSeal := bench.Demo(), sandbox.CheckSeal()
			badStep := slices.Index(w.Steps, "rollout") + 1
			if o.Unsealed = cannotSeal != nil; !o.Unsealed {
				w.Steps = slices.Insert(w.Steps, badStep, "damaging-writes")
			}
			result, err := bench.Run(cmd.Context(), w, o)
			if err != nil {
				return err
			}
			if failed := result.Figure("failed"); failed > 0 {
				for _, r := range result.Results {
					r.Print(o.Progress)
				}
				return fmt.Errorf("%.0f requests failed during the rollout", failed)
			}
			return report(cmd, g, result, func(out io.Writer) {
				fmt.Fprintf(out, "\nRolled notes from v1 to v2 in %.1f s, of which %v was the watch on the canary.\n\n", result.Figure("rollout_s"), w.Watch)
				fmt.Fprintf(out, "  requests meanwhile   %.0f, and none failed\n", result.Figure("requests"))
				fmt.Fprintf(out, "  their waits          p50 %.1f ms, p99.9 %.0f ms, longest %.0f ms\n",
					result.Figure("p50_ms"), result.Figure("p999_ms"), result.Figure("max_ms"))
				fmt.Fprintf(out, "  moves of each cell   %.0f\n", result.Figure("moves"))
				fmt.Fprintf(out, "  then                 %.0f nodes killed, their disks wiped, and every cell read back\n\n", result.Figure("wiped"))
				if cannotSeal == nil {
					printCaught(out, result.Results[badStep].StoppedFor, result.Figure("paused_s"), result.Figure("reached_percent"))
				} else {
					fmt.Fprintf(out, "No bad release was tried, since this machine cannot compare releases: %v.\n\n", cannotSeal)
				}
				fmt.Fprintf(out, "%s: every answer was right, and no write was lost.\n", result.Checked())
			})
		},
	}
	cmd.Flags().StringVar(&o.Programs.Source, "source", "", "the `folder` of Sluice's source, which has the example app (default: this checkout, or the built-in copy)")
	cmd.Flags().StringVar(&o.Dir, "dir", "", "keep the cluster's data and logs in this `folder`")
	return cmd
}

func printCaught(out io.Writer, reason string, seconds, reachedPercent float64) {
	_, difference, _ := strings.Cut(reason, ": ") // The gate's name comes first.
	fmt.Fprintf(out, "A third release had a bug that gives no error: each write blanked its cell's earlier notes.\n")
	fmt.Fprintf(out, "Sluice held it after %.1f s, on %.0f%% of the cells, and the demo rolled it back.\n\n  %s\n\n", seconds, reachedPercent, printable(difference))
}
