package celldb

import (
	"bytes"
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/testkit"
)

// differenceAfter runs a script in a new cell that has a schema. It also says whether a query's rows are then the same.
func differenceAfter(t *testing.T, p *Pool, schema, script, query string, may cellops.Additions) (_ cellops.Difference, sameRows bool) {
	c := seeded(t, p, schema)
	earlier := bytes.Clone(c.file)
	c.asApp(t, p, func(tx *sql.Tx) {
		had := inDetail(tx, false, query)
		testkit.Must(tx.Exec(script))
		sameRows = had == inDetail(tx, false, query)
	})
	before := testkit.Must(p.Open(t.Context(), bytes.NewReader(earlier), int64(len(earlier))))
	defer before.Close()
	after := testkit.Must(p.Open(t.Context(), bytes.NewReader(c.file), int64(len(c.file))))
	defer after.Close()
	return testkit.Must(CompareValues(before, after, may, Upkeep{}, nil)), sameRows
}

func TestATableDiffersOnlyIfItsRowsDo(t *testing.T) {
	p := newPool(t)
	shapes := []string{
		`(k INTEGER PRIMARY KEY, v)`, `(k INTEGER PRIMARY KEY AUTOINCREMENT, v)`, `(k INTEGER PRIMARY KEY DESC, v)`, `(k INT PRIMARY KEY, v)`,
		`(k INTEGER UNIQUE, v)`, `(k INTEGER, v)`, `(k INTEGER PRIMARY KEY, v) WITHOUT ROWID`,
	}
	rapid.Check(t, func(r *rapid.T) {
		shape := rapid.SampledFrom(shapes).Draw(r, "shape")
		schema := fmt.Sprintf(`CREATE TABLE t %s; INSERT INTO t VALUES (2, 0), (1, 0), (3, 1), (4, 1); DELETE FROM t WHERE k = %d`, shape, rapid.IntRange(0, 4).Draw(r, "gap"))
		script := ""
		for range rapid.IntRange(1, 3).Draw(r, "statements") {
			k, v := rapid.IntRange(1, 4).Draw(r, "k"), rapid.SampledFrom([]string{"v", "v", "v", "1", "1.0", "'1'"}).Draw(r, "v")
			script += rapid.SampledFrom([]string{
				fmt.Sprintf(`REPLACE INTO t SELECT k, %s FROM t WHERE k = %d;`, v, k),
				fmt.Sprintf(`INSERT INTO t SELECT k, %s FROM t WHERE k = %d ON CONFLICT DO UPDATE SET v = excluded.v;`, v, k),
				fmt.Sprintf(`CREATE TABLE fresh %s; INSERT INTO fresh SELECT k, %s AS w FROM t GROUP BY k; DROP TABLE t; ALTER TABLE fresh RENAME TO t;`, shape, v),
			}).Draw(r, "statement")
		}
		got, same := differenceAfter(t, p, schema, script, `SELECT k, quote(v) FROM t ORDER BY 1, 2`, cellops.FilledAdditions)
		if same == (got == cellops.Different) {
			r.Fatalf("%s; %s: the difference is %d, and the rows are the same: %t", schema, script, got, same)
		}
		if !strings.HasSuffix(shape, "WITHOUT ROWID") && got == cellops.Same {
			if _, same := differenceAfter(t, p, schema, script, `SELECT rowid, k FROM t ORDER BY 1`, cellops.FilledAdditions); !same {
				r.Fatalf("%s; %s: other rowids have passed without a doubt", schema, script)
			}
		}
	})
}

func TestNumbersThatAnAppReliesOnCount(t *testing.T) {
	const notes = `CREATE TABLE notes (name TEXT PRIMARY KEY, n INT, text); INSERT INTO notes VALUES ('a', 1, 'x'), ('b', 2, 'y');`
	const replace = `REPLACE INTO notes SELECT * FROM notes WHERE name = 'a'`
	const counted = `CREATE TABLE ids (id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO ids VALUES (7); DELETE FROM ids`
	p := newPool(t)
	for _, c := range []struct {
		schema, script string
		want           cellops.Difference
	}{
		{notes + `CREATE VIRTUAL TABLE words USING fts5(text, content = 'Notes')`, replace, cellops.Different},
		{notes + `CREATE VIRTUAL TABLE words USING fts5(text, content=notes, content_rowid='rowid')`, replace, cellops.Different},
		{notes + `CREATE VIRTUAL TABLE words USING fts5(text, content=notes, content_rowid=n)`, replace, cellops.Unsure},
		{notes + `CREATE VIRTUAL TABLE words USING fts5(text, content='')`, replace, cellops.Unsure},
		{counted, `DELETE FROM sqlite_sequence`, cellops.Different},
		{counted, `INSERT INTO ids VALUES (NULL); DELETE FROM ids`, cellops.Same},
		{counted, `INSERT INTO ids VALUES (9223372036854775807); DELETE FROM ids`, cellops.Unsure},
		{counted, `UPDATE sqlite_sequence SET seq = 1 << 53`, cellops.Unsure},
		{`CREATE TABLE ids (id INTEGER PRIMARY KEY AUTOINCREMENT)`, `INSERT INTO ids VALUES (1 << 53); DELETE FROM ids`, cellops.Unsure},
	} {
		if got, _ := differenceAfter(t, p, c.schema, c.script, `SELECT 1`, cellops.NoAdditions); got != c.want {
			t.Errorf("%s; %s: got %d, want %d", c.schema, c.script, got, c.want)
		}
	}
}
