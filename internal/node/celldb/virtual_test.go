package celldb

import (
	"bytes"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
)

var searchable = []string{`
	CREATE TABLE notes (id INTEGER PRIMARY KEY, text);
	CREATE VIRTUAL TABLE search USING fts5(text, content = notes, content_rowid = id, tokenize = 'porter unicode61');
	CREATE TRIGGER added AFTER INSERT ON notes BEGIN INSERT INTO search (rowid, text) VALUES (new.id, new.text); END;
	CREATE TRIGGER removed AFTER DELETE ON notes BEGIN INSERT INTO search (search, rowid, text) VALUES ('delete', old.id, old.text); END;
	CREATE VIRTUAL TABLE words USING fts5vocab(search, row);
	CREATE VIRTUAL TABLE boxes USING rtree(id, x0, x1, +label)`}

var errThrownAway = errors.New("thrown away")

// FTS5 keeps its settings, its segments and unwritten terms in memory, and R*Tree its depth and node size. One connection
// must see and write what a new one would: after another cell, an undone transaction, or a rehearsal, which commits to a copy.
func TestVirtualTablesRememberNothing(t *testing.T) {
	limits := Limits{CellBytes: 1 << 30, MemoryBytes: 64 << 20}
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			pooled, _ := NewPool(limits, Features.Catalog)
			defer pooled.Close()
			alone, _ := NewPool(limits, Features.Catalog)
			alone.Close() // A closed pool keeps no connection.
			var got, want [4]cell
			for i := range got {
				got[i].migrations = searchable
				if i > 1 { // The first two are new cells, with the very same schema.
					got[i] = imported(t, alone, ordinaryFile(t, fmt.Sprintf(`PRAGMA page_size = %d; VACUUM`, 512<<random.IntN(4))), searchable)
				}
				want[i] = cell{file: bytes.Clone(got[i].file), migrations: searchable}
			}
			found, i := 0, 0
			for range 600 {
				if random.IntN(3) == 0 { // A connection keeps its caches for as long as it stays with one cell.
					i = random.IntN(len(got))
				}
				script := searchScript(random, fmt.Sprint("cell", i))
				switch keepNewest(pooled); random.IntN(5) {
				case 0:
					(&cell{file: bytes.Clone(got[i].file), migrations: searchable}).run(pooled, script...)
				case 1:
					undone := cell{file: got[i].file, migrations: searchable}
					if random.IntN(2) == 0 { // SQLite commits a migration before the handler runs.
						undone.migrations = append(searchable[:1:1], `INSERT INTO notes (text) VALUES ('undone')`)
					}
					_ = undone.transact(pooled, func(s *Session) error {
						return errors.Join(errThrownAway, s.RunApp(func(tx *sql.Tx) {
							for _, statement := range script {
								observe(tx, statement)
							}
						}))
					})
				default:
					g, w := got[i].run(pooled, script...), want[i].run(alone, script...)
					if g != w || strings.Contains(g, "undone") || strings.Contains(g, "authoriz") {
						t.Fatalf("%q: a pooled connection saw\n%s\nand a new one\n%s", script, g, w)
					}
					if !bytes.Equal(unstamped(got[i].file), unstamped(want[i].file)) {
						t.Fatalf("%q: a pooled connection wrote other bytes than a new one", script)
					}
					found += strings.Count(g, "<cell")
				}
			}
			for i := range got {
				if seen := got[i].run(pooled, `PRAGMA integrity_check`); seen != "[integrity_check][ok]" || found == 0 {
					t.Errorf("%s, after %d hits", seen, found)
				}
			}
		})
	}
}

// unstamped leaves out the fingerprint, which is random.
func unstamped(file []byte) []byte {
	file = bytes.Clone(file)
	clear(file[atStamp+4 : atValidFor])
	return file
}

func searchScript(random *rand.Rand, cell string) (script []string) {
	for range 1 + random.IntN(4) {
		n := random.IntN(100)
		statements := []string{
			fmt.Sprintf(`INSERT INTO notes (text) SELECT '%s running w' || (value * %d %% 50) FROM generate_series(1, %d)`, cell, n, 1+n),
			fmt.Sprintf(`DELETE FROM notes WHERE id %% 7 = %d`, n%7),
			fmt.Sprintf(`INSERT INTO search (search, rank) VALUES ('pgsz', %d)`, 64+n),
			fmt.Sprintf(`INSERT INTO search (search, rank) VALUES ('rank', 'bm25(%d.0)')`, 1+n),
			`INSERT INTO search (search) VALUES ('optimize')`,
			`SELECT rowid, rank, highlight(search, 0, '<', '>') FROM search('cell* run') ORDER BY rank, rowid LIMIT 3`,
			`SELECT count(*), sum(cnt), min(term) FROM words`,
			fmt.Sprintf(`INSERT INTO boxes SELECT NULL, value * %d %% 97, 100 + value, '%s' FROM generate_series(1, %d)`, n, cell, 1+n),
			fmt.Sprintf(`DELETE FROM boxes WHERE x0 > %d`, n),
			fmt.Sprintf(`SELECT count(*), min(label), max(label) FROM boxes WHERE x0 <= %d AND x1 >= 120`, n),
			`SAVEPOINT s`, `ROLLBACK TO s`, `PRAGMA data_version`,
		}
		script = append(script, statements[random.IntN(len(statements))])
	}
	return script
}

