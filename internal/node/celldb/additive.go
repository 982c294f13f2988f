package celldb

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/schemaonly"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// migrationWatch tells migrations that only add to a cell from those that change or drop what it had. A migration may fill the tables
// and columns that it adds. The watch sees statements as they are compiled, triggers included, so it costs nothing for each row.
type migrationWatch struct {
	// had has the columns of each table that the cell had before. All names are in
	// lower case. If a table has no columns here, any column that is updated is taken for one that it had.
	had map[string][]string
	// counted has the cell's counters before, if a script names their table.
	counted counters
	// altering says that the ALTER TABLE being compiled is of such a table.
	altering bool
	// aimed says that the present statement can write to what the cell had.
	aimed   bool
	changed bool
	// schemaOnly asks the narrower question, whether they touch any row at all.
	schemaOnly *schemaonly.Watch
	// tails has a watch that began before each later script, in order. A cell that was idle gets the migrations of
	// several releases at once, and each release's are judged by what the cell had when their turn came.
	tails []*migrationWatch
	// later has the hints of the tails that are yet to begin.
	later []hints
	// changingHeads is as in cellops.Origin. It is for a release that has repaired one migration among others'.
	changingHeads cellops.MigrationTails
}

// destructiveAlters are the functions by which SQLite carries out an ALTER TABLE that renames or drops. The authorizer is told no more than that.
var destructiveAlters = []string{"sqlite_rename_table", "sqlite_rename_column", "sqlite_drop_column"}

// replacingUpdate can delete rows, whichever column it writes. The authorizer is not told that.
var replacingUpdate = regexp.MustCompile(`(?i)\bupdate\s+or\s+replace\b`)

func mentions(script, word string) bool { return strings.Contains(strings.ToLower(script), word) }

// hints says what the text of some scripts lets them do.
type hints struct{ counts, updates, replaces bool }

// hintsOfTails returns those of each script together with all that follow it.
func hintsOfTails(scripts []string) []hints {
	all := make([]hints, len(scripts))
	var h hints
	for i, script := range slices.Backward(scripts) {
		updates := mentions(script, "update")
		h = hints{h.counts || mentions(script, "sqlite_sequence"), h.updates || updates, h.replaces || updates && replacingUpdate.MatchString(script)}
		all[i] = h
	}
	return all
}

// newMigrationWatch is for one script or more.
func newMigrationWatch(c *conn, scripts []string) (*migrationWatch, error) {
	if c.session.content.base == nil { // The cell is new.
		return blankWatch(), nil
	}
	all := hintsOfTails(scripts)
	w, err := watchFrom(c, all[0])
	if err == nil {
		w.later = all[1:]
	}
	return w, err
}

func blankWatch() *migrationWatch {
	w := &migrationWatch{had: map[string][]string{}}
	w.schemaOnly = schemaonly.NewWatch(w.hadTable)
	return w
}

// watchFrom returns a watch that begins with the cell as it is now.
func watchFrom(c *conn, h hints) (*migrationWatch, error) {
	w := blankWatch()
	if h.counts {
		var err error
		if w.counted, err = c.counters(); err != nil {
			return nil, err
		}
	}
	tables, err := c.appTables()
	for _, t := range tables {
		var columns []string
		// Only a migration that fills a new column needs them. What a virtual table holds is in its shadow tables.
		if h.updates && !h.replaces && !t.virtual && err == nil {
			columns, err = c.columnsOf(t.name)
		}
		w.had[strings.ToLower(t.name)] = columns
	}
	return w, err
}

// see takes the authorizer's arguments.
func (w *migrationWatch) see(action sqlite3.AuthorizerActionCode, first, second string) {
	if !doneForMigrations(action, first) {
		w.schemaOnly.See(action, first, second)
	}
	w.note(action, first, second)
	for _, tail := range w.tails {
		tail.note(action, first, second)
	}
}

