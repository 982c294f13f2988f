package celldb

import (
	"fmt"
	"strings"
	"testing"
)

func TestLongerWordsFillACellWhichCanThenBeDeletedFrom(t *testing.T) {
	const rows = 200
	p, c := newPool(t), cell{migrations: []string{`CREATE VIRTUAL TABLE f USING fts5(a, content = '', contentless_delete = 1);
		CREATE TABLE owners (id INTEGER PRIMARY KEY); INSERT INTO owners SELECT value FROM generate_series(1, 20)`}}
	write := func(row, letters int) string {
		return fmt.Sprintf(`REPLACE INTO f (rowid, a) SELECT %d, group_concat(hex(randomblob(%d)), ' ') FROM generate_series(1, 300)`, row, letters/2)
	}
	refused := 0
	for _, letters := range []int{2, 64} {
		for row := range rows {
			refused += strings.Count(c.run(p, write(row, letters)), ErrFull.Error())
		}
	}
	if size := int64(len(exportBytes(t, p, c.file))); size > p.limits.CellBytes*3/2 || refused == 0 {
		t.Fatalf("after %d refusals, a cell that may have %d bytes has %d", refused, p.limits.CellBytes, size)
	}
	for row := 1; row <= 20; row++ { // A deletion may have a row indexed again.
		if seen := c.run(p, fmt.Sprint(`DELETE FROM owners WHERE id = `, row), write(row, 64)); strings.Contains(seen, ErrFull.Error()) {
			t.Fatalf("deleting owner %d: %s", row, seen)
		}
	}
	for row := range rows {
		if seen := c.run(p, fmt.Sprintf(`DELETE FROM f WHERE rowid = %d`, row)); strings.Contains(seen, ErrFull.Error()) {
			t.Fatalf("deleting row %d: %s", row, seen)
		}
	}
}