func TestVirtualTablesSurviveExportAndImport(t *testing.T) {
	p, c := newPool(t), cell{migrations: searchable}
	c.run(p, `INSERT INTO notes (text) VALUES ('she runs'), ('he walks')`, `INSERT INTO boxes VALUES (7, 1, 2, 'seven')`)
	c = imported(t, p, exportBytes(t, p, c.file), searchable)
	seen := c.run(p, `SELECT rowid FROM search('running')`, `SELECT label FROM boxes WHERE x0 < 5`, `DELETE FROM search_data`)
	if !strings.HasPrefix(seen, "[rowid][1] | [label][seven] | ") || !strings.Contains(seen, "may not be modified") {
		t.Error(seen)
	}
}

// A whole transaction in a cell that has virtual tables: in one cell again and again, and in more cells than the pool remembers.
func BenchmarkSearch(b *testing.B) {
	for _, shape := range []struct{ cells, rows int }{{1, 10}, {1, 100_000}, {100, 10}} {
		p, _ := NewPool(Limits{CellBytes: 1 << 30, MemoryBytes: 512 << 20}, Features.Catalog)
		defer p.Close()
		cells := make([]cell, shape.cells)
		for i := range cells {
			cells[i].migrations = searchable
			cells[i].run(p, fmt.Sprintf(`INSERT INTO notes (text) SELECT 'the note w' || value FROM generate_series(1, %d)`, shape.rows))
		}
		for name, statement := range map[string]string{
			"plain": `SELECT text FROM notes WHERE id = 7`, "search": `SELECT text FROM search('w7')`, "write": `INSERT INTO notes (text) VALUES ('one more')`,
		} {
			b.Run(fmt.Sprintf("%s/%+v", name, shape), func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					file := (*memory)(&cells[i%len(cells)].file)
					s, _ := p.Open(b.Context(), file, int64(len(*file)))
					err := s.RunApp(func(tx *sql.Tx) { observe(tx, statement) })
					changed, finishing := s.Finish()
					if s.Close(); changed != nil {
						err = errors.Join(err, Apply(file, *changed))
					}
					if err != nil || finishing != nil {
						b.Fatal(err, finishing)
					}
				}
			})
		}
	}
}

// Whatever SQLite compiles, it finds a parameter in just when firstParameter does.
func TestFirstParameterAgreesWithSQLite(t *testing.T) {
	raw, err := sqlite3.Open(":memory:")
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	pieces := []string{"?", ":a", "@a", "$a", "#a", "a", "é", "1", " ", " ", ",", ",1 ", "'", "'", `"`, "`", "[", "]", "--", "\n", "/*", "*/", "/", "*", "-"}
	random, compiled := rand.New(rand.NewPCG(1, 1)), 0
	for range 100_000 {
		text := "SELECT 1 "
		for range 1 + random.IntN(6) {
			text += pieces[random.IntN(len(pieces))]
		}
		if statement, _, err := raw.Prepare(text); err == nil {
			if compiled++; (statement.BindCount() > 0) != (firstParameter(text) >= 0) {
				t.Fatalf("%q has %d parameters", text, statement.BindCount())
			}
			statement.Close()
		}
	}
	if compiled < 1000 {
		t.Errorf("only %d compiled", compiled)
	}
}

// The cell is as 0.1.0 left one: its index lacks a row's words, and its stamp the mark.
func TestAMigrationRebuildsAnIndexThatWasCorrupted(t *testing.T) {
	p := newPool(t)
	c := cell{migrations: []string{`CREATE TABLE notes (text); INSERT INTO notes VALUES ('hello');
		CREATE VIRTUAL TABLE search USING fts5(text, content=notes); INSERT INTO search (rowid, text) VALUES (1, 'another')`}}
	c.run(p, `SELECT 1`)
	h := (*header)(c.file)
	h.setStamp(stamp{features: h.stamp().features &^ virtualTables, schema: fingerprint{1}})
	const search = `SELECT count(*) AS n FROM search('hello')`
	before := c.run(p, search)
	c.migrations = append(c.migrations, `INSERT INTO search (search) VALUES ('rebuild')`)
	if after := c.run(p, search); before != "[n][0]" || after != "[n][1]" {
		t.Errorf("a search for the one row finds %s, and then %s", before, after)
	}
}
