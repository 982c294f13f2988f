package celldb

import (
	"context"
	"database/sql"
	"errors"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// Exec runs an operator's statement, which must write, under the rules for an app's. It
// returns how many rows that changed, those of triggers and cascades too. It is interrupted when ctx ends.
func (s *Session) Exec(ctx context.Context, statement string) (rows int64, err error) {
	before := s.RowsChanged()
	broken := s.RunApp(func(*sql.Tx) {
		err = s.asOperator(ctx, statement, func(compiled *sqlite3.Stmt) error {
			if compiled.ReadOnly() {
				return errors.New("the statement writes nothing: use cell query")
			}
			return s.conn.execOrConvert(compiled, statement)
		})
		rows = s.RowsChanged() - before
	})
	if err == nil {
		err = broken
	}
	return rows, err
}

// asOperator compiles text, which must be one statement, for f to run until ctx ends.
func (s *Session) asOperator(ctx context.Context, text string, f func(*sqlite3.Stmt) error) error {
	return s.asApp(func(c *conn) error {
		c.raw.SetInterrupt(either{s.ctx, ctx})
		if slow := slowPatterns(text); len(slow) > 0 {
			done, err := c.interruptPatterns(either{s.ctx, ctx}, slow)
			if err != nil {
				return err
			}
			defer done()
		}
		if maySearch.MatchString(text) {
			if err := c.searchLinearly(s.pool.limits.MemoryBytes); err != nil {
				return err
			}
		}
		if err := c.loadVectorsFor(text); err != nil {
			return err
		}
		statement, tail, err := c.raw.Prepare(text)
		if err != nil {
			return err
		}
		defer statement.Close()
		if statement == nil || strings.Trim(tail, "; \t\r\n") != "" {
			return errors.New("want one statement")
		}
		if statement.BindCount() > 0 {
			return errNoArgument
		}
		return f(statement)
	})
}
