package cli

import (
	"fmt"
	"io"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/admin"
)

// printTraces says where the time of each rollout went that still has a trace, and for the latest of them that of its steps too.
func printTraces(w io.Writer, history []admin.Release) {
	traced := slices.DeleteFunc(slices.Clone(history), func(r admin.Release) bool { return r.Trace == nil })
	if len(traced) == 0 {
		return
	}
	fmt.Fprintln(w)
	printTable(w, "RELEASE\tTOOK\tPHASES", traced, func(r admin.Release) []any {
		return []any{r.Release, r.Trace.Took().Round(time.Millisecond), r.Trace.Phases}
	})
	if latest := traced[len(traced)-1].Trace; latest.Steps > 0 {
		fmt.Fprintf(w, "\nRelease %d: %s\n", latest.Release, printable(latest.MeanStep()))
		for _, step := range latest.Slowest {
			fmt.Fprintln(w, "  "+printable(step.String()))
		}
	}
}
