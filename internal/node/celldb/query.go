package celldb

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// Query runs an operator's statement, which must not write, and returns up to about maxBytes of its rows.
// It is interrupted when ctx ends.
func (s *Session) Query(ctx context.Context, query string, maxBytes int) (cellops.Result, error) {
	result := cellops.Result{Rows: [][]json.RawMessage{}}
	err := s.asOperator(ctx, query, func(statement *sqlite3.Stmt) (err error) {
		if !statement.ReadOnly() {
			return errors.New("a query must not write")
		}
		for i := range statement.ColumnCount() {
			result.Columns = append(result.Columns, statement.ColumnName(i))
		}
		for statement.Step() {
			row := make([]json.RawMessage, len(result.Columns))
			for i := range row {
				if row[i], err = json.Marshal(columnValue(statement, i)); err != nil {
					return err
				}
				maxBytes -= len(row[i]) + 1
			}
			if result.Truncated = maxBytes < 0; result.Truncated {
				break
			}
			result.Rows = append(result.Rows, row)
		}
		return statement.Err()
	})
	return result, err
}

// columnValue returns a value that JSON can carry.
func columnValue(row *sqlite3.Stmt, i int) any {
	switch row.ColumnType(i) {
	case sqlite3.NULL:
		return nil
	case sqlite3.INTEGER:
		return row.ColumnInt64(i)
	case sqlite3.BLOB:
		return fmt.Sprintf("x'%x'", row.ColumnRawBlob(i))
	case sqlite3.FLOAT:
		if f := row.ColumnFloat(i); !math.IsInf(f, 0) {
			return f
		}
	case sqlite3.TEXT:
		if text := row.ColumnRawText(i); !utf8.Valid(text) { // JSON would show each wrong byte as the same character.
			return fmt.Sprintf("CAST(x'%x' AS TEXT)", text)
		}
	}
	return row.ColumnText(i)
}

// Describe counts the cell's migrations, timers, tasks, mail, sockets and rows. Wake is when the app's first timer is due.
func (s *Session) Describe() (cellops.Details, error) {
	details := cellops.Details{Migrations: s.Migrations(), Tables: []cellops.Table{}}
	err := s.use(func(c *conn) error {
		c.policy.tainted = true // It keeps a statement for each table.
		var names []string
		err := c.run(`SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0 AND name NOT GLOB 'sqlite_*' ORDER BY name`,
			func(row *sqlite3.Stmt) bool {
				names = append(names, row.ColumnText(0))
				return true
			})
		for _, name := range names {
			rows, counting := c.number(`SELECT count(*) FROM ` + sqlite3.QuoteIdentifier(name))
			err = errors.Join(err, counting)
			switch {
			case name == featureTables[timers].table:
				err = errors.Join(err, c.describeTimers(&details))
			case name == featureTables[mail].table:
				rows, counting = c.number(`SELECT count(*) FROM _sluice_mail WHERE ` + isWaiting)
				details.Mail, err = int(rows), errors.Join(err, counting)
			case name == featureTables[sockets].table:
				details.Sockets = int(rows)
			case !isReserved(name):
				details.Tables = append(details.Tables, cellops.Table{Name: name, Rows: rows})
			}
		}
		return err
	})
	return details, err
}

func (c *conn) describeTimers(details *cellops.Details) error {
	const ofApp = ` FILTER (WHERE name NOT GLOB '` + OwnTimers + `*')`
	return c.run(`SELECT count(*)`+ofApp+`, min(due)`+ofApp+`, sum(name GLOB '`+TaskTimers+`*') FROM _sluice_timers`, func(row *sqlite3.Stmt) bool {
		details.Timers, details.Wake, details.Tasks = row.ColumnInt(0), row.ColumnInt64(1), row.ColumnInt(2)
		return false
	})
}
