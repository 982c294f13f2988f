package celldb

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// indexings are the ways to index a vector table. Each is trained on the table seeds.
var indexings = map[string]string{
	"none":      `'{index: "none"}'`,
	"flat":      `'{index: "flat"}'`,
	"buckets":   `vec1_train(vector, '{nbucket: 4}')`,
	"quantized": `vec1_train(vector, '{codesize: 8}')`,
	"bits":      `vec1_train(vector, '{quantizer: "bq", nbucket: 2}')`,
}

// newVectorPool has room for training, which takes memory 32 MiB at a time.
func newVectorPool(t *testing.T) *Pool {
	p, err := NewPool(Limits{CellBytes: 1 << 30, MemoryBytes: 128 << 20}, Features.Catalog)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

func rebuilding(indexing string) string {
	return `INSERT INTO v (cmd, arg) SELECT 'rebuild', ` + indexings[indexing] + ` FROM seeds LIMIT 1`
}

// vectorOf is SQL for 16 floats that depend on a number.
func vectorOf(number string) string {
	return `vec1_from_json((SELECT json_group_array(sin((` + number + `) * (g.value * g.value + 0.37))) FROM generate_series(1, 16) AS g))`
}

func vectorCell(indexing string) cell {
	return cell{migrations: []string{`CREATE VIRTUAL TABLE v USING vec1(vector, tag); CREATE TABLE twin (id INTEGER PRIMARY KEY, vector, tag);
		CREATE TABLE seeds AS SELECT ` + vectorOf("s.value") + ` AS vector FROM generate_series(1, 1024) AS s;` + rebuilding(indexing)}}
}

// inBoth is a statement for the vector table and for its plain twin.
func inBoth(statement string) string {
	return strings.ReplaceAll(statement, "$", "v") + ";" + strings.ReplaceAll(statement, "$", "twin")
}

func adding(from, to int) string {
	return inBoth(fmt.Sprintf(`INSERT INTO $ (rowid, vector, tag) SELECT s.value, %s, 'tag' || s.value || '.' FROM generate_series(%d, %d) AS s`, vectorOf("s.value"), from, to))
}

// searchesAlike is true if a search of every bucket finds what a scan of the twin does.
func searchesAlike(number int) string {
	nearest := `(SELECT group_concat(id || tag) FROM (SELECT rowid AS id, tag FROM %s ORDER BY vec1_l2_distance(vector, %s), 1 LIMIT 5))`
	query := vectorOf(fmt.Sprint(number))
	return `SELECT ` + fmt.Sprintf(nearest, `v(`+query+`, '{k: 10000, nprobe: 4}')`, query) + ` IS ` + fmt.Sprintf(nearest, "twin", query) + ` AS alike`
}

func expectSound(t *testing.T, p *Pool, c *cell) {
	t.Helper()
	if got := c.run(p, searchesAlike(7), `PRAGMA integrity_check`); got != "[alike][1] | [integrity_check][ok]" {
		t.Fatal(got)
	}
}

// Cells whose models differ share one connection, and their transactions and savepoints are undone at random.
func TestVectorSearchFindsWhatAScanDoes(t *testing.T) {
	t.Parallel()
	p, random, names := newVectorPool(t), rand.New(rand.NewPCG(1, 2)), []string{"none", "flat", "buckets", "quantized", "bits"}
	var cells []cell
	for i, name := range names {
		cells = append(cells, vectorCell(name))
		expectSound(t, p, &cells[i])
	}
	for round := range 150 {
		c := &cells[random.IntN(len(cells))]
		if random.IntN(4) == 0 { // As in a rehearsal.
			c = &cell{file: bytes.Clone(c.file), migrations: c.migrations}
		}
		script := []string{`SAVEPOINT s`}
		for step := range 1 + random.IntN(5) {
			n, fresh := random.IntN(7), 1000*round+100*step+1
			script = append(script, []string{
				adding(fresh, fresh+n), adding(fresh, fresh+n), inBoth(fmt.Sprintf(`DELETE FROM $ WHERE rowid %% 7 = %d`, n)),
				inBoth(fmt.Sprintf(`UPDATE $ SET vector = %s WHERE rowid %% 11 = %d`, vectorOf("$.rowid + 0.5"), n)),
				`SAVEPOINT s`, `ROLLBACK TO s`, rebuilding([]string{"none", "flat", "buckets", "bits"}[n%4]),
			}[random.IntN(7)], searchesAlike(round))
		}
		keepNewest(p)
		for i, seen := range strings.Split(c.run(p, script...), " | ") {
			if !strings.HasPrefix(seen, "id ") && seen != "[alike][1]" {
				t.Fatalf("round %d, statement %d: %s, in %.60q", round, i, seen, script)
			}
		}
		expectSound(t, p, c)
	}
}

func TestDeletedVectorsLeaveExportsAndCleanedCells(t *testing.T) {
	const secret = "SECRETSECRETSECRETSECRETSECRETSECRETSECRETSECRETSECRETSECRETSECR"
	for name := range indexings {
		for _, first := range []int{1, 1 << 40} {
			t.Run(fmt.Sprint(name, first), func(t *testing.T) {
				t.Parallel()
				p, c := newVectorPool(t), vectorCell(name)
				c.run(p, fmt.Sprintf(`INSERT INTO v (rowid, vector, tag) VALUES (%d, CAST('%s' AS BLOB), 'HIDDEN')`, first, secret), adding(first+1, first+200))
				cleanCell(t, p, &c, func() {})
				c.run(p, fmt.Sprintf(`DELETE FROM v WHERE rowid = %d`, first), inBoth(`DELETE FROM $ WHERE rowid % 30 = 0`))
				if !needsCleaning(c) {
					t.Error("no cleaning is due")
				}
				before, exported := bytes.Clone(c.file), exportBytes(t, p, c.file)
				cleanCell(t, p, &c, func() {})
				for what, file := range map[string][]byte{"the export": exported, "the cleaned cell": c.file} {
					if bytes.Contains(file, []byte(secret[:12])) || bytes.Contains(file, []byte("HIDDEN")) {
						t.Errorf("%s has the deleted row", what)
					}
				}
				expectSound(t, p, &c)
				expectSound(t, p, new(imported(t, p, exported, c.migrations)))
				expectSameValues(t, p, before, c.file, true)
				c.run(p, `UPDATE v SET vector = `+vectorOf("0.1")+` WHERE rowid % 30 = 1`)
				expectSameValues(t, p, before, c.file, false)
			})
		}
	}
}

func TestVectorsKeepToTheCellsLimit(t *testing.T) {
	p, c := newPool(t), cell{migrations: []string{`CREATE VIRTUAL TABLE v USING vec1; INSERT INTO v (cmd, arg) VALUES ('rebuild', '{index: "flat"}')`}}
	seen := ""
	for row := 1; !strings.Contains(seen, "undone") && row < 1000; row++ {
		seen = c.run(p, fmt.Sprintf(`INSERT INTO v (rowid, vector) VALUES (%d, zeroblob(16384))`, row))
	}
	if !strings.Contains(seen, ErrFull.Error()) || int64(len(c.file)) > p.limits.CellBytes {
		t.Fatalf("at %d bytes: %s", len(c.file), seen)
	}
	if seen := c.run(p, `DELETE FROM v WHERE rowid <= 20`); strings.Contains(seen, "undone") {
		t.Errorf("a full cell cannot delete: %s", seen)
	}
}

func TestComparedRowsOfAVectorTableDoNotDependOnItsIndex(t *testing.T) {
	p, c := newVectorPool(t), vectorCell("flat")
	c.run(p, adding(1, 1))
	err := c.transact(p, func(s *Session) error {
		columns, err := s.Columns()
		if got := fmt.Sprint(columns); got != "map[seeds:[vector] twin:[id vector tag] v:[rowid vector tag]]" {
			t.Errorf("the columns are %s", got)
		}
		sums := map[uint64]int{}
		for _, table := range []string{"v", "twin"} {
			if err == nil {
				err = s.EachRow(table, columns[table], func(row Row) { sums[row.Sum()]++ })
			}
		}
		if len(sums) != 1 {
			t.Errorf("the table and its twin differ: %v", sums)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyWhoNamesVec1LoadsIt(t *testing.T) {
	p, plain := newPool(t), cell{migrations: table}
	plain.run(p, `INSERT INTO t (v) VALUES (1)`)
	plain.run(p, `SELECT * FROM t`)
	for _, c := range p.idle {
		if c.vectors != nil {
			t.Error("a connection has the module")
		}
	}
	viewer := cell{migrations: []string{`CREATE VIEW v AS SELECT length(VEC1_from_json('[1, 2]')) AS n`}}
	viewer.run(p)
	for _, p := range []*Pool{newPool(t), p} {
		if got := viewer.run(p, `SELECT n FROM v`, `SELECT vec1_config('nprobe', 1)`); !strings.HasPrefix(got, "[n][8] | ") || !strings.Contains(got, noVectorConfig) {
			t.Error(got)
		}
	}
}

func TestAnIndexOfBitsByCosineIsRefused(t *testing.T) {
	t.Parallel()
	p, c := newVectorPool(t), vectorCell("flat")
	training := func(options string) string { return `(SELECT vec1_train(vector, '{` + options + `}') FROM seeds)` }
	rebuild := func(model string) string { return `INSERT INTO v (cmd, arg) VALUES ('rebuild', ` + model + `)` }
	const unsound = `quantizer: "bq", distance: "cos"`
	c.run(p, adding(1, 50), `CREATE TABLE kept AS SELECT `+training(unsound+", nbucket: 2")+` AS model`)
	for _, script := range [][]string{
		{rebuild(training(unsound))},
		{rebuild(`(SELECT model FROM kept)`)},
		{rebuilding("bits"), rebuild(training(unsound))},
	} {
		if got := c.run(p, script...); !strings.Contains(got, errUnsoundModel.Error()) {
			t.Errorf("%.80q: %s", script, got)
		}
		expectSound(t, p, &c)
	}
	migrated := cell{file: c.file, migrations: append(c.migrations, rebuild(training(unsound)))}
	if got := migrated.run(p, `SELECT 1`); !strings.Contains(got, errUnsoundModel.Error()) {
		t.Errorf("a migration: %s", got)
	}
	for _, options := range []string{`quantizer: "bq", distance: "l2"`, `codesize: 8, distance: "cos"`} {
		if got := c.run(p, rebuild(training(options))); !strings.HasPrefix(got, "id ") || strings.Contains(got, "|") {
			t.Errorf("%s: %s", options, got)
		}
		expectSound(t, p, &c)
	}
}
