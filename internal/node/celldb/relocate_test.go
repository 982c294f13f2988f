package celldb

import (
	"bytes"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ncruces/go-sqlite3"
)

// laterTables uses each kind of table and index, after one whose rows decide where those begin.
var laterTables = []string{`CREATE TABLE filler (v)`, `
	CREATE TABLE parents (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT UNIQUE, a, b);
	CREATE INDEX by_a ON parents (a); CREATE INDEX by_b ON parents (lower(b)) WHERE b > 0;
	CREATE TABLE children (parent REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE, k, PRIMARY KEY (parent, k)) WITHOUT ROWID;
	CREATE TABLE log (v); CREATE TABLE twin (v);
	CREATE VIEW family AS SELECT name, k FROM parents JOIN children ON parent = id;
	CREATE TRIGGER born AFTER INSERT ON parents BEGIN INSERT INTO children VALUES (new.id, new.a); END;
	CREATE TRIGGER lost AFTER DELETE ON children BEGIN INSERT INTO log VALUES (old.k); END;` + searchable[0]}

var laterStatements = []string{
	`INSERT INTO parents (name, a, b) SELECT 'n' || (value + (SELECT count(*) FROM log)), value, value % 3 FROM generate_series(1, 30) WHERE true
		ON CONFLICT (name) DO UPDATE SET a = a + 1 RETURNING id`,
	`REPLACE INTO parents (name, a) VALUES ('n1', 5)`,
	`UPDATE parents SET id = id + 1000 WHERE a = 3`,
	`UPDATE parents SET b = k FROM children WHERE parent = id AND k = 9`,
	`DELETE FROM parents WHERE a % 4 = 0`,
	`DELETE FROM twin`,
	`INSERT INTO twin SELECT * FROM log`,
	`SELECT count(*) FROM twin`,
	`SELECT id FROM parents WHERE a = 1 AND b = 1 OR a = 2 AND b = 2 OR name = 'n7'`,
	`SELECT max(k), sum(length(name)) FROM family`,
	`SELECT count(*) FROM log FULL JOIN filler USING (v) WHERE NOT EXISTS (SELECT 1 FROM children WHERE k = v)`,
	`SELECT rank() OVER (ORDER BY a) FROM parents WHERE a IN (SELECT parent FROM children) LIMIT 3`,
	`SELECT seq FROM sqlite_sequence`,
	`SELECT sum(rootpage) FROM sqlite_schema`,
	`REINDEX by_a`,
	`INSERT INTO notes (text) SELECT 'running ' || name FROM parents LIMIT 9`,
	`DELETE FROM notes WHERE id % 5 = 0`,
	`SELECT rowid, rank FROM search('run') ORDER BY rank, rowid DESC LIMIT 3`,
	`SELECT sum(cnt) FROM words`,
	`INSERT INTO boxes SELECT NULL, a, a + 1, name FROM parents`,
	`SELECT count(*) FROM boxes WHERE x0 < 9`,
}

// scattered returns cells of one schema, whose tables begin on other pages. One cell's table often begins where another cell's other table does.
func scattered(p *Pool) (cells []cell) {
	for i := range 6 {
		c := cell{migrations: laterTables[:1]}
		c.run(p, fmt.Sprintf(`INSERT INTO filler VALUES (zeroblob(%d))`, i*i*pageSize))
		if i%2 == 1 { // That changes the schema's cookie.
			c.run(p, `CREATE TABLE passing (v)`, `DROP TABLE passing`)
		}
		c.migrations = laterTables
		c.run(p, `SELECT 1`)
		cells = append(cells, c)
	}
	return cells
}

// program lists the instructions of a statement and of its triggers, but for P4, which has addresses.
func program(t *testing.T, p *Pool, c cell, statement string) (lines []string) {
	t.Helper()
	err := c.transact(p, func(s *Session) error {
		return s.RunApp(func(tx *sql.Tx) {
			rows, err := tx.Query(`EXPLAIN ` + statement)
			if err != nil {
				t.Fatal(err)
			}
			defer rows.Close()
			for rows.Next() {
				var op [8]any
				err = rows.Scan(&op[0], &op[1], &op[2], &op[3], &op[4], &op[5], &op[6], &op[7])
				lines = append(lines, fmt.Sprint(op[:5], err, rows.Err()))
			}
		})
	})
	if err != nil || len(lines) == 0 {
		t.Fatal(statement, err)
	}
	return lines
}

func TestRelocatedStatementsEqualFreshOnes(t *testing.T) {
	pooled, alone := newPool(t), newPool(t)
	alone.Close() // A closed pool keeps no connection.
	cells := scattered(pooled)
	for _, statement := range laterStatements {
		var compiled *sqlite3.Stmt
		for i, c := range cells {
			keepNewest(pooled)
			if got, want := program(t, pooled, c, statement), program(t, alone, c, statement); !slices.Equal(got, want) {
				t.Fatalf("%s is\n%q\nin cell %d, want\n%q", statement, got, i, want)
			}
			if len(pooled.idle) == 0 { // On a busy machine, a session can take so long that its connection is closed.
				compiled = nil
				continue
			}
			kept := pooled.idle[0].app[`EXPLAIN `+statement].Stmt
			if compiled != nil && kept != compiled {
				t.Fatalf("%s was compiled again for cell %d: if SQLite has changed, check the constants of relocate.go", statement, i)
			}
			compiled = kept
		}
	}
}

func TestCellsWhoseTablesLieElsewhereShareAConnection(t *testing.T) {
	pooled, alone, random := newPool(t), newPool(t), rand.New(rand.NewPCG(3, 4))
	alone.Close()
	got, want := scattered(pooled), scattered(alone)
	for range 600 {
		i, script := random.IntN(len(got)), []string{laterStatements[random.IntN(len(laterStatements))], laterStatements[random.IntN(len(laterStatements))]}
		keepNewest(pooled)
		if g, w := got[i].run(pooled, script...), want[i].run(alone, script...); g != w || !bytes.Equal(got[i].file, want[i].file) {
			t.Fatalf("%q: a pooled connection saw\n%s\nand a new one\n%s\nor they wrote other bytes", script, g, w)
		}
		for _, c := range pooled.idle {
			for query, statement := range c.app {
				if statement.Status(sqlite3.STMTSTATUS_REPREPARE, false) > 0 {
					t.Fatalf("SQLite compiled %s again", query)
				}
			}
		}
	}
	for _, c := range got {
		if seen := c.run(pooled, `PRAGMA integrity_check`, `SELECT count(*) > 0 FROM log`); seen != "[integrity_check][ok] | [count(*) > 0][1]" {
			t.Error(seen)
		}
	}
}
