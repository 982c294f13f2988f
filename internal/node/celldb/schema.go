package celldb

import (
	"errors"

	"github.com/ncruces/go-sqlite3"
)

// run runs one of Sluice's own statements, and calls each for its rows until that returns false.
func (c *conn) run(query string, each func(*sqlite3.Stmt) bool, args ...any) error {
	statement, err := c.statement(query)
	if err != nil {
		return err
	}
	for i, arg := range args {
		if err := bind(statement, i+1, arg); err != nil {
			return err
		}
	}
	for statement.Step() && (each == nil || each(statement)) {
	}
	err = statement.Err()
	if reset := statement.Reset(); err == nil {
		err = reset
	}
	if len(args) > 0 {
		err = errors.Join(err, statement.ClearBindings())
	}
	return err
}

func bind(statement *sqlite3.Stmt, i int, arg any) error {
	switch arg := arg.(type) {
	case int64:
		return statement.BindInt64(i, arg)
	case bool:
		return statement.BindBool(i, arg)
	case string:
		return statement.BindText(i, arg)
	case []byte:
		return statement.BindBlob(i, arg)
	}
	return errors.New("a value of a type that Sluice does not store")
}

// number runs a statement, and returns the first column of its first row, or zero.
func (c *conn) number(query string, args ...any) (n int64, err error) {
	err = c.run(query, func(row *sqlite3.Stmt) bool {
		n = row.ColumnInt64(0)
		return false
	}, args...)
	return n, err
}
