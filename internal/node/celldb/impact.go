package celldb

import (
	"regexp"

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
	hidden    hiddenChanges
}

// hiddenChanges is the count of rows in the app's last write, once Sluice's own statements have taken its place in the connection.
type hiddenChanges struct {
	set  bool
	rows int64
	// total and last are the connection's counts as Sluice left them. The app's next write changes one, unless both it and Sluice's changed no row.
	total, last int64
}

// appChanges is SQL's changes(), for which a call to the library is no statement.
func (s *Session) appChanges(c *conn) int64 {
	if h := s.run.hidden; h.set && c.raw.TotalChanges() == h.total && c.raw.Changes() == h.last {
		return h.rows
	}
	return c.changesSince(s.changesBefore)
}

// hidingChanges runs f, which is no statement of the app's, and counts the rows that it changes.
func (s *Session) hidingChanges(c *conn, f func(*conn) error) (rows int64, _ error) {
	before, lastChanges := c.raw.TotalChanges(), s.appChanges(c)
	err := f(c)
	s.run.hidden = hiddenChanges{set: true, rows: lastChanges, total: c.raw.TotalChanges(), last: c.raw.Changes()}
	return s.run.hidden.total - before, err
}

// mayWriteRows goes by a statement's first word, since a change of schema may have any of them later.
var mayWriteRows = regexp.MustCompile(`(?is)\A(?:[\s;]|--[^\n]*\n|/\*(?:[^*]|\*+[^*/])*\*+/)*(?:insert|update|delete|replace|with)\b`)

// appRan notes SQL of the app's that has run and is not known to be read-only. It is for the write that the counts do not show.
func (s *Session) appRan(sql string) {
	if s.run.hidden.masksEmptyWrite() && mayWriteRows.MatchString(sql) {
		s.run.hidden.set = false
	}
}

// masksEmptyWrite reports whether a write of no rows would change the app's count, and none of the connection's.
func (h hiddenChanges) masksEmptyWrite() bool { return h.set && h.last == 0 && h.rows != 0 }

// appScript runs the app's statements, each of which must see changes() as the one before has left it.
func (s *Session) appScript(c *conn, statements string) error {
	if !s.run.hidden.masksEmptyWrite() {
		return c.script(statements)
	}
	return c.stepwise(statements, func(sql string, readOnly bool) {
		if !readOnly {
			s.appRan(sql)
		}
	})
}

// beginRun is called before the app's code.
func (s *Session) beginRun(c *conn) error {
	s.run = appRun{running: true, rowsBefore: c.raw.TotalChanges()}
	c.policy.appDDL, s.content.watched, s.content.altered = false, true, false
	return nil
}

// endRun works out whether the app's code has changed anything. Its cursors must be closed.
func (s *Session) endRun(c *conn) (err error) {
	changed := s.run.scheduled || c.raw.TotalChanges()-s.run.rowsBefore > s.run.ownRows
	// SQLite also counts a row that gets the values it had, and one that a savepoint takes back. Its pages show the truth, unless
	// a virtual table is holding writes in memory. The commit does not write them again, so this adds only a comparison.
	// If Sluice has written too, its pages differ, and the count decides.
	if changed && s.found.stamp().features&virtualTables == 0 && !c.policy.madeVirtualTable {
		err = c.raw.CacheFlush()
		changed = s.content.altered
	}
	if !changed && err == nil && c.policy.appDDL {
		changed, err = s.changedSchema(c)
	}
	s.run.running, s.content.watched = false, false
	s.impact.Changed = s.impact.Changed || changed
	return err
}

// own runs f, which is Sluice's own work on a feature's tables.
func (s *Session) own(c *conn, tables feature, f func(*conn) error) error {
	ofMail := tables&mailFeatures != 0
	if !s.run.running && !ofMail {
		return f(c)
	}
	rows, err := s.hidingChanges(c, f)
	s.run.ownRows += rows
	s.run.scheduled = s.run.scheduled || tables == mail && rows > 0 // During a run, only the app's Post writes there.
	s.impact.MovedMail = s.impact.MovedMail || ofMail && rows > 0
	return err
}

// mailFeatures are those whose tables say which letters a cell has sent and had.
const mailFeatures = mail | senders

// ForApp runs f, whose writes to Sluice's own tables the app has asked for and will notice, such as setting its timer.
func (s *Session) ForApp(f func() error) error {
	before := s.RowsChanged()
	err := f()
	if s.RowsChanged() != before {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.run.scheduled = true
	}
	return err
}
