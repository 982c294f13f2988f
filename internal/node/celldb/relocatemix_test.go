package celldb

import (
	"bytes"
	"database/sql"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
)

var mixSeeds = flag.Uint64("mix-seeds", 2, "how many seeds TestCellsThatDriftApartShareAConnection runs")

const rebuild = `INSERT INTO search (search) VALUES ('rebuild')`

// oddStatements change a cell's schema or its virtual tables' options, mostly there and back, or fail half way.
var oddStatements = []string{
	`CREATE TABLE IF NOT EXISTS own (a PRIMARY KEY, b AS (a || 'x') STORED UNIQUE)`, `DROP TABLE IF EXISTS own`, `INSERT OR FAIL INTO own SELECT a FROM parents`,
	`CREATE INDEX IF NOT EXISTS by_v ON log (v)`, `DROP INDEX IF EXISTS by_v`, `SELECT min(v) FROM log`, `DELETE FROM log`,
	`CREATE VIRTUAL TABLE IF NOT EXISTS grams USING fts5(t, tokenize = trigram, content = '', contentless_delete = 1)`, `DROP TABLE IF EXISTS grams`,
	`REPLACE INTO grams (rowid, t) SELECT id, name || ' walking' FROM parents`, `DELETE FROM grams WHERE rowid % 3 = 0`, `SELECT rowid, bm25(grams) FROM grams('alk') LIMIT 4`,
	`INSERT INTO search (search) VALUES ('optimize')`, rebuild, `INSERT INTO search (search) VALUES ('integrity-check')`,
	`INSERT INTO search (search, rank) VALUES ('rank', 'bm25(3.0)')`, `INSERT INTO search (search, rank) VALUES ('rank', 'bm25(1.0)')`,
	`SELECT highlight(search, 0, '<', '>') FROM search('run') LIMIT 2`, `DELETE FROM boxes WHERE x0 > 4`, `SELECT rtreecheck('boxes')`,
	`SAVEPOINT a`, `ROLLBACK TO a`, `RELEASE a`, `INSERT INTO children VALUES (-1, 1)`, `INSERT INTO parents (name) VALUES ('new'), ('n2')`,
	`PRAGMA integrity_check`, `PRAGMA foreign_key_check`, `SELECT * FROM pragma_quick_check`,
	`SELECT count(*) FROM (WITH m AS MATERIALIZED (SELECT DISTINCT a FROM parents) SELECT * FROM m JOIN twin ON v = a EXCEPT SELECT k, k FROM children)`,
}

func TestCellsThatDriftApartShareAConnection(t *testing.T) {
	all := slices.Concat(laterStatements, oddStatements)
	for seed := range *mixSeeds {
		pooled, alone, random := newPool(t), newPool(t), rand.New(rand.NewPCG(seed, 9))
		alone.Close()
		got, want := scattered(pooled), scattered(alone)
		for range 500 {
			i, undone, script := random.IntN(len(got)), random.IntN(5) == 0, make([]string, 1+random.IntN(3))
			for j := range script {
				script[j] = all[random.IntN(len(all))]
			}
			run := func(p *Pool, c *cell) (seen string) {
				if !undone {
					return c.run(p, script...)
				}
				_ = c.transact(p, func(s *Session) error {
					return errors.Join(s.RunApp(func(tx *sql.Tx) { seen = observe(tx, script[0]) + observe(tx, script[len(script)-1]) }), errors.New("undone"))
				})
				return seen
			}
			keepNewest(pooled)
			g, w := run(pooled, &got[i]), run(alone, &want[i])
			if slices.Contains(script, rebuild) { // It writes the connection's count of changes to the options, which only tells another connection to read them again.
				want[i].file = bytes.Clone(got[i].file)
			}
			if g != w || !bytes.Equal(got[i].file, want[i].file) {
				t.Fatalf("seed %d, %q: a pooled connection saw\n%s\nand a new one\n%s\nor they wrote other bytes", seed, script, g, w)
			}
		}
	}
}

// FTS5 keeps a rank function in memory after the row that set it has been rolled back.
func TestAnOptionThatWasRolledBackReachesNoOtherCell(t *testing.T) {
	const fill, ranked = `INSERT INTO notes (text) VALUES ('running'), ('sitting'), ('lying')`, `SELECT rank FROM search('run')`
	p := newPool(t)
	cells := scattered(p)
	cells[1].run(p, fill)
	want := cells[1].run(p, ranked)
	keepNewest(p)
	cells[0].run(p, fill, `SAVEPOINT a`, `INSERT INTO search (search, rank) VALUES ('rank', 'bm25(9.0)')`, `ROLLBACK TO a`, `RELEASE a`)
	if got := cells[1].run(p, ranked); got != want {
		t.Errorf("the rank is %s, want %s", got, want)
	}
}
