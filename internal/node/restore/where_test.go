package restore_test

import (
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

func TestAFailedStatementIsNoMatchToAnOlderController(t *testing.T) {
	InWorld(t, diarist(), func(t *testing.T, w *World) {
		w.RollOut()
		jot(w, "a", "good")
		order := cellops.Find{Range: keyspace.Root, Question: OfReleaseTwo, Where: `SELECT typo FROM log`}
		ExpectRefusal(t, Second(w.Restorer.Find(t.Context(), order)), 400, "no such column")
		order.KnowsLacks = true
		if found := Must(w.Restorer.Find(t.Context(), order)); len(found.Findings) != 1 || found.Findings[0].Lacks == "" {
			t.Errorf("got %+v", found)
		}
	})
}
