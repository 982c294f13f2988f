package celldb

import (
	"cmp"
	"context"
	"database/sql/driver"
	"io"
	"reflect"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// cursor is one run of a statement, which is interrupted when ctx ends.
type cursor struct {
	statement *sqlite3.Stmt
	ctx       context.Context
	times     timeForm
	// declared and stored have an entry for each column, from the first row on. stored is the present row.
	declared []reading
	stored   []any
}

func (c *cursor) columns() []string {
	names := make([]string, c.statement.ColumnCount())
	for i := range names {
		names[i] = c.statement.ColumnName(i)
	}
	return names
}

// step returns io.EOF after the last row.
func (c *cursor) step() error {
	raw := c.statement.Conn()
	defer raw.SetInterrupt(raw.SetInterrupt(c.ctx))
	if c.statement.Step() {
		return nil
	}
	return cmp.Or(c.statement.Err(), io.EOF)
}

// next copies a row out of SQLite's memory, which goes on to other cells while the app may still have the row.
func (c *cursor) next(row []driver.Value) error {
	if err := c.step(); err != nil {
		return err
	}
	if c.stored == nil {
		c.stored, c.declared = make([]any, len(row)), make([]reading, len(row))
		for i := range row {
			c.declared[i] = c.times.reading(c.statement.ColumnDeclType(i))
		}
	}
	if err := c.copyRow(c.stored); err != nil {
		return err
	}
	for i, stored := range c.stored {
		row[i] = c.times.read(stored, c.declared[i])
	}
	return nil
}

// copyRow copies the present row as SQLite has it.
func (c *cursor) copyRow(row []any) error {
	for i := range row {
		row[i] = noBytes // The library appends a blob to what is there, and would leave an empty one nil.
	}
	return c.statement.Columns(row...)
}

var noBytes any = []byte{}

// declaration returns a column's type as its table has it, and whether that forbids NULL.
func (c *cursor) declaration(column int) (declared string, notNull bool) {
	s := c.statement
	name := s.ColumnOriginName(column)
	if name == "" {
		return s.ColumnDeclType(column), false
	}
	declared, _, notNull, _, autoincrement, _ := s.Conn().TableColumnMetadata(s.ColumnDatabaseName(column), s.ColumnTableName(column), name) // It is no table's.
	return declared, notNull || autoincrement
}

// typeName leaves out a size, as in VARCHAR(10).
func (c *cursor) typeName(column int) string {
	name, _ := c.declaration(column)
	if open := strings.LastIndexByte(name, '('); open >= 0 && strings.HasSuffix(name, ")") {
		name = name[:open]
	}
	return strings.ToUpper(strings.TrimSpace(name))
}

// scanType goes by the present row, if there is one.
func (c *cursor) scanType(column int) reflect.Type {
	declaration, _ := c.declaration(column)
	if c.stored == nil || !c.statement.Busy() {
		return typeOfDeclared(declaration)
	}
	return scanType(c.stored[column], typeOfDeclared(declaration))
}
