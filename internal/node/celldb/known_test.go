package celldb

import (
	"fmt"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestK5_23AnIndexGrowsFarPastTheLimitBesideDeletions(t *testing.T) {
	const rows = 150
	p, c := newPool(t), cell{migrations: []string{fmt.Sprintf(`CREATE VIRTUAL TABLE f USING fts5(a, content = '', contentless_delete = 1);
		CREATE TABLE jobs (id INTEGER PRIMARY KEY); INSERT INTO jobs SELECT value FROM generate_series(0, %d)`, rows)}}
	write := func(row, letters int) string {
		return fmt.Sprintf(`REPLACE INTO f (rowid, a) SELECT %d, group_concat(hex(randomblob(%d)), ' ') FROM generate_series(1, 300)`, row, letters/2)
	}
	for row := range rows {
		c.run(p, write(row, 2))
	}
	for row := range rows {
		c.run(p, fmt.Sprint(`DELETE FROM jobs WHERE id = `, row), write(row, 64))
	}
	size := int64(len(exportBytes(t, p, c.file)))
	testkit.KnownIssue(t, size > 2*p.limits.CellBytes, "a cell that may have %d bytes has %d", p.limits.CellBytes, size)
}
