package celldb

import (
	"bytes"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/testkit"
)

func TestTheRowsOfAHugeCellAreNotCounted(t *testing.T) {
	p := newPool(t)
	file := imported(t, p, ordinaryFile(t, `CREATE TABLE t (a); INSERT INTO t VALUES (1), (2)`), nil).file
	for size, rows := range map[int64]int64{int64(len(file)): 2, 2 * cellops.MostCountedBytes: cellops.Uncounted} {
		s := testkit.Must(p.Open(t.Context(), bytes.NewReader(file), size))
		if got, err := s.CountRows(); err != nil || !slices.Equal(got, []cellops.Table{{Name: "t", Rows: rows}}) {
			t.Errorf("a cell of %d bytes has %v (%v)", size, got, err)
		}
		s.Close()
	}
}