func (w *migrationWatch) note(action sqlite3.AuthorizerActionCode, first, second string) {
	switch action {
	case sqlite3.AUTH_INSERT, sqlite3.AUTH_DELETE:
		w.aimed = w.aimed || w.hadTable(first)
	case sqlite3.AUTH_UPDATE:
		w.aimed = w.aimed || w.hadColumn(first, second)
	case sqlite3.AUTH_DROP_TABLE, sqlite3.AUTH_DROP_VTABLE:
		w.changed = w.changed || w.hadTable(first)
	case sqlite3.AUTH_ALTER_TABLE:
		w.altering = w.hadTable(second)
	case sqlite3.AUTH_FUNCTION:
		w.changed = w.changed || w.altering && slices.Contains(destructiveAlters, second)
	default:
	}
}

func (w *migrationWatch) hadTable(table string) bool {
	_, had := w.had[strings.ToLower(table)]
	return had
}

func (w *migrationWatch) hadColumn(table, column string) bool {
	columns, had := w.had[strings.ToLower(table)]
	return had && (columns == nil || column == "ROWID" || slices.Contains(columns, strings.ToLower(column)))
}

// beginTail adds a watch for the scripts that are left, unless the cell is new.
func (w *migrationWatch) beginTail(c *conn) error {
	if len(w.later) == 0 {
		return nil
	}
	if err := w.endHead(c, len(w.later)+1); err != nil {
		return err
	}
	tail, err := watchFrom(c, w.later[0])
	w.tails, w.later = append(w.tails, tail), w.later[1:]
	return err
}

// endHead notes what the script that has just run did by itself, which the newest watch has seen alone. length counts it and those after it.
func (w *migrationWatch) endHead(c *conn, length int) error {
	newest := w
	if len(w.tails) > 0 {
		newest = w.tails[len(w.tails)-1]
	}
	changed, err := newest.hasChanged(c)
	if changed {
		w.changingHeads = w.changingHeads.With(length)
	}
	return err
}

// hasChanged reports whether the scripts so far have changed what the cell had.
func (w *migrationWatch) hasChanged(c *conn) (bool, error) {
	if w.changed || len(w.counted) == 0 {
		return w.changed, nil
	}
	now, err := c.counters()
	return err == nil && now.fellSince(w.counted), err
}

// script runs one migration.
func (w *migrationWatch) script(c *conn, script string) error {
	c.policy.migration = w
	defer func() { c.policy.migration = nil }()
	before := c.raw.TotalChanges()
	var unflushed error
	// SQLite also counts a row that gets the values it had. Its pages show the truth.
	pages := c.session.content
	if len(w.had) > 0 && mentions(script, "update") {
		unflushed = c.raw.CacheFlush()
		pages.watched, pages.altered = true, false
		defer func() { pages.watched = false }()
	}
	err := c.migrate(script, func() {
		// A virtual table holds writes in memory until a savepoint, which a later statement may open. They would pass for that one's.
		if c.raw.TotalChanges() != before && c.session.mayHaveVirtualTables(c) {
			unflushed = cmp.Or(unflushed, c.flushVirtualTables())
		}
		now := c.raw.TotalChanges()
		wrote := now != before
		if pages.watched {
			unflushed = cmp.Or(unflushed, c.raw.CacheFlush())
			wrote, pages.altered = wrote && pages.altered, false
		}
		w.endStatement(wrote)
		for _, tail := range w.tails {
			tail.endStatement(wrote)
		}
		before = now
	})
	return cmp.Or(err, unflushed)
}

// endStatement is told whether any row was written. A statement that could write, but finds no row in this cell, changes nothing.
func (w *migrationWatch) endStatement(wrote bool) {
	w.changed, w.aimed = w.changed || w.aimed && wrote, false
}

// finish is called after the last script. It returns the impact of them all, and the tails that have the other.
func (w *migrationWatch) finish(c *conn) (_ cellops.Impact, others cellops.MigrationTails, err error) {
	for _, watch := range append([]*migrationWatch{w}, w.tails...) {
		if watch.changed, err = watch.hasChanged(c); err != nil {
			return cellops.NoImpact, "", err
		}
	}
	for i, tail := range w.tails {
		if tail.changed != w.changed {
			others = others.With(len(w.tails) - i)
		}
	}
	if w.changed {
		return cellops.DataChanged, others, nil
	}
	return cellops.SchemaAdded, others, nil
}
