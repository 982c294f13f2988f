package operator_test

import (
	"bytes"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
)

// Cells of every page size and vacuum mode must answer as plain SQLite does, through spills,
// savepoints, undone handlers, shrinking, exports, handoffs, crashes and compactions.
func TestDifferential(t *testing.T) {
	seeds, steps := uint64(12), 250
	if testing.Short() {
		seeds, steps = 4, 150
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { compareWithSQLite(t, rand.New(rand.NewPCG(seed, 7)), steps, plainTables) })
		})
		t.Run(fmt.Sprint("virtual", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { compareWithSQLite(t, rand.New(rand.NewPCG(seed, 8)), steps, virtualTables) })
		})
	}
}

// dialect is a schema, a query that sums up a cell, and the scripts that change it.
type dialect struct {
	schema, sum string
	script      func(*rand.Rand) []string
}

var plainTables = dialect{
	schema: `CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE INDEX i ON t (substr(v, 1, 20))`,
	sum:    `SELECT count(*) || ':' || total(id * length(v)) || ':' || total(unicode(v) * id) || ':' || total(unicode(substr(v, -1))) FROM t`,
	script: randomScript,
}

var virtualTables = dialect{
	schema: `CREATE VIRTUAL TABLE f USING fts5(v, prefix = 2); CREATE VIRTUAL TABLE r USING rtree(id, x0, x1)`,
	sum: `SELECT (SELECT count(*) || ':' || total(rowid) || ':' || round(total(rank), 9) FROM f('w1* OR w7')) || ':' || ` +
		`(SELECT count(*) || ':' || total(id) FROM r WHERE x0 < 40 AND x1 > 60)`,
	script: func(random *rand.Rand) (script []string) {
		for range 1 + random.IntN(5) {
			n := 1 + random.IntN(300)
			statements := []string{
				fmt.Sprintf(`INSERT INTO f SELECT 'all w' || (value * %d %% 211) FROM generate_series(1, %d)`, n, n),
				fmt.Sprintf(`DELETE FROM f WHERE rowid %% 3 = %d`, n%3), fmt.Sprintf(`UPDATE f SET v = v || ' w7' WHERE f MATCH 'w%d'`, n),
				fmt.Sprintf(`INSERT INTO r SELECT NULL, value %% 50, 50 + value * %d %% 97 FROM generate_series(1, %d)`, n, n),
				fmt.Sprintf(`DELETE FROM r WHERE id %% 3 = %d`, n%3), `INSERT INTO f (f) VALUES ('optimize')`,
				`SAVEPOINT s`, `ROLLBACK TO s`, `RELEASE s`,
			}
			script = append(script, statements[random.IntN(len(statements))])
		}
		return script
	},
}

func compareWithSQLite(t *testing.T, random *rand.Rand, steps int, d dialect) {
	schema, sum := d.schema, d.sum
	w := NewWorld(t, Scripted(schema), func(l *launch.Limits) { l.MemoryBytes = 192 << 20 })
	load := func(cell string, file []byte) {
		Check(w.Operator.ImportFile(nil, httptest.NewRequestWithContext(t.Context(), "POST", "/?replace=true&cell="+cell, bytes.NewReader(file))))
	}
	plain := make([]*sql.DB, 6)
	for i := range plain {
		plain[i], _ = plainSQLite(t, nil)
		Must(plain[i].Exec(schema))
		if i > 0 { // The first is a new cell.
			load(fmt.Sprint(i), ordinaryFile(t, fmt.Sprintf(`PRAGMA page_size = %d; PRAGMA auto_vacuum = %d; VACUUM`, 512<<random.IntN(8), i%3)))
		}
	}
	for step := range steps {
		i := random.IntN(len(plain))
		cell, script := fmt.Sprint(i), d.script(random)
		r, status := w.Script(cell, append(script, sum)...), 200
		tx := Must(plain[i].Begin())
		want := RunScript(tx, string(r.Body))
		if want == "" {
			t.Fatal("the sum failed")
		}
		if random.IntN(4) == 0 {
			r.URI, status = r.URI+"fail", 500
			Check(tx.Rollback())
		} else {
			Check(tx.Commit())
		}
		if got := Describe(<-w.Attempt(r)); got != fmt.Sprintf("%d %s.", status, want) {
			t.Fatalf("step %d:\n%s\ngot %q, want %q", step, strings.Join(script, "\n"), got, want)
		}
		switch random.IntN(30) {
		case 0:
			w.RollOut()
		case 1:
			w.Crash()
		case 2:
			time.Sleep(time.Minute) // Compaction runs.
		case 3:
			w.Expect(w.Script(cell, sum), "200 ") // It may not exist yet.
			exported := httptest.NewRecorder()
			Check(w.Operator.Export(exported, httptest.NewRequestWithContext(t.Context(), "POST", "/?cell="+cell, nil)))
			load(cell, exported.Body.Bytes())
		case 4, 5, 6, 7, 8, 9, 10:
			w.Expect(w.Script(cell, `PRAGMA integrity_check`), "200 ok.")
		default:
			time.Sleep(300 * time.Millisecond) // Checkpoints keep up.
		}
	}
}

func randomScript(random *rand.Rand) (script []string) {
	for range 1 + random.IntN(5) {
		c := 'a' + rune(random.IntN(26))
		statements := []string{
			fmt.Sprintf(`INSERT INTO t (v) SELECT printf('%%.%dc', '%c') FROM generate_series(1, %d)`, 1+random.IntN(9000), c, 1+random.IntN(900)),
			fmt.Sprintf(`INSERT INTO t (v) VALUES (printf('%%.%dc', '%c'))`, 1+random.IntN(300), c),
			fmt.Sprintf(`DELETE FROM t WHERE id %% %d = 0`, 1+random.IntN(3)), `DELETE FROM t`,
			fmt.Sprintf(`UPDATE t SET v = '%c' || v WHERE id %% 3 = 1`, c),
			`INSERT INTO t SELECT id + 100000, v FROM t UNION ALL SELECT 100001, 'twice' UNION ALL SELECT 100001, 'twice'`,
			`SAVEPOINT s`, `SAVEPOINT s`, `ROLLBACK TO s`, `ROLLBACK TO s`, `RELEASE s`,
			`CREATE TABLE u AS SELECT * FROM t LIMIT 300`, `DROP TABLE u`,
		}
		script = append(script, statements[random.IntN(len(statements))])
	}
	return script
}
