package celldb

import (
	"cmp"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// Impact says what a session has done to the data that the app can see.
type Impact struct {
	// Migrations is that of Migrate, and the tails are as in cellops.Origin.
	Migrations                cellops.Impact
	OtherTails, ChangingHeads cellops.MigrationTails
	// Changed says that RunApp or Exec has changed the app's tables, or its timers or mail.
	Changed bool
	// MovedMail says that a letter was sent or had, or a delivery noted.
	MovedMail bool
}

// Impact may be called after Finish.
func (s *Session) Impact() Impact {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.impact
}

// appRun counts what happens during one RunApp, to tell the app's writes from those that Sluice makes meanwhile.
type appRun struct {
	running bool
	// rowsBefore is the connection's count of changed rows at the start, and ownRows counts those since that were Sluice's.
	rowsBefore, ownRows int64
	// scheduled says that the app has sent a letter, or set or cancelled a timer.
	scheduled bool
}

func (r appRun) wroteRows(c *conn) bool { return c.raw.TotalChanges()-r.rowsBefore > r.ownRows }

// hidingChanges runs f, which is no statement of the app's and so must not show in changes(), and counts the rows that it changes.
func (c *conn) hidingChanges(f func(*conn) error) (rows int64, _ error) {
	before, last := c.raw.TotalChanges(), c.raw.Changes()
	err := f(c)
	c.machine.setChanges(last)
	return c.raw.TotalChanges() - before, err
}

// beginRun is called before the app's code.
func (s *Session) beginRun(c *conn) (err error) {
	s.run = appRun{running: true, rowsBefore: c.raw.TotalChanges()}
	c.machine.setChanges(0)
	if err := c.raw.CacheFlush(); err != nil { // What Sluice has written so far must not pass for the app's.
		return err
	}
	c.policy.appDDL, s.content.watched, s.content.altered = false, true, false
	c.times, err = timeFormOf(c)
	return err
}

// endRun works out whether the app's code has changed anything. Its cursors must be closed.
func (s *Session) endRun(c *conn) (err error) {
	changed := s.run.scheduled || s.run.wroteRows(c)
	// SQLite also counts a row that gets the values it had, and one that a savepoint takes back. Its pages show the truth.
	// The commit does not write them again, so this adds only a comparison.
	if changed {
		err = s.showPages(c)
		changed = s.content.altered
	}
	if !changed && err == nil && c.policy.appDDL {
		changed, err = s.changedSchema(c)
	}
	s.run.running, s.content.watched = false, false
	s.impact.Changed = s.impact.Changed || changed
	return err
}

// showPages has SQLite write the pages that it has changed, until one is seen to differ.
func (s *Session) showPages(c *conn) error {
	if err := c.raw.CacheFlush(); err != nil || s.content.altered || !s.run.wroteRows(c) || !s.mayHaveVirtualTables(c) {
		return err
	}
	return cmp.Or(c.flushVirtualTables(), c.raw.CacheFlush())
}

// unwatched runs f, whose pages are not to pass for the app's. They do while a statement is under way, since SQLite holds back the pages that it is on.
func (s *Session) unwatched(c *conn, f func() error) error {
	if !s.content.watched || s.content.altered || s.run.scheduled || s.forApp.Load() > 0 || c.isMidStatement() {
		return f()
	}
	if err := s.showPages(c); err != nil {
		return err
	}
	s.content.watched = false
	defer func() { s.content.watched = true }()
	return cmp.Or(f(), c.raw.CacheFlush())
}

func (c *conn) isMidStatement() bool {
	for statement := range c.raw.Stmts() {
		if statement.Busy() {
			return true
		}
	}
	return false
}

// own runs f, which is Sluice's own work on a feature's tables.
func (s *Session) own(c *conn, t Tables, f func(SQL) error) error {
	if !s.run.running && !t.MovesMail {
		return f(SQL{c, t.Feature})
	}
	rows, err := c.hidingChanges(func(c *conn) error { return f(SQL{c, t.Feature}) })
	s.run.ownRows += rows
	s.impact.MovedMail = s.impact.MovedMail || t.MovesMail && rows > 0
	return err
}

// ForApp runs f, whose writes to Sluice's own tables the app has asked for and will notice, such as setting its timer.
func (s *Session) ForApp(f func() error) error {
	s.forApp.Add(1)
	defer s.forApp.Add(-1)
	before := s.RowsChanged()
	err := f()
	if s.RowsChanged() != before {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.run.scheduled = true
	}
	return err
}
