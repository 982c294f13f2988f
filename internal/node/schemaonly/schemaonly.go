// Package schemaonly recognises migrations that neither read nor write a row. Whether such a
// migration works depends on a database's schema and its room, and on nothing that its tables hold.
//
// They are made of three statements:
//
//   - CREATE TABLE, unless it is temporary, virtual or filled by a SELECT;
//   - CREATE INDEX, on a table that the same migrations have made;
//   - ALTER TABLE ADD COLUMN, of a plain column. That has no CHECK and no REFERENCES, is not generated, and is not added
//     to a STRICT table. Any default is a constant. If it is NOT NULL, it has a default that is not NULL.
//
// The text of a script cannot say that: the table may be STRICT, or CREATE TABLE IF NOT EXISTS may find an old one. So a Watch
// follows what SQLite asks its authorizer as it compiles the statements, and takes anything that it does not know for work on rows.
//
// Where the rules for ADD COLUMN depend on the rows (https://sqlite.org/lang_altertable.html#altertabaddcol),
// SQLite enforces them by compiling a SELECT into the statement, and asks the authorizer about that too.
package schemaonly

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"
)

// addColumnFunctions are those by which SQLite splices a column into its table's CREATE statement. Every other ALTER TABLE calls one of its own.
var addColumnFunctions = []string{"printf", "substr", "length"}

// Watch follows the migrations of one database. Its names are as fold returns them.
type Watch struct {
	existed func(table string) bool
	// tables and indexes are those that the migrations have made. columns counts those that they have added to each table.
	tables, indexes map[string]bool
	columns         map[string]int
	// altering says that the statement being compiled is an ALTER TABLE.
	altering bool
	// touchesRows says that some statement is not one of the three.
	touchesRows bool
}

// NewWatch returns a Watch. Existed reports whether the database had a table before the migrations.
func NewWatch(existed func(table string) bool) *Watch {
	return &Watch{existed: existed, tables: map[string]bool{}, indexes: map[string]bool{}, columns: map[string]int{}}
}

// fold is for ASCII only, as SQLite's comparison of names is.
func fold(name string) string {
	folded := []byte(name)
	for i, c := range folded {
		if 'A' <= c && c <= 'Z' {
			folded[i] = c - 'A' + 'a'
		}
	}
	return string(folded)
}

// See takes the arguments of each call of the authorizer: https://sqlite.org/c3ref/c_alter_table.html
func (w *Watch) See(action sqlite3.AuthorizerActionCode, first, second string) {
	if !w.touchesRows && !w.follow(action, fold(first), fold(second)) {
		w.touchesRows = true
	}
}

// follow reports whether an action can be a part of the three statements.
func (w *Watch) follow(action sqlite3.AuthorizerActionCode, first, second string) bool {
	const schemaTable = "sqlite_master"
	switch action {
	case sqlite3.AUTH_CREATE_TABLE:
		w.altering = false
		if !w.existed(first) {
			w.tables[first] = true
		}
		return true
	case sqlite3.AUTH_CREATE_INDEX:
		w.altering, w.indexes[first] = false, true
		return w.tables[second]
	case sqlite3.AUTH_REINDEX: // That is how CREATE INDEX fills its index.
		return w.indexes[first]
	case sqlite3.AUTH_ALTER_TABLE:
		w.altering = true
		w.columns[second]++
		return true
	case sqlite3.AUTH_FUNCTION: // Elsewhere it is in an expression of a new table or index, which has no row to work on.
		return !w.altering || slices.Contains(addColumnFunctions, second)
	case sqlite3.AUTH_READ:
		return first == schemaTable || w.tables[first]
	case sqlite3.AUTH_INSERT, sqlite3.AUTH_UPDATE:
		return first == schemaTable
	default:
		return false
	}
}

// Conclude reports whether the migrations, which have all run on db, touched no row.
// The authorizer is not told that an added column is generated or has a foreign key, so it looks at those columns.
func (w *Watch) Conclude(db *sqlite3.Conn) (schemaOnly bool, _ error) {
	if w.touchesRows {
		return false, nil
	}
	for table, added := range w.columns {
		if plain, err := endsInPlainColumns(db, table, added); !plain {
			return false, err
		}
	}
	return true, nil
}

// NewTables returns the tables that the migrations have made, in order.
func (w *Watch) NewTables() []string { return slices.Sorted(maps.Keys(w.tables)) }

func endsInPlainColumns(db *sqlite3.Conn, table string, added int) (bool, error) {
	// These are the places of a column's name, and of what says that it is generated, in the rows of the two pragmas.
	const childColumn, columnName, hidden = 3, 1, 6
	var children []string
	err := pragma(db, "foreign_key_list", table, func(row *sqlite3.Stmt) { children = append(children, row.ColumnText(childColumn)) })
	var plain []bool
	err = cmp.Or(err, pragma(db, "table_xinfo", table, func(row *sqlite3.Stmt) {
		plain = append(plain, row.ColumnInt(hidden) == 0 && !slices.Contains(children, row.ColumnText(columnName)))
	}))
	return err == nil && added <= len(plain) && !slices.Contains(plain[len(plain)-added:], false), err
}

func pragma(db *sqlite3.Conn, name, table string, each func(row *sqlite3.Stmt)) error {
	statement, _, err := db.Prepare(fmt.Sprintf("PRAGMA main.%s(%s)", name, sqlite3.QuoteIdentifier(table)))
	if err != nil {
		return err
	}
	for statement.Step() {
		each(statement)
	}
	return cmp.Or(statement.Err(), statement.Close())
}
