package celldb

import (
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

// The cell is as 0.1.0 left one: its index lacks a row's words, and its stamp the mark.
func TestK2_19AnIndexThatWasCorruptedIsMended(t *testing.T) {
	p := newPool(t)
	c := cell{migrations: []string{`CREATE TABLE notes (text); INSERT INTO notes VALUES ('hello');
		CREATE VIRTUAL TABLE search USING fts5(text, content=notes); INSERT INTO search (rowid, text) VALUES (1, 'another')`}}
	c.run(p, `SELECT 1`)
	h := (*header)(c.file)
	h.setStamp(stamp{features: h.stamp().features &^ virtualTables, schema: fingerprint{1}})
	const search = `SELECT count(*) AS n FROM search('hello')`
	found := c.run(p, search)
	if c.run(p, `INSERT INTO search (search) VALUES ('rebuild')`); c.run(p, search) != "[n][1]" {
		t.Fatal("a rebuild does not mend the index")
	}
	testkit.KnownIssue(t, found != "[n][1]", "a search for the one row finds %s", found)
}

// A release that brings the second migration is refused, but one of 0.4.0 was not.
func TestDATA26MigrationsThatRanApartGiveANewCellTheSameRows(t *testing.T) {
	const count = `CREATE TABLE IF NOT EXISTS log (n); CREATE TEMP TABLE IF NOT EXISTS stash (n); INSERT INTO stash VALUES (1); INSERT INTO log SELECT n FROM stash`
	const query = `SELECT count(*) AS n FROM log`
	p, old, fresh := newPool(t), cell{migrations: []string{count}}, cell{migrations: []string{count, count}}
	old.run(p, query)
	old.migrations = fresh.migrations
	if got := old.run(p, query); got != "[n][2]" {
		t.Fatalf("got %s", got)
	}
	testkit.KnownIssue(t, fresh.run(p, query) != "[n][2]", "a new cell has a row more than one that ran the migrations apart")
}
