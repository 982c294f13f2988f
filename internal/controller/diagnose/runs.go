package diagnose

import (
	"fmt"

	"sluice.dev/sluice/internal/protocol/control"
)

// stoppedRuns counts the runs that wait for a person or a release. It does not count against health.
func (d *Fleet) stoppedRuns() []string {
	var sum control.StoppedRuns
	for _, n := range d.Holders {
		sum = sum.Plus(n.Said().Traffic.StoppedRuns)
	}
	if sum.Stuck+sum.Held == 0 {
		return nil
	}
	return []string{fmt.Sprintf("runs do not go on: %d held after a restore or an import, and %d stuck, such as in cell %q; see `sluice run list`",
		sum.Held, sum.Stuck, sum.Cell)}
}
