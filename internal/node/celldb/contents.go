package celldb

import (
	"cmp"
	"encoding/binary"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/ncruces/go-sqlite3"
)

// This file reads what a comparison of two releases needs of a copy.

// Columns has the names of the columns of the app's tables, by table.
type Columns map[string][]string

// Columns leaves out generated columns. Of a virtual table it has the shadow tables that have a row for each of its rows.
// The layout of the others depends on the order of the writes.
func (s *Session) Columns() (Columns, error) {
	all := Columns{}
	return all, s.use(func(c *conn) error {
		err := c.run(`SELECT t.name, c.name FROM pragma_table_list t, pragma_table_info(t.name, 'main') c
			WHERE t.schema = 'main' AND t.name NOT GLOB 'sqlite_*' AND t.name NOT GLOB '`+reservedPrefix+`*'
			AND (t.type = 'table' OR t.type = 'shadow' AND (t.name GLOB '*_content' OR t.name GLOB '*_docsize'))`,
			func(row *sqlite3.Stmt) bool {
				all[row.ColumnText(0)] = append(all[row.ColumnText(0)], row.ColumnText(1))
				return true
			})
		return cmp.Or(err, c.showVectorsByRows(all))
	})
}

// Row is valid only during the call that it is given to.
type Row struct{ statement *sqlite3.Stmt }

// Sum is equal for rows that have the same values.
func (r Row) Sum() uint64 {
	var sum xxhash.Digest
	sum.Reset()
	for i := range r.statement.ColumnCount() {
		var head [9]byte
		head[0] = byte(r.statement.ColumnType(i))
		var data []byte
		if sqlite3.Datatype(head[0]) == sqlite3.INTEGER {
			binary.LittleEndian.PutUint64(head[1:], uint64(r.statement.ColumnInt64(i)))
		} else {
			data = r.statement.ColumnRawBlob(i)
			binary.LittleEndian.PutUint64(head[1:], uint64(len(data)))
		}
		_, _ = sum.Write(head[:]) // A digest cannot fail.
		_, _ = sum.Write(data)
	}
	return sum.Sum64()
}

// Values returns each as nil, an int64, a float64, a string or a []byte.
func (r Row) Values() []any {
	values := make([]any, r.statement.ColumnCount())
	for i := range values {
		switch r.statement.ColumnType(i) {
		case sqlite3.INTEGER:
			values[i] = r.statement.ColumnInt64(i)
		case sqlite3.FLOAT:
			values[i] = r.statement.ColumnFloat(i)
		case sqlite3.TEXT:
			values[i] = r.statement.ColumnText(i)
		case sqlite3.BLOB:
			values[i] = r.statement.ColumnBlob(i, []byte{})
		}
	}
	return values
}

// EachRow reads some columns of a table.
func (s *Session) EachRow(table string, columns []string, each func(Row)) error {
	quoted := make([]string, len(columns))
	for i, name := range columns {
		quoted[i] = sqlite3.QuoteIdentifier(name)
	}
	return s.use(func(c *conn) error {
		return c.run(`SELECT `+strings.Join(quoted, ", ")+` FROM `+sqlite3.QuoteIdentifier(table), func(row *sqlite3.Stmt) bool {
			each(Row{row})
			return true
		})
	})
}

// Measure returns how many statements ran during f, and how many steps SQLite's virtual machine took in them.
// A statement's steps include those of its earlier runs that were not measured. afterEach is called as each ends.
func (s *Session) Measure(f, afterEach func()) (statements, steps int64, err error) {
	err = s.use(func(c *conn) error {
		return c.raw.Trace(sqlite3.TRACE_PROFILE, func(_ sqlite3.TraceEvent, statement, _ any) error {
			statements++
			steps += int64(statement.(*sqlite3.Stmt).Status(sqlite3.STMTSTATUS_VM_STEP, true))
			afterEach()
			return nil
		})
	})
	if err != nil {
		return 0, 0, err
	}
	f()
	err = s.use(func(c *conn) error { return c.raw.Trace(0, nil) }) // A session that has failed closes its connection.
	return statements, steps, err
}
