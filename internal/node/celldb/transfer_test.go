package celldb

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/migration"
)

func TestImportRefusesWhatWouldFailLater(t *testing.T) {
	const missingModule = `PRAGMA writable_schema = ON;
		INSERT INTO sqlite_schema VALUES ('table', 'search', 'search', 0, 'CREATE VIRTUAL TABLE search USING missing(v)')`
	p := newPool(t)
	for script, cause := range map[string]string{
		`PRAGMA foreign_keys = OFF; CREATE TABLE child (p REFERENCES t); INSERT INTO child VALUES (5)`: "a row of child refers to no row of t",
		`CREATE TABLE child (p REFERENCES t (nothing_unique))`:                                         "foreign key mismatch",
		missingModule: "no such module: missing",
		`CREATE TRIGGER x AFTER UPDATE OF v ON t BEGIN SELECT unheard_of(1); END`: "no such function: unheard_of",
		`CREATE TRIGGER x BEFORE DELETE ON t BEGIN DELETE FROM gone; END`:         "no such table: main.gone",
		`PRAGMA user_version = 20240101`:                                          "user_version",
		`PRAGMA user_version = -1`:                                                "user_version",
		`CREATE TABLE _sluice_mine (v)`:                                           "Sluice's own",
		`CREATE TABLE _sluice_timers (name UNIQUE, due, failures, payload, more)`: "Sluice's own",
		`CREATE TABLE g (a, b AS (a + 1), "odd "" name"); CREATE VIEW w AS SELECT * FROM g;
			CREATE TRIGGER x INSTEAD OF INSERT ON w BEGIN INSERT INTO g (a) VALUES (new.a); END; ANALYZE`: "",
	} {
		_, err := importBytes(t, p, ordinaryFile(t, table[0]+`; PRAGMA user_version = 1;`+script), table)
		if (err == nil) != (cause == "") || !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("%s: got %v, want %q", script, err, cause)
		}
	}
}

// After a rollback a cell has more migrations than the app.
func TestExportOfANewerSchemaGoesOnlyIntoAFleetThatHasHadIt(t *testing.T) {
	p, c := newPool(t), cell{migrations: append(table[:1:1], `CREATE TABLE u (v)`)}
	c.run(p)
	file := exportBytes(t, p, c.file)
	if _, err := importBytes(t, p, file, table); err == nil || !strings.Contains(err.Error(), "no release of this fleet has had more than 1") {
		t.Errorf("a fleet that has had one migration: %v", err)
	}
	for _, schemas := range [][]migration.Digest{nil, {0, 0}, p.Schemas(t.Context(), append(table[:1:1], `CREATE TABLE other (v)`))} {
		unchecked := memory(slices.Clone(file))
		if _, err := p.Import(t.Context(), &unchecked, int64(len(file)), ImportRules{Migrations: table, Had: 2, Schemas: schemas}); !errors.Is(err, ErrUnfit) {
			t.Errorf("with the digests %v: %v", schemas, err)
		}
	}
	again := memory(file)
	if _, err := p.Import(t.Context(), &again, int64(len(file)), ImportRules{Migrations: table, Had: 2, Schemas: p.Schemas(t.Context(), c.migrations)}); err != nil {
		t.Fatal(err)
	}
	if seen := (&cell{file: again, migrations: table}).run(p, `PRAGMA user_version`); seen != "[user_version][2]" {
		t.Error(seen)
	}
}

func TestExportThatNamesADroppedTableGoesInAgainUnlessEdited(t *testing.T) {
	for _, statement := range []string{
		`CREATE VIEW w AS SELECT * FROM gone`, `CREATE TABLE child (p REFERENCES gone)`, `CREATE TRIGGER x AFTER DELETE ON t BEGIN DELETE FROM gone; END`,
	} {
		p, c := newPool(t), cell{migrations: table}
		c.run(p, `CREATE TABLE gone (id INTEGER PRIMARY KEY)`, statement, `DROP TABLE gone`)
		file := exportBytes(t, p, c.file)
		if _, err := importBytes(t, p, file, table); err != nil {
			t.Errorf("%s: %v", statement, err)
		}
		file[atChangeCounter+3]++
		if _, err := importBytes(t, p, file, table); !errors.Is(err, ErrUnfit) {
			t.Errorf("%s, once written to: %v", statement, err)
		}
	}
}

