package celldb

import (
	"cmp"
	"errors"

	"github.com/ncruces/go-sqlite3"
)

// Tables are some of Sluice's own, which are made together when a cell first needs them.
type Tables struct {
	// table is the name of one, and create makes them all.
	table, create string
	// feature is zero for tables that the stamp does not show.
	feature feature
}

// LateTablesError ends a session in which the app has suffered from tables that Sluice made in its transaction: after any change
// of schema, SQLite's ROLLBACK TO aborts every open query. The app is to run again, in a session that is told to make them first.
type LateTablesError struct{ Tables []Tables }

func (*LateTablesError) Error() string {
	return "a savepoint was rolled back under an open query, after Sluice had added a table to the cell: the handler runs again"
}

// MakeFirst has RunApp make tables before it calls the app.
func (s *Session) MakeFirst(tables []Tables) { s.toMake = tables }

// makeTables is the only way in which Sluice's own are made.
func (s *Session) makeTables(c *conn, t Tables) error {
	s.added |= t.feature
	s.made = append(s.made, t)
	return c.raw.Exec(t.create)
}

// requireTables makes them unless the cell has them.
func (s *Session) requireTables(c *conn, t Tables) error {
	if found, err := c.hasTable(t.table); found || err != nil {
		return err
	}
	return s.makeTables(c, t)
}

// makeFirst leaves the app a transaction of SQLite's in which the schema has not changed. The cell still gets one commit.
func (s *Session) makeFirst() error {
	if len(s.toMake) == 0 {
		return nil
	}
	for _, t := range s.toMake {
		if err := s.use(func(c *conn) error { return s.requireTables(c, t) }); err != nil {
			return err
		}
	}
	return cmp.Or(s.commit(), s.begin())
}

// blameLateTables fails the session if they may have caused an error of the app's. It needs mu.
func (s *Session) blameLateTables(err error) {
	if len(s.made) > 0 && errors.Is(err, sqlite3.ABORT_ROLLBACK) {
		s.failure = &LateTablesError{s.made}
	}
}
