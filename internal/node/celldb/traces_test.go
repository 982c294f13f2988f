package celldb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"sluice.dev/sluice/internal/testkit"
)

// indexKind is one way to declare a full-text table named search, with the statements that add and remove row ?1 with text ?2.
type indexKind struct{ create, remove string }

const (
	addToSearch = `INSERT INTO search (rowid, text) VALUES (?1, ?2)`
	byRowid     = `DELETE FROM search WHERE rowid = ?1`
	byCommand   = `INSERT INTO search (search, rowid, text) VALUES ('delete', ?1, ?2)`
)

var indexKinds = map[string]indexKind{
	"plain":       {`fts5(text)`, byRowid},
	"prefixes":    {`fts5(text, prefix = '2 9', detail = column)`, byRowid},
	"no detail":   {`fts5(text, detail = none, columnsize = 0)`, byRowid},
	"contentless": {`fts5(text, content = '')`, byCommand},
	"tombstones":  {`fts5(text, content = '', contentless_delete = 1)`, byRowid},
}

// wordOf is unique to a row. FTS5 leaves out what a word shares with the one before it, so only its end is searched for.
func wordOf(row int) string {
	return fmt.Sprintf("%c%cqz%dqz", 'a'+row%26, 'a'+row/26%26, row)
}

func hasWordOf(file []byte, row int) bool { return bytes.Contains(file, []byte(wordOf(row)[2:])) }

func forRow(statement string, row int) string {
	return strings.NewReplacer("?1", fmt.Sprint(row), "?2", "'shared "+wordOf(row)+"'").Replace(statement)
}

// churn returns transactions that add and remove rows and merge segments, and says which rows are left.
func (k indexKind) churn(random *rand.Rand) (transactions [][]string, kept map[int]bool) {
	kept = map[int]bool{}
	transactions = append(transactions, []string{`INSERT INTO search (search, rank) VALUES ('pgsz', 100)`})
	for range 30 {
		var statements []string
		for range 1 + random.IntN(12) {
			if row := random.IntN(len(kept) + 1); kept[row] && random.IntN(2) == 0 {
				statements, kept[row] = append(statements, forRow(k.remove, row)), false
			} else {
				statements = append(statements, forRow(addToSearch, len(kept)))
				kept[len(kept)] = true
			}
		}
		merges := []string{`(search) VALUES ('optimize')`, `(search, rank) VALUES ('merge', -2)`, `(search, rank) VALUES ('merge', 9)`}
		if i := random.IntN(12); i < len(merges) {
			statements = append(statements, `INSERT INTO search `+merges[i])
		}
		transactions = append(transactions, statements)
	}
	return transactions, kept
}

func (k indexKind) script(transactions [][]string) string {
	script := `CREATE VIRTUAL TABLE search USING ` + k.create + `; PRAGMA user_version = 1`
	for _, statements := range transactions {
		script += "; BEGIN; " + strings.Join(statements, "; ") + "; COMMIT"
	}
	return script
}

// expectOnly checks that a file has the words of the kept rows and no others, and that its index works.
func expectOnly(t *testing.T, p *Pool, what string, file []byte, kept map[int]bool) {
	t.Helper()
	c, count := cell{file: bytes.Clone(file)}, 0
	for row, stays := range kept {
		if !stays && hasWordOf(file, row) {
			t.Fatalf("%s has %s, of a deleted row", what, wordOf(row))
		}
		want := "[rowid]"
		if stays {
			want, count = fmt.Sprintf("[rowid][%d]", row), count+1
		}
		if seen := c.run(p, `SELECT rowid FROM search('`+wordOf(row)+`')`); seen != want {
			t.Fatalf("in %s, the search for %s found %s", what, wordOf(row), seen)
		}
	}
	seen := c.run(p, `SELECT count(*) FROM search('shared')`, `PRAGMA integrity_check`, forRow(addToSearch, len(kept)), `PRAGMA integrity_check`)
	if !strings.HasPrefix(seen, fmt.Sprintf("[count(*)][%d] | [integrity_check][ok]", count)) || !strings.HasSuffix(seen, "[ok]") {
		t.Fatalf("%s, with %d rows: %s", what, count, seen)
	}
}

// searchFile is ordinaryFile for a script that needs FTS5.
func searchFile(t *testing.T, script string) []byte {
	t.Helper()
	path := filepath.Join(t.TempDir(), "search.db")
	db := testkit.Must(sqlite3.Open(path))
	if err := errors.Join(fts5.Register(db), db.Exec(`PRAGMA synchronous = OFF; `+script), db.Close()); err != nil {
		t.Fatal(err)
	}
	return testkit.Must(os.ReadFile(path))
}

