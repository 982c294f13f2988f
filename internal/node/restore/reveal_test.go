package restore_test

import (
	"context"
	"testing"
	"testing/synctest"

	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// withoutOrigins has the history that a program of protocol 3 leaves once it has packed it.
type withoutOrigins struct{ engine.Engine }

func (e withoutOrigins) VisitSteps(ctx context.Context, of keyspace.Range, since cellops.Point, visit func(cellops.CellSteps)) error {
	return e.Engine.VisitSteps(ctx, of, since, func(c cellops.CellSteps) {
		for i := range c.Steps {
			c.Steps[i].Origin = cellops.Origin{}
		}
		visit(c)
	})
}

func TestACellIsListedAsRestoredAlthoughAnOlderProgramDroppedItsOrigins(t *testing.T) {
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		then := Moment()
		w.Expect(w.Request("taken", "/"), "200 n=1.")
		began := Moment()
		Must(RestoreOne(t.Context(), w.Node, 7, "taken", then))
		w.Expect(w.Request("spared", "/"), "200 n=1.")
		synctest.Wait()
		w.Kernel.Engine = withoutOrigins{w.Kernel.Engine}

		named := Must(w.Restorer.NameCells(t.Context(), cellops.NameCells{
			Range: keyspace.Root, Cells: []cellops.CellID{cellops.IDOf("taken"), cellops.IDOf("spared")},
			Since: then, Restore: cellops.Point{BeforeRestore: 7, At: began.At},
		}))
		if len(named) != 2 || named[0].Restored != (named[0].Name == "taken") || named[1].Restored != (named[1].Name == "taken") {
			t.Errorf("the cells are listed as %+v", named)
		}
	})
}
