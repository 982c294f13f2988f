package restorer

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestANodeThatHoldsNoRunsTakesNoCellBackToAnOpenOne(t *testing.T) {
	for name, c := range map[string]struct {
		holdsRuns bool
		// rows is how many of the statements find one: the first looks for any run, and the second for an open one.
		rows, status, failed int
	}{
		"an open run":        {rows: 2, failed: 1},
		"a run that ended":   {rows: 1},
		"no run":             {},
		"no cell":            {status: http.StatusNotFound},
		"an unreadable past": {status: http.StatusUnprocessableEntity, failed: 1},
		"a newer node":       {holdsRuns: true, rows: 2},
	} {
		t.Run(name, func(t *testing.T) {
			s, asked := newStage(t), 0
			s.progress.HadRuns, s.named, s.stalled, s.holdsRuns = true, true, false, c.holdsRuns
			s.query = func(target cellops.Target) (found cellops.Result, _ error) {
				if c.status != 0 {
					return found, &rpc.Error{Status: c.status, Message: "refused"}
				}
				if asked++; asked <= c.rows && target.Cell == secretName {
					found.Rows = slices.Grow(found.Rows, 1)[:1]
				}
				return found, nil
			}
			r := s.lead(1)
			status, err := r.Await(t.Context(), s.begin(r), func(r fleet.Restore) bool { return !r.Running() })
			if err != nil || status.Failed != c.failed || status.Restored != 1-c.failed || strings.Contains(status.String(), "deploy that") != (c.failed > 0) {
				t.Errorf("it has ended as %v, and %v", status, err)
			}
		})
	}
}
