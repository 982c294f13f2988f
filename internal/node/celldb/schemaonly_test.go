package celldb

import (
	"slices"
	"strings"
	"testing"
)

var libraryTables = []string{`CREATE TABLE authors (id INTEGER PRIMARY KEY, name TEXT);
	CREATE TABLE books (id INTEGER PRIMARY KEY, author REFERENCES authors, title TEXT);
	CREATE INDEX by_author ON books (author);
	CREATE TABLE loans (id INTEGER PRIMARY KEY) STRICT;
	CREATE VIRTUAL TABLE words USING fts5 (text)`}

// migrateLibrary applies one more script to a cell that first has the given rows, and reports whether it touched only the schema.
func migrateLibrary(t *testing.T, p *Pool, script string, rows ...string) (schemaOnly bool, _ error) {
	t.Helper()
	c := &cell{migrations: libraryTables}
	if seen := c.run(p, rows...); strings.Contains(seen, "sqlite3") {
		t.Fatal(seen)
	}
	c.migrations = append(slices.Clone(libraryTables), script)
	err := c.transact(p, func(s *Session) error {
		schemaOnly = s.SchemaOnly()
		return nil
	})
	return schemaOnly, err
}

func TestMigrationsThatTouchNoRowAreKnown(t *testing.T) {
	p := newPool(t)
	for _, script := range []string{
		``,
		`CREATE TABLE shelves (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT UNIQUE CHECK (lower(name) != ''), made DEFAULT CURRENT_TIMESTAMP)`,
		`CREATE TABLE "Re""views" (book REFERENCES books, text, PRIMARY KEY (book, text)) WITHOUT ROWID; CREATE UNIQUE INDEX i ON "re""VIEWS" (lower(text)) WHERE book > 0`,
		`CREATE TABLE IF NOT EXISTS tags (name); CREATE INDEX IF NOT EXISTS by_name ON tags (name)`,
		`CREATE TABLE IF NOT EXISTS books (id)`,
		`ALTER TABLE books ADD COLUMN pages`,
		`ALTER TABLE main.Books ADD pages INTEGER NOT NULL DEFAULT 0; ALTER TABLE books ADD COLUMN "check" TEXT COLLATE NOCASE DEFAULT 'references'`,
		`ALTER TABLE books ADD COLUMN place DEFAULT -1; CREATE TABLE places (name CHECK (trim(name) = name))`,
		`PRAGMA foreign_keys = OFF; BEGIN; ALTER TABLE books ADD COLUMN pages; COMMIT; -- UPDATE books SET title = ''`,
	} {
		schemaOnly, err := migrateLibrary(t, p, script, `INSERT INTO authors VALUES (1, 'a')`, `INSERT INTO books VALUES (1, 1, 'b')`)
		if !schemaOnly || err != nil {
			t.Errorf("%s: schema only is %v, and the error is %v", script, schemaOnly, err)
		}
	}
}

// Each of these succeeds in a cell without rows. That must not be taken to speak for a cell that has some.
func TestMigrationsThatMayDependOnRowsAreKnownWithoutAny(t *testing.T) {
	p := newPool(t)
	for _, script := range []string{
		`ALTER TABLE books ADD COLUMN pages CHECK (pages IS NOT NULL)`,
		`ALTER TABLE books ADD COLUMN pages NOT NULL`,
		`ALTER TABLE books ADD COLUMN pages NOT NULL DEFAULT NULL`,
		`ALTER TABLE books ADD COLUMN editor REFERENCES authors`,
		`ALTER TABLE books ADD COLUMN Editor DEFAULT 7 REFERENCES authors; ALTER TABLE books ADD COLUMN pages`,
		`ALTER TABLE books ADD COLUMN letters AS (length(title))`,
		`ALTER TABLE books ADD COLUMN letters GENERATED ALWAYS AS (length(title)) NOT NULL`,
		`ALTER TABLE books ADD COLUMN letters AS (length(title)) STORED`,
		`ALTER TABLE books ADD COLUMN added DEFAULT CURRENT_TIMESTAMP`,
		`ALTER TABLE books ADD COLUMN luck DEFAULT (random())`,
		`ALTER TABLE loans ADD COLUMN days INTEGER DEFAULT 'many'`,
		`ALTER TABLE books ADD COLUMN pages; UPDATE books SET pages = 1`,
		`ALTER TABLE books RENAME TO volumes`,
		`ALTER TABLE books RENAME COLUMN title TO name`,
		`ALTER TABLE books DROP COLUMN title`,
		`ALTER TABLE books ALTER COLUMN title SET NOT NULL`,
		`ALTER TABLE books ADD CONSTRAINT titled CHECK (title != '')`,
		`CREATE INDEX by_title ON books (title)`,
		`CREATE TABLE IF NOT EXISTS BOOKS (title); CREATE UNIQUE INDEX once ON books (title)`,
		`CREATE TABLE tags (name); CREATE INDEX IF NOT EXISTS by_author ON tags (name); REINDEX by_author`,
		`CREATE TABLE titles AS SELECT title FROM books`,
		`CREATE TABLE one AS VALUES (1)`,
		`CREATE TABLE tags (name); INSERT INTO tags VALUES ('a')`,
		`CREATE TEMP TABLE scratch (a)`,
		`CREATE VIRTUAL TABLE more USING fts5 (text)`,
		`CREATE VIEW titles AS SELECT title FROM books`,
		`CREATE TRIGGER keep BEFORE DELETE ON books BEGIN SELECT raise(IGNORE); END`,
		`DROP INDEX by_author`,
		`DROP TABLE loans`,
		`DELETE FROM books`,
		`SELECT json(title) FROM books`,
		`REINDEX`,
		`ANALYZE`,
		`PRAGMA integrity_check`,
	} {
		if schemaOnly, err := migrateLibrary(t, p, script); schemaOnly || err != nil {
			t.Errorf("%s: schema only is %v, and the error is %v", script, schemaOnly, err)
		}
	}
}

func TestOnlyAMigrationThatTouchesRowsChecksTheKeysOfOldTables(t *testing.T) {
	p := newPool(t)
	broken := &cell{migrations: libraryTables}
	err := broken.transact(p, func(s *Session) error {
		if err := s.commit(); err != nil {
			return err
		}
		return s.use(func(c *conn) error {
			return c.raw.Exec(`PRAGMA foreign_keys = OFF; INSERT INTO books VALUES (1, 404, 'lost'); PRAGMA foreign_keys = ON; BEGIN`)
		})
	})
	if err != nil {
		t.Fatal(err)
	}
	for script, want := range map[string]string{
		`ALTER TABLE books ADD COLUMN pages`:                "[count(*)][1]",
		`CREATE TABLE reviews (book REFERENCES books)`:      "[count(*)][1]",
		`UPDATE books SET title = ''`:                       "a row of books refers to no row of authors",
		`CREATE TABLE reviews (t REFERENCES books (title))`: "foreign key mismatch",
	} {
		c := &cell{file: slices.Clone(broken.file), migrations: append(slices.Clone(libraryTables), script)}
		if got := c.run(p, `SELECT count(*) FROM books`); !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", script, got, want)
		}
	}
}