func TestExportWithAKeyThatNamesNoUniqueColumnGoesInAgain(t *testing.T) {
	p, c := newPool(t), cell{migrations: table}
	c.run(p, `CREATE TABLE child (p REFERENCES t (nothing_unique))`)
	if _, err := importBytes(t, p, exportBytes(t, p, c.file), table); err != nil {
		t.Error(err)
	}
}

func TestForceTakesAFileWithAKeyThatSQLiteCannotCheck(t *testing.T) {
	const unchecked = `; CREATE TABLE a (p REFERENCES t (nothing_unique)); CREATE TABLE b (p REFERENCES t); PRAGMA user_version = 1;`
	p := newPool(t)
	forced := func(file []byte) error {
		spool := memory(file)
		_, err := p.Import(t.Context(), &spool, int64(len(file)), ImportRules{Migrations: table, Force: true})
		return err
	}
	if _, err := importBytes(t, p, ordinaryFile(t, table[0]+unchecked), table); !errors.Is(err, ErrUnfit) {
		t.Errorf("without force: %v", err)
	}
	if err := forced(ordinaryFile(t, table[0]+unchecked)); err != nil {
		t.Error(err)
	}
	broken := ordinaryFile(t, `PRAGMA foreign_keys = off;`+table[0]+unchecked+`INSERT INTO b VALUES (7)`)
	if err := forced(broken); !strings.Contains(fmt.Sprint(err), "a row of b refers to no row of t") {
		t.Errorf("with a broken key beside it: %v", err)
	}
}

// A row of 520 bytes has a page of 1,024 to itself.
func TestNeitherAnExportNorAShrinkGrowsACell(t *testing.T) {
	p := newLargePool(t)
	c := imported(t, p, ordinaryFile(t, `PRAGMA page_size = 4096; CREATE TABLE t (id INTEGER PRIMARY KEY, v); PRAGMA user_version = 1;`+
		fill(1, 1100, 520)+`; DELETE FROM t WHERE id > 1000`), []string{`CREATE TABLE t (id INTEGER PRIMARY KEY, v)`})
	shrunk, err := p.Shrink(t.Context(), whole(c.file))
	if err != nil {
		t.Fatal(err)
	}
	if exported := exportBytes(t, p, c.file); len(exported) > len(c.file) || shrunk.Size > int64(len(c.file)) {
		t.Errorf("a cell of %d bytes exports as %d, and shrinks to %d", len(c.file), len(exported), shrunk.Size)
	}
}

func TestExportHasOnlyLiveRows(t *testing.T) {
	p := newLargePool(t)
	// The file is as a library that zeroed nothing would leave it.
	c := cell{file: ordinaryFile(t, table[0]+";"+fill(1, 900, 100)+`; ANALYZE; DELETE FROM t WHERE id % 50;
		CREATE TABLE _sluice_requests (answer); INSERT INTO _sluice_requests VALUES ('session=secret')`)}
	c.file = exportBytes(t, p, c.file)
	seen := c.run(p, `SELECT count(*) FROM t`, `PRAGMA freelist_count`, `PRAGMA integrity_check`)
	if left := deletedRows(p, &c); left > 0 || bytes.Contains(c.file, []byte("secret")) || bytes.Contains(c.file, []byte(reservedPrefix)) ||
		seen != "[count(*)][18] | [freelist_count][0] | [integrity_check][ok]" {
		t.Errorf("the export has %d markers of deleted rows, or an answer; %s", left, seen)
	}
}

func importBytes(t testing.TB, p *Pool, file []byte, migrations []string) ([]byte, error) {
	spool := memory(bytes.Clone(file))
	_, err := p.Import(t.Context(), &spool, int64(len(file)), ImportRules{Migrations: migrations})
	return spool, err
}

func whole(file []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file)))
}

func exportBytes(t testing.TB, p *Pool, file []byte) []byte {
	t.Helper()
	var spool memory
	if _, err := p.Export(t.Context(), whole(file), &spool); err != nil {
		t.Fatal(err)
	}
	return spool
}
