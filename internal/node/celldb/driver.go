package celldb

import (
	"cmp"
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
)

// appConn is a connection as database/sql, and so the app, sees it. It is its own
// connector. Everything goes through the session, which owns the real transaction.
type appConn struct{ *conn }

// compiled and cursor are the parts of the SQLite library's driver that are used.
type (
	compiled interface {
		driver.Stmt
		driver.StmtQueryContext
		driver.NamedValueChecker
		ClearBindings() error
		BindCount() int
		BindName(parameter int) string
	}
	cursor interface {
		driver.RowsColumnTypeDatabaseTypeName
		driver.RowsColumnTypeNullable
		driver.RowsColumnTypeScanType
	}
)

var (
	errUnsupported = errors.New("not supported on a cell's database")
	errNoArgument  = errors.New("a parameter has no argument")
)

// prepared is a compiled statement and the names of its parameters. A plain ? has the empty name.
type prepared struct {
	compiled
	parameters []string
}

// check fails if a parameter would be left NULL. database/sql counts arguments only if all parameters are plain.
func (p prepared) check(args []driver.NamedValue) error {
	for i, name := range p.parameters {
		byPlace := i < len(args) && args[i].Name == ""
		if !byPlace && !slices.ContainsFunc(args, func(arg driver.NamedValue) bool { return len(name) > 1 && name[1:] == arg.Name }) {
			return fmt.Errorf("%w: %s", errNoArgument, cmp.Or(name, fmt.Sprint("number ", i+1)))
		}
	}
	return nil
}

func (c appConn) Connect(context.Context) (driver.Conn, error) { return c, nil }
func (c appConn) Driver() driver.Driver                        { return c }
func (appConn) Open(string) (driver.Conn, error)               { return nil, errUnsupported }
func (appConn) Close() error                                   { return nil }
func (c appConn) Begin() (driver.Tx, error)                    { return c, nil }
func (appConn) Commit() error                                  { return errAppEndedTx }
func (appConn) Rollback() error                                { return errAppEndedTx }

// CheckNamedValue leaves arguments to the statement: ExecContext takes none.
func (appConn) CheckNamedValue(*driver.NamedValue) error { return nil }

// ExecContext runs scripts of several statements. A single one is better compiled and kept.
func (c appConn) ExecContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Result, error) {
	if len(args) > 0 || !strings.Contains(query, ";") {
		return nil, driver.ErrSkip
	}
	return c.session.exec(func(conn *conn) error {
		conn.raw.SetInterrupt(either{conn.session.ctx, ctx})
		if err := conn.script(query); err != nil {
			return err
		}
		conn.session.pool.statements.note(query)
		return nil
	})
}

func (c appConn) Prepare(query string) (driver.Stmt, error) {
	statement := &appStmt{session: c.session, query: query}
	return statement, c.session.asApp(func(c *conn) error {
		if cached, ok := c.app[query]; ok && !c.policy.sawDDL {
			delete(c.app, query)
			statement.compiled = cached
		} else {
			fresh, err := c.driver.PrepareContext(c.session.ctx, query)
			if err != nil {
				return err
			}
			c.session.pool.statements.note(query)
			p := &statement.compiled
			if p.compiled, ok = fresh.(compiled); !ok {
				return errUnsupported
			}
			for i := range p.BindCount() {
				p.parameters = append(p.parameters, p.BindName(i+1))
			}
		}
		statement.inputs = statement.compiled.NumInput()
		return nil
	})
}

// either is a context that SQLite sees as ended once the session's or the statement's has.
type either struct {
	context.Context
	statement context.Context
}

func (e either) Err() error {
	if err := e.Context.Err(); err != nil {
		return err
	}
	return e.statement.Err()
}

type result struct{ id, rows int64 }

func (r result) LastInsertId() (int64, error) { return r.id, nil }
func (r result) RowsAffected() (int64, error) { return r.rows, nil }

