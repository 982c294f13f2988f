package undo

import (
	"fmt"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/cellops"
)

func comparing(impact cellops.Impact) Comparer {
	return func(_, _ cellops.Position) (cellops.Origin, error) { return cellops.Origin{Impact: impact}, nil }
}

func TestOnlyAChangedCellIsLookedAtStepByStepAndOnlySoFar(t *testing.T) {
	for impact, want := range map[cellops.Impact]int{cellops.NoImpact: 0, cellops.DataChanged: maxAttributed} {
		looks := 0
		_, err := Infer(stepsOf(strings.Repeat("2? ", 1000)), releaseTwo, comparing(impact), func(_, _ cellops.Position, _ bool) (cellops.Origin, error) {
			looks++
			return cellops.Origin{}, nil
		})
		if err != nil || looks != want {
			t.Errorf("with the impact %v, it looked at %d steps (%v), want %d", impact, looks, err, want)
		}
	}
}

func TestATaskMayRunOnlyAfterItsReleasesCodeHas(t *testing.T) {
	var got []bool
	_, err := Infer(stepsOf("2? 2? 2? 3? 3?"), releaseTwo, comparing(cellops.DataChanged), func(before, _ cellops.Position, mayHaveTask bool) (did cellops.Origin, _ error) {
		got = append(got, mayHaveTask)
		if before.Commit == 0 {
			did.Maker = cellops.ByMigration
		}
		return did, nil
	})
	if want := "[false false true false true]"; err != nil || fmt.Sprint(got) != want {
		t.Errorf("got %v and %v, want %s", got, err, want)
	}
}