func shedBytes(t *testing.T, p *Pool, file []byte) []byte {
	t.Helper()
	spool := memory(bytes.Clone(file))
	if _, err := Features.Shed(t.Context(), p, &spool, int64(len(file))); err != nil {
		t.Fatal(err)
	}
	return spool
}

func TestDeletedWordsAreInNoExportOrBackup(t *testing.T) {
	for name, kind := range indexKinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, create := newPool(t), `CREATE VIRTUAL TABLE search USING `+kind.create
			for seed := range uint64(6) {
				transactions, kept := kind.churn(rand.New(rand.NewPCG(seed, 1)))
				live := cell{migrations: []string{create}}
				for _, statements := range transactions {
					live.run(p, statements...)
				}
				// An imported file is also what an earlier library would have left.
				for _, file := range [][]byte{live.file, imported(t, p, searchFile(t, kind.script(transactions)), live.migrations).file} {
					expectOnly(t, p, "an export", exportBytes(t, p, file), kept)
					expectOnly(t, p, "a backup", shedBytes(t, p, file), kept)
				}
			}
		})
	}
}

// FTS5's optimize keeps deleted words unless it merges into the highest level. This is one case of 600 that were tried.
func TestAWordThatOptimizeKeepsIsInNoExport(t *testing.T) {
	kind := indexKinds["prefixes"]
	transactions, kept := kind.churn(rand.New(rand.NewPCG(31, 1)))
	file := searchFile(t, kind.script(transactions)+`; INSERT INTO search (search) VALUES ('optimize'); VACUUM`)
	if !slices.ContainsFunc(slices.Collect(maps.Keys(kept)), func(row int) bool { return !kept[row] && hasWordOf(file, row) }) {
		t.Fatal("SQLite's own optimize has removed the words, so this test shows nothing")
	}
	p := newPool(t)
	expectOnly(t, p, "an export", exportBytes(t, p, file), kept)
}

