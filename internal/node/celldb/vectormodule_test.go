package celldb

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// A cell has a vector table v, or a plain one with the same columns.
const (
	vectorTable = `CREATE VIRTUAL TABLE v USING vec1(vector, tag)`
	plainTable  = `CREATE TABLE v (vector, tag)`
)

// docsTables adds a second such table, u, and a trigger that writes to both.
func docsTables(table string) string {
	return table + ";" + strings.Replace(table, "TABLE v", "TABLE u", 1) + `; CREATE TABLE docs (id INTEGER PRIMARY KEY, n); CREATE TABLE seeds AS SELECT ` + vectorOf("s.value") + ` AS vector FROM generate_series(1, 1024) AS s;
		CREATE TRIGGER indexing AFTER INSERT ON docs BEGIN INSERT INTO v (rowid, vector, tag) VALUES (new.id + 1000000, ` + vectorOf("new.id") + `, 'doc');
			INSERT INTO u (rowid, vector) VALUES (new.id, zeroblob(16)); END`
}

// nearest is a search of every bucket. In a plain table it is a scan.
func nearest(number int, isPlain bool) string {
	query, from := vectorOf(fmt.Sprint(number)), "v"
	if !isPlain {
		from = `v(` + query + `, '{k: 10000, nprobe: 4}')`
	}
	return `SELECT group_concat(id || tag) AS found FROM (SELECT rowid AS id, tag FROM ` + from + ` ORDER BY vec1_l2_distance(vector, ` + query + `), 1 LIMIT 5)`
}

// drawStatement returns one for a vector table, and one that does the same in a plain table. The rowids from fresh on are not yet used.
func drawStatement(random *rand.Rand, fresh int) (vectors, plain string) {
	n, old := random.IntN(7), 1+random.IntN(12)
	row := func(verb string, id int) string {
		return fmt.Sprintf(`%s INTO v (rowid, vector, tag) VALUES (%d, %s, 'tag%d')`, verb, id, vectorOf(fmt.Sprint(fresh)), fresh)
	}
	switch random.IntN(8) {
	case 0:
		return nearest(fresh-10, false), nearest(fresh-10, true)
	case 1:
		// A command has no twin, so both then run a statement that sets the last rowid and the count of changes.
		const settle = `REPLACE INTO seeds (rowid, vector) SELECT 1, vector FROM seeds WHERE rowid = 1`
		command := rebuilding([]string{"buckets", "bits"}[n%2])
		if n > 1 { // These read no table first.
			command = `INSERT INTO v (cmd, arg) VALUES ('rebuild', ` + indexings[[]string{"none", "flat"}[n%2]] + `)`
		}
		return command + ";" + settle, settle
	}
	statements := []string{
		row("INSERT", fresh), row("INSERT", old), row("INSERT OR IGNORE", old), row("INSERT OR REPLACE", old),
		fmt.Sprintf(`INSERT INTO v (rowid, vector, tag) SELECT s.value, %s, 'many' FROM generate_series(%d, %d) AS s`, vectorOf("s.value"), fresh, fresh+n),
		fmt.Sprintf(`INSERT INTO v (rowid, vector, tag) VALUES (%d, %s, 'a'), (%[1]d, %s, 'twice')`, fresh, vectorOf(fmt.Sprint(fresh)), vectorOf("1")),
		fmt.Sprintf(`INSERT INTO docs VALUES (%d, 0)`, fresh), fmt.Sprintf(`INSERT INTO docs VALUES (%d, 0), (%d, 0)`, fresh, fresh+1), `UPDATE docs SET n = n + 1`,
		fmt.Sprintf(`UPDATE v SET vector = %s WHERE rowid = %d`, vectorOf(fmt.Sprint(fresh)), old),
		fmt.Sprintf(`UPDATE OR REPLACE v SET rowid = %d WHERE rowid = %d`, old, 1+n),
		fmt.Sprintf(`DELETE FROM v WHERE rowid = %d`, []int{old, fresh - 10}[n%2]), fmt.Sprintf(`DELETE FROM v WHERE rowid %% 17 = %d`, n),
		`SAVEPOINT s`, `SAVEPOINT s`, `ROLLBACK TO s`, `RELEASE s`, fmt.Sprintf(`CREATE TABLE made%d (v)`, fresh),
		fmt.Sprintf(`INSERT INTO u (rowid, vector) VALUES (%d, zeroblob(16))`, fresh),
		`ALTER TABLE v RENAME TO w; ALTER TABLE w RENAME TO v`,
	}
	statement := statements[random.IntN(len(statements))]
	return statement, statement
}

