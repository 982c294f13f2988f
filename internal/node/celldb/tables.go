package celldb

import (
	"cmp"
	"errors"
	"math/bits"

	"github.com/ncruces/go-sqlite3"
)

// Feature is a bit in a file's header, which shows that the file has some of Sluice's own tables. It can also be a set of them.
type Feature uint8

// The bits are stored.
const (
	Requests Feature = 1 << iota
	Timers
	Sockets
	Mail
	Senders
	// fixedTimes is a view, which marks the fixedForm.
	fixedTimes
	Feed

	// virtualTables marks a cell in which the app has one.
	virtualTables Feature = 1 << 7
)

// Tables are some of Sluice's own, which are made together when a cell first needs them. Their names start with _sluice.
type Tables struct {
	// Name is that of one, and Create makes them all.
	Name, Create string
	// Feature lets a session know without any SQL whether its cell has the tables. It is zero for those that only SQL.Require makes.
	Feature Feature
	// InNewCells has every cell begin with the tables. InExports has the table of that Name exported and imported with the app's.
	InNewCells, InExports bool
	// MovesMail says that a change to their rows is one for Impact.MovedMail.
	MovesMail bool
}

// Read runs f if the cell has the tables. f may change their rows, and calls SQL.Touch if Touched is to show that.
func (s *Session) Read(t Tables, f func(SQL) error) error {
	return s.use(func(c *conn) error {
		if found, err := s.has(c, t); !found {
			return err
		}
		return s.unwatched(c, func() error { return s.own(c, t, f) })
	})
}

// Write runs f, once the cell has the tables.
func (s *Session) Write(t Tables, f func(SQL) error) error {
	return s.use(func(c *conn) error {
		defer c.raw.SetLastInsertRowID(c.raw.LastInsertRowID())
		s.touched |= t.Feature
		return s.unwatched(c, func() error {
			found, err := s.has(c, t)
			if !found && err == nil {
				err = s.makeTables(c, t)
			}
			if err != nil {
				return err
			}
			return s.own(c, t, f)
		})
	})
}

// MayHave is false if the cell lacked the tables when the session began. It runs no SQL.
func (s *Session) MayHave(t Tables) bool { return s.found.stamp().features&t.Feature != 0 }

// Touched reports whether the session may have changed the tables.
func (s *Session) Touched(t Tables) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.touched&t.Feature != 0
}

// Tallied is SQL.Tallied outside Read and Write.
func (s *Session) Tallied(t Tables) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tally(t.Feature).sum
}

// Noted returns what SQL.Note was given.
func (s *Session) Noted(t Tables) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tally(t.Feature).keys
}

// tally is what a session keeps for a feature.
type tally struct {
	sum  int64
	keys []string
}

func (s *Session) tally(f Feature) *tally { return &s.tallies[bits.TrailingZeros8(uint8(f))] }

// has reports whether the cell has tables that have a Feature.
func (s *Session) has(c *conn, t Tables) (bool, error) {
	if found := s.MayHave(t); found || s.added&t.Feature == 0 {
		return found, nil
	}
	return c.hasTable(t.Name) // A savepoint may have undone their creation.
}

// addFirstTables gives a file those of the tables InNewCells that it lacks.
func (s *Session) addFirstTables() (err error) {
	for _, t := range s.pool.catalog {
		if t.InNewCells && err == nil {
			err = s.Write(t, func(SQL) error { return nil })
		}
	}
	return err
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
	s.added |= t.Feature
	s.made = append(s.made, t)
	return c.raw.Exec(t.Create)
}

// requireTables makes them unless the cell has them.
func (s *Session) requireTables(c *conn, t Tables) error {
	if found, err := c.hasTable(t.Name); found || err != nil {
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

// hasTable looks in the schema.
func (c *conn) hasTable(name string) (bool, error) {
	found, err := c.number(`SELECT 1 FROM sqlite_schema WHERE name = ?`, name)
	return found == 1, err
}

func (c *conn) ifTable(name string, f func() error) error {
	if found, err := c.hasTable(name); !found {
		return err
	}
	return f()
}

// IsCorrupt reports whether one of Sluice's own statements has failed because of what the file holds, and so would fail again.
func IsCorrupt(err error) bool {
	return errors.Is(err, sqlite3.CORRUPT) || errors.Is(err, sqlite3.NOTADB) || errors.Is(err, sqlite3.ERROR)
}
