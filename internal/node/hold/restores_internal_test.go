package hold

import (
	"fmt"
	"testing"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

func TestAHoldCoversEveryCellUntilThePlanIsKnown(t *testing.T) {
	r := newRestores(func() {})
	planned, neighbour, elsewhere := "b", "c", "a"
	span := keyspace.At(keyspace.HashOf(planned), 1)
	for i := 0; !span.Contains(keyspace.HashOf(neighbour)) || span.Contains(keyspace.HashOf(elsewhere)); i++ {
		neighbour, elsewhere = fmt.Sprint("neighbour ", i), fmt.Sprint("elsewhere ", i)
	}
	expect := func(when, want string) {
		t.Helper()
		if got := fmt.Sprint(r.holds(planned), r.holds(neighbour), r.holds(elsewhere)); got != want {
			t.Errorf("%s, it holds %s, want %s", when, got, want)
		}
	}
	expect("at first", "false false false")
	r.Hear(cellops.Notice{Version: 1, Holds: []cellops.Hold{{ID: 1}}})
	expect("without a plan", "true true true")
	if err := r.Narrow(t.Context(), cellops.NarrowHold{ID: 1, Cells: map[keyspace.Range][]keyspace.Hash{span: {keyspace.HashOf(planned)}}}); err != nil {
		t.Fatal(err)
	}
	expect("with the plan of one range", "true false true")
	r.Hear(cellops.Notice{Version: 2, Over: 1, Holds: []cellops.Hold{{ID: 2, Cell: new(cellops.IDOf(neighbour))}}})
	expect("in the restore of one cell", "false true false")
	r.Hear(cellops.Notice{Version: 3, Over: 2})
	expect("at the end", "false false false")
	if kept := r.heard.Load().planned; len(kept) > 0 {
		t.Errorf("it still has %v", kept)
	}
}
