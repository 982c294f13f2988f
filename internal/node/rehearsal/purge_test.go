package rehearsal_test

import (
	"encoding/json"
	"strings"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/purge"
	"sluice.dev/sluice/internal/testkit/markers"
)

// A later leader knows nothing of the purge, and would put the name in a verdict or an event.
func TestANodeReportsNothingOfAPurgedCell(t *testing.T) {
	InWorld(t, Closable(), func(t *testing.T, w *World) {
		name, other := markers.New(), markers.New()
		found := w.Rehearsal.BeginFindings()
		for _, cell := range []string{other, name} {
			w.Confide(cell, "text")
			w.Expect(w.ScriptAt(cell, "/fail"), "500")
			found.FailAndSuspect(cell, "App.Check fails on "+cell)
		}
		reported := func() string {
			report := Must(w.Report(t.Context(), control.ReportOrder{Order: control.Order{Target: w.Kernel.Name}, WithEvidence: true}))
			return string(Must(json.Marshal([]any{report, found.Report()})))
		}
		before := reported()
		Check(w.Purger.BeginPurge(t.Context(), purge.Intent{ID: purge.NewID(), Cell: name}))
		w.PurgeRound()
		after := reported()
		if !strings.Contains(before, name) || strings.Contains(after, name) || strings.Count(after, other) != strings.Count(before, other) {
			t.Errorf("the purge of %s took the report from\n%s\nto\n%s", name, before, after)
		}
		if failures := found.Report().Failures; len(failures) != 2 {
			t.Errorf("the rehearsal's failures are now %v", failures)
		}
	})
}
