package comparison

import (
	"fmt"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/protocol/cellops"
)

func TestALargeCellOfEachSizeIsChosenAmongManySmallOnes(t *testing.T) {
	cells := []cellops.Info{{Name: "6", Bytes: 6 << 20}, {Name: "9", Bytes: 9 << 20}, {Name: "12", Bytes: 12 << 20}, {Name: "20", Bytes: 20 << 20}, {Name: "40", Bytes: 40 << 20}}
	for i := range 300 {
		cells = append(cells, cellops.Info{Name: fmt.Sprint("small", i), Bytes: 16 << 10})
	}
	chosen := chooseCells(cells, 32<<20)
	for name, want := range map[string]bool{"6": true, "9": false, "12": true, "20": true, "40": false} {
		if slices.Contains(chosen, name) != want {
			t.Errorf("the cell of %s MiB is chosen: %v", name, !want)
		}
	}
}