// cleanCell calls between after each step.
func cleanCell(t *testing.T, p *Pool, c *cell, between func()) {
	t.Helper()
	for progress := (Cleaning{}); !progress.Done(); between() {
		err := c.transact(p, func(s *Session) (err error) {
			progress, err = s.Clean(progress)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func needsCleaning(c cell) bool {
	_, needed := CleaningDue(bytes.NewReader(c.file), time.Now())
	return needed
}

func TestOnlyADeletionCallsForACleaning(t *testing.T) {
	for name, kind := range indexKinds {
		p, c := newPool(t), cell{migrations: []string{`CREATE VIRTUAL TABLE search USING ` + kind.create + `; CREATE TABLE t (v)`}}
		c.run(p, forRow(addToSearch, 0))
		cleanCell(t, p, &c, func() {})
		c.run(p, `INSERT INTO t VALUES (1), (2)`, `DELETE FROM t WHERE v = 1`)
		if needsCleaning(c) {
			t.Errorf("%s: a deletion from an ordinary table calls for one", name)
		}
		c.run(p, forRow(addToSearch, 1))
		if needsCleaning(c) != strings.Contains(kind.create, "columnsize = 0") {
			t.Errorf("%s: after an insert, the need is %v", name, needsCleaning(c))
		}
		c.run(p, forRow(kind.remove, 1))
		if due, needed := CleaningDue(bytes.NewReader(c.file), time.Now()); !needed || time.Until(due) > tracesLinger || time.Until(due) < tracesLinger-time.Hour {
			t.Errorf("%s: after a deletion, one is due at %v (%v)", name, due, needed)
		}
		expectOnly(t, p, "a backup of "+name, shedBytes(t, p, c.file), map[int]bool{0: true, 1: false})
	}
}

// The index is large enough for several steps, and the app goes on with it between them.
func TestACleaningRemovesWhatWasDeletedBeforeItBegan(t *testing.T) {
	for name, kind := range indexKinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			transactions, kept := kind.churn(rand.New(rand.NewPCG(7, 1)))
			p, c := newPool(t), cell{migrations: []string{`CREATE VIRTUAL TABLE search USING ` + kind.create}}
			for _, statements := range transactions {
				c.run(p, statements...)
			}
			add := func(rows int) {
				var statements []string
				for range rows {
					statements = append(statements, forRow(addToSearch, len(kept)))
					kept[len(kept)] = true
				}
				c.run(p, statements...)
			}
			add(1500)
			steps, before := 0, len(kept)
			cleanCell(t, p, &c, func() {
				add(3)
				steps++
				if steps == 3 {
					c.run(p, forRow(kind.remove, before))
				}
			})
			if steps < 5 || !needsCleaning(c) {
				t.Errorf("after %d steps with a deletion between them, the need for another is %v", steps, needsCleaning(c))
			}
			for row, stays := range kept {
				if !stays && hasWordOf(c.file, row) {
					t.Fatalf("the cell has %s", wordOf(row))
				}
			}
			kept[before] = false
			cleanCell(t, p, &c, func() {})
			expectOnly(t, p, "the cell", c.file, kept)
			if needsCleaning(c) {
				t.Error("it needs yet another")
			}
		})
	}
}

func TestACorruptIndexDoesNotStopABackup(t *testing.T) {
	p, c := newPool(t), cell{migrations: []string{`CREATE VIRTUAL TABLE search USING fts5(text)`}}
	c.run(p, forRow(addToSearch, 0))
	c.run(p, forRow(addToSearch, 1))
	if err := c.transact(p, func(s *Session) error {
		return s.use(func(c *conn) error {
			return errors.Join(c.allowShadowWrites(), c.raw.Exec(`DELETE FROM search_data WHERE id > 10`))
		})
	}); err != nil {
		t.Fatal(err)
	}
	c.file = shedBytes(t, p, c.file)
	if seen := c.run(p, `SELECT count(*) FROM search_content`); seen != "[count(*)][2]" {
		t.Error(seen)
	}
}

func TestADeletedBoxIsInNoExportOrBackup(t *testing.T) {
	p, c := newPool(t), cell{migrations: []string{`CREATE VIRTUAL TABLE places USING rtree(id, x0, x1, y0, y1, +label)`}}
	c.run(p, `INSERT INTO places SELECT value, value, value + 1, 3, 4, 'kept' FROM generate_series(1, 200)`, `INSERT INTO places VALUES (999, 50.125, 51, 3, 4, 'home')`)
	c.run(p, `DELETE FROM places WHERE id = 999`)
	for what, file := range map[string][]byte{"an export": exportBytes(t, p, c.file), "a backup": shedBytes(t, p, c.file)} {
		if bytes.Contains(file, binary.BigEndian.AppendUint32(nil, math.Float32bits(50.125))) || bytes.Contains(file, []byte("home")) {
			t.Errorf("%s has the deleted place", what)
		}
		seen := (&cell{file: file}).run(p, `SELECT count(*), rtreecheck('places') AS sound FROM places WHERE x0 > 0`)
		if !strings.HasSuffix(seen, "[200 ok]") {
			t.Errorf("%s: %s", what, seen)
		}
	}
}

// An imported file has deleted rows in free pages and between live rows. Any cell may have some behind the end of a large value.
func TestABackupHasNoBytesOfDeletedRows(t *testing.T) {
	p := newLargePool(t)
	for _, size := range []int{100, 3000} {
		c := imported(t, p, ordinaryFile(t, table[0]+`; PRAGMA user_version = 1; PRAGMA secure_delete = OFF; CREATE INDEX by_value ON t (v);`+
			fill(1, 900, size)+`; DELETE FROM t WHERE id % 3 OR id > 600`), table)
		c.run(p, `DELETE FROM t WHERE id > 300`, `INSERT INTO t SELECT value, zeroblob(1100) || '' FROM generate_series(5000, 5100)`)
		const contents = `SELECT count(*), sum(length(v)), max(v) FROM t`
		before := c.run(p, contents)
		c.file = shedBytes(t, p, c.file)
		if left, seen := deletedRows(p, &c), c.run(p, contents, `PRAGMA integrity_check`); left > 0 || seen != before+" | [integrity_check][ok]" {
			t.Errorf("with rows of %d bytes, %d markers of deleted ones are left; %.300s", size, left, seen)
		}
	}
}

// asEarlierVersion runs a statement, and leaves the header as Sluice 0.2.0 did: it has the byte of traces as it was, and a random fingerprint or none.
func asEarlierVersion(p *Pool, c *cell, statement string) {
	mark := c.file[atTraces]
	c.run(p, statement)
	h := (*header)(c.file)
	h[atTraces] = mark
	if left := h.stamp(); left.schema != (fingerprint{}) {
		h.setStamp(stamp{features: left.features, schema: fingerprint([]byte("sixteen by chance"))})
	}
}

func TestWhatARolledBackProgramDeletesIsCleanedToo(t *testing.T) {
	kind, kept := indexKinds["plain"], map[int]bool{0: true, 1: false}
	for _, analyzed := range []bool{false, true} {
		p, c := newPool(t), cell{migrations: []string{`CREATE VIRTUAL TABLE search USING ` + kind.create + `; CREATE TABLE t (v)`}}
		c.run(p, forRow(addToSearch, 0), forRow(addToSearch, 1))
		if analyzed {
			c.run(p, `ANALYZE`)
		}
		cleanCell(t, p, &c, func() {})
		asEarlierVersion(p, &c, forRow(kind.remove, 1))
		c.run(p, `INSERT INTO t VALUES (1)`)
		expectOnly(t, p, "a backup", shedBytes(t, p, c.file), kept)
		if !analyzed && !needsCleaning(c) {
			t.Error("the live cell needs no cleaning")
		}
		cleanCell(t, p, &c, func() {})
		if needsCleaning(c) {
			t.Error("it needs another")
		}
	}
}

func TestACleaningKeepsEveryKindOfTreeWhole(t *testing.T) {
	const box = `value, value + 1, 3, 4`
	for name, c := range map[string]struct{ module, columns, values string }{
		"one dimension":    {`rtree(id, a, b)`, `a, b`, `value, value + 1`},
		"five, and labels": {`rtree(id, a, b, c, d, e, f, g, h, i, j, +k, +l)`, `a, b, c, d, e, f, g, h, i, j`, box + `, ` + box + `, 1, 2`},
		"integers":         {`rtree_i32(_shape, a, b, c, d)`, `a, b, c, d`, box},
		"polygons":         {`geopoly()`, `_shape`, `geopoly_regular(value, 3, 1, 5)`},
		"named polygons":   {`geopoly(name, kind)`, `_shape, name`, `geopoly_regular(value, 3, 1, 5), 'kept'`},
		"hidden columns":   {`geopoly(name hidden, kind hidden)`, `_shape`, `geopoly_regular(value, 3, 1, 5)`},
	} {
		p, live := newPool(t), cell{migrations: []string{`CREATE VIRTUAL TABLE places USING ` + c.module}}
		live.run(p, `INSERT INTO places (`+c.columns+`) SELECT `+c.values+` FROM generate_series(1, 300)`, `DELETE FROM places WHERE rowid % 3 = 0`)
		const nodes, rows = `SELECT sum(length(rtrim(hex(data), '0'))) FROM places_node`, `SELECT count(*), sum(rowid), rtreecheck('places') FROM places`
		dirty, want := live.run(p, nodes), live.run(p, rows)
		files := map[string][]byte{"an export": exportBytes(t, p, live.file), "a backup": shedBytes(t, p, live.file)}
		cleanCell(t, p, &live, func() {})
		files["the cell"] = live.file
		for what, file := range files {
			if got := (&cell{file: file}).run(p, rows); got != want || !strings.Contains(got, "[200 30000 ") {
				t.Errorf("%s: %s has %s, want %s", name, what, got, want)
			}
			if (&cell{file: file}).run(p, nodes) == dirty {
				t.Errorf("%s: %s has not been cleaned", name, what)
			}
		}
	}
}

func TestACleaningLeavesTablesThatOnlyLookLikeAnIndexsOwn(t *testing.T) {
	p, c := newPool(t), cell{migrations: []string{`CREATE VIRTUAL TABLE a USING fts5(id, x0, x1); CREATE VIRTUAL TABLE b USING rtree(id, x0, x1);
		CREATE TABLE a_node (nodeno, data); CREATE TABLE a_parent (v); CREATE TABLE a_rowid (u, v);
		CREATE TABLE b_data (id, block); CREATE TABLE b_idx (v); CREATE TABLE b_config (v); CREATE VIEW broken AS SELECT * FROM gone`}}
	c.run(p, `INSERT INTO a_node VALUES (1, x'00000000ffff')`, `INSERT INTO b_data VALUES (10, x'000000000101000001010101')`)
	const rows = `SELECT hex(data), hex(block) FROM a_node, b_data`
	want := c.run(p, rows)
	if got := (&cell{file: shedBytes(t, p, c.file)}).run(p, rows); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAnExportKeepsNoPagesThatItsCleaningFreed(t *testing.T) {
	p, c := newLargePool(t), cell{migrations: []string{`CREATE VIRTUAL TABLE search USING fts5(text)`}}
	for range 20 {
		c.run(p, `INSERT INTO search SELECT hex(randomblob(8)) || ' ' || hex(randomblob(8)) FROM generate_series(1, 300)`)
	}
	exported := cell{file: exportBytes(t, p, c.file)}
	size, seen := len(exported.file), exported.run(p, `SELECT count(*) FROM search`, `PRAGMA freelist_count`, `PRAGMA integrity_check`)
	if size > len(c.file) || seen != "[count(*)][6000] | [freelist_count][0] | [integrity_check][ok]" {
		t.Errorf("a cell of %d bytes exports as %d: %s", len(c.file), size, seen)
	}
}
