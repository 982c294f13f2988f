package celldb

import (
	"context"
	"database/sql/driver"
	"errors"
	"io"

	"sluice.dev/sluice/internal/node/app"
)

// Direct runs an app's statements without database/sql, so their values are SQLite's own five types.
type Direct struct{ access access }

// Direct may be called by the function that RunApp runs, which must then call End before it returns.
func (s *Session) Direct() *Direct { return &Direct{access{session: s}} }

// End closes the statements that are still open, and allows no more.
func (d *Direct) End() { d.access.end() }

// Rows is one run of a statement. It is an app.Rows.
type Rows struct {
	statement appStmt
	// loan is nil once the run has ended.
	loan    *loan
	columns []string
	writes  bool
	// hasPaused says that a Read has returned before the statement's end, so that the last one has not seen all that it did.
	hasPaused bool
	row       []any
	result    result
}

// Query begins a statement. If script is set, it also takes several without arguments. They are run at once, and have no rows.
func (d *Direct) Query(query string, args []driver.NamedValue, script bool) (*Rows, error) {
	r := &Rows{statement: appStmt{access: &d.access, query: query, closed: true}}
	err := r.statement.access.use(func(c *conn) (err error) {
		if r.statement.idle, err = r.statement.access.borrow(c, query); err != nil {
			return err
		}
		if r.loan, err = r.statement.start(context.Background(), c, args); err == nil {
			r.columns, r.writes = r.loan.rows.columns(), !r.loan.ReadOnly()
		}
		return err
	})
	if errors.Is(err, errSeveralStatements) {
		if !script || len(args) > 0 {
			return nil, app.ErrSeveralStatements
		}
		var ran driver.Result
		ran, err = (&appConn{r.statement.access}).ExecContext(context.Background(), query, nil)
		r.result, _ = ran.(result)
		r.writes = true
	} else {
		err = app.Harmless(err) // Nothing has run yet.
	}
	r.row = make([]any, len(r.columns))
	return r, err
}

// Columns implements app.Rows.
func (r *Rows) Columns() []string { return r.columns }

// Writes implements app.Rows.
func (r *Rows) Writes() bool { return r.writes }

// Changes implements app.Rows.
func (r *Rows) Changes() (rows, lastRowID int64) { return r.result.rows, r.result.id }

// Read implements app.Rows.
func (r *Rows) Read(each func(row []any) (more bool)) (ended bool, _ error) {
	if r.loan == nil {
		return true, nil
	}
	err := r.statement.access.use(func(c *conn) error {
		before := c.statementRows()
		err := r.loan.rows.nextStored(r.row)
		for ; err == nil; err = r.loan.rows.nextStored(r.row) {
			if !each(r.row) {
				r.hasPaused = true
				return nil
			}
		}
		stopping := r.stop(c)
		r.writes = r.writes && (r.hasPaused || c.policy.appDDL || c.statementRows() != before)
		if !errors.Is(err, io.EOF) {
			return err
		}
		r.result = result{c.raw.LastInsertRowID(), c.changesSince(before)}
		return stopping
	})
	return r.loan == nil || err != nil, err
}

// Close implements app.Rows.
func (r *Rows) Close() error {
	if r.loan == nil {
		return nil
	}
	return r.statement.access.use(r.stop)
}

func (r *Rows) stop(c *conn) error {
	l := r.loan
	r.loan = nil
	return r.statement.stop(c, l)
}

// nextStored is next for values as SQLite has them.
func (c *cursor) nextStored(row []any) error {
	if err := c.step(); err != nil {
		return err
	}
	return c.copyRow(row)
}