func (s *Session) exec(f func(*conn) error) (driver.Result, error) {
	var r result
	err := s.asApp(func(c *conn) error {
		before := c.raw.TotalChanges()
		err := f(c)
		r = result{c.raw.LastInsertRowID(), c.changesSince(before)}
		return err
	})
	return r, err
}

// appStmt is a compiled statement on loan from the connection's cache.
type appStmt struct {
	session  *Session
	query    string
	compiled prepared
	inputs   int
}

func (s *appStmt) NumInput() int                              { return s.inputs }
func (s *appStmt) CheckNamedValue(v *driver.NamedValue) error { return s.compiled.CheckNamedValue(v) }
func (*appStmt) Exec([]driver.Value) (driver.Result, error)   { return nil, errUnsupported }
func (*appStmt) Query([]driver.Value) (driver.Rows, error)    { return nil, errUnsupported }

func (s *appStmt) Close() error {
	return s.session.use(func(c *conn) error {
		if _, twin := c.app[s.query]; twin || c.policy.sawDDL {
			return s.compiled.Close()
		}
		if len(c.app) >= maxCachedStatements {
			c.forgetAppStatements()
		}
		c.app[s.query] = s.compiled
		return nil
	})
}

// start binds the arguments. If one fails, the library leaves those before it bound, for the next cell to read.
func (s *appStmt) start(ctx context.Context, args []driver.NamedValue) (driver.Rows, error) {
	if err := s.compiled.check(args); err != nil {
		return nil, err
	}
	rows, err := s.compiled.QueryContext(either{s.session.ctx, ctx}, args)
	if err != nil {
		return nil, errors.Join(err, s.compiled.ClearBindings())
	}
	return rows, nil
}

// ExecContext steps through a query, because the library's own would reset last_insert_rowid() first.
func (s *appStmt) ExecContext(ctx context.Context, args []driver.NamedValue) (driver.Result, error) {
	return s.session.exec(func(*conn) error {
		rows, err := s.start(ctx, args)
		if err != nil {
			return err
		}
		row := make([]driver.Value, len(rows.Columns()))
		for err == nil {
			err = rows.Next(row)
		}
		closing := rows.Close()
		if errors.Is(err, io.EOF) {
			return closing
		}
		return err
	})
}

func (s *appStmt) QueryContext(ctx context.Context, args []driver.NamedValue) (driver.Rows, error) {
	result := &appRows{session: s.session}
	return result, s.session.asApp(func(*conn) error {
		rows, err := s.start(ctx, args)
		if err != nil {
			return err
		}
		var ok bool
		if result.cursor, ok = rows.(cursor); !ok {
			return errUnsupported
		}
		result.columns = rows.Columns()
		return nil
	})
}

type appRows struct {
	session *Session
	cursor  cursor
	columns []string
}

func (r *appRows) Columns() []string { return r.columns }

func (r *appRows) Next(row []driver.Value) error {
	return r.session.asApp(func(*conn) error { return r.cursor.Next(row) })
}

func (r *appRows) Close() error {
	return r.session.asApp(func(*conn) error { return r.cursor.Close() })
}

// describe runs f unless the session has failed, which the next row then reports.
func (r *appRows) describe(f func()) {
	_ = r.session.asApp(func(*conn) error {
		f()
		return nil
	})
}

func (r *appRows) ColumnTypeDatabaseTypeName(i int) (name string) {
	r.describe(func() { name = r.cursor.ColumnTypeDatabaseTypeName(i) })
	return name
}

func (r *appRows) ColumnTypeNullable(i int) (nullable, known bool) {
	r.describe(func() { nullable, known = r.cursor.ColumnTypeNullable(i) })
	return nullable, known
}

func (r *appRows) ColumnTypeScanType(i int) reflect.Type {
	scanType := reflect.TypeFor[any]()
	r.describe(func() { scanType = r.cursor.ColumnTypeScanType(i) })
	return scanType
}
