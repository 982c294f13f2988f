package celldb

import (
	"context"
	"errors"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// ErrTooManyRows is from QueryRows.
var ErrTooManyRows = errors.New("its rows are too large")

// QueryRows is Query that keeps the values' types, and fails rather than leave a row out.
func (s *Session) QueryRows(ctx context.Context, query string, maxBytes int) (columns []string, rows cellops.Rows, err error) {
	columns, err = s.read(ctx, query, func(statement *sqlite3.Stmt) error {
		for statement.Step() {
			for i := range statement.ColumnCount() {
				if rows = rows.With(typedValue(statement, i)); len(rows) > maxBytes {
					return ErrTooManyRows
				}
			}
		}
		return statement.Err()
	})
	return columns, rows, err
}

// QueryColumns checks an operator's statement without running it, and returns the names of its columns.
func (s *Session) QueryColumns(ctx context.Context, query string) ([]string, error) {
	return s.read(ctx, query, func(*sqlite3.Stmt) error { return nil })
}

// HasRow reports whether an operator's statement returns any.
func (s *Session) HasRow(ctx context.Context, query string) (found bool, err error) {
	_, err = s.read(ctx, query, func(statement *sqlite3.Stmt) error {
		found = statement.Step()
		return statement.Err()
	})
	return found, err
}

// read compiles an operator's statement, which must not write, for f to run. It returns the names of its columns.
func (s *Session) read(ctx context.Context, query string, f func(*sqlite3.Stmt) error) (columns []string, err error) {
	err = s.asOperator(ctx, query, func(statement *sqlite3.Stmt) error {
		if !statement.ReadOnly() {
			return errors.New("a query must not write")
		}
		for i := range statement.ColumnCount() {
			columns = append(columns, statement.ColumnName(i))
		}
		return f(statement)
	})
	return columns, err
}

// typedValue returns one that lasts until the statement's next step.
func typedValue(row *sqlite3.Stmt, i int) any {
	switch row.ColumnType(i) {
	case sqlite3.INTEGER:
		return row.ColumnInt64(i)
	case sqlite3.FLOAT:
		return row.ColumnFloat(i)
	case sqlite3.TEXT:
		return row.ColumnText(i)
	case sqlite3.BLOB:
		return row.ColumnRawBlob(i)
	}
	return nil
}

// LacksName reports whether a statement has failed for a table or a column that another cell may have. SQLite has no code for that.
func LacksName(err error) bool {
	return err != nil && (strings.Contains(err.Error(), "no such table") || strings.Contains(err.Error(), "no such column"))
}