// After every statement, the app sees the same rowids, counts and rows as in a cell whose table is plain.
func TestNoStatementCanTellThatAVectorTableHoldsEntriesBack(t *testing.T) {
	const counters = `SELECT last_insert_rowid(), changes()`
	for seed, indexing := range []string{"none", "flat", "buckets", "quantized", "bits"} {
		t.Run(indexing, func(t *testing.T) {
			t.Parallel()
			p, random := newVectorPool(t), rand.New(rand.NewPCG(uint64(seed), 3))
			c, twin := cell{migrations: []string{docsTables(vectorTable) + ";" + rebuilding(indexing), `INSERT INTO u (cmd, arg) VALUES ('rebuild', '{index: "flat"}')`}}, cell{migrations: []string{docsTables(plainTable)}}
			fresh := 100
			for range 25 {
				var script, plain []string
				for range 1 + random.IntN(12) {
					fresh += 10
					forVectors, forPlain := drawStatement(random, fresh)
					script, plain = append(script, forVectors, counters), append(plain, forPlain, counters)
				}
				script = append(script, nearest(fresh, false), `PRAGMA integrity_check`)
				plain = append(plain, nearest(fresh, true), `PRAGMA integrity_check`)
				got, want := strings.Split(c.run(p, script...), " | "), strings.Split(twin.run(p, plain...), " | ")
				if len(got) != len(want) {
					t.Fatalf("%.70q ended with %s", script, got[len(got)-1])
				}
				for i := range want {
					const refused = "constraint failed"
					if got[i] != want[i] && (!strings.Contains(got[i], refused) || !strings.Contains(want[i], refused)) {
						t.Fatalf("got %s, want %s, after %.70q", got[i], want[i], script[:i+1])
					}
				}
			}
		})
	}
}

func TestAVectorTableCanBeDroppedAndRenamed(t *testing.T) {
	const other = `CREATE VIRTUAL TABLE w USING vec1(vector, tag);`
	add := func(floats int) string {
		return fmt.Sprintf(`INSERT INTO v (rowid, vector) VALUES (1, zeroblob(%d))`, 4*floats)
	}
	p := newVectorPool(t)
	for _, change := range []string{`DROP TABLE v;` + vectorTable, `ALTER TABLE v RENAME TO old;` + vectorTable, other + `DROP TABLE v; ALTER TABLE w RENAME TO v`} {
		for _, before := range [][]string{nil, {add(4)}, {`INSERT INTO v (cmd, arg) VALUES ('rebuild', '{index: "flat"}')`, add(4)}} {
			old, handled := cell{migrations: []string{vectorTable}}, cell{}
			old.run(p, before...)
			old.migrations = append(old.migrations, change)
			fresh := cell{migrations: slices.Concat([]string{vectorTable}, before, []string{change})}
			handled.run(p, slices.Concat([]string{vectorTable}, before, []string{change})...)
			for _, c := range []cell{old, fresh, handled} {
				if got := c.run(p, add(8), `PRAGMA integrity_check`); got != "id 1 rows 1 | [integrity_check][ok]" {
					t.Errorf("%s after %q: %s", change, before, got)
				}
			}
		}
	}
}
