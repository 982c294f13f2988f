package celldb

import "github.com/ncruces/go-sqlite3"

const createTimers = `
	CREATE TABLE _sluice_timers(name TEXT UNIQUE, due INTEGER, failures INTEGER, payload BLOB);
	CREATE INDEX _sluice_timers_due ON _sluice_timers(due)`

// OwnTimers begins the names of the timers that Sluice sets for itself, and TaskTimers of the one that each started task has.
const (
	OwnTimers  = reservedPrefix + ":"
	TaskTimers = OwnTimers + "task:"
)

// Timer is a call that a cell has asked for.
type Timer struct {
	Name string
	// Due is in Unix milliseconds, and above zero.
	Due      int64
	Failures int64
	Payload  []byte
}

// SetTimer replaces any timer of the same name.
func (s *Session) SetTimer(t Timer) error {
	return s.write(timers, func(c *conn) error {
		return c.run(`INSERT OR REPLACE INTO _sluice_timers VALUES (?, ?, ?, ?)`, nil, t.Name, t.Due, t.Failures, t.Payload)
	})
}

// HastenTimer sets a timer with no payload, unless it is due by then already.
func (s *Session) HastenTimer(name string, due int64) error {
	return s.write(timers, func(c *conn) error {
		return c.run(`INSERT INTO _sluice_timers VALUES (?1, ?2, 0, NULL) ON CONFLICT DO UPDATE SET due = ?2 WHERE due > ?2`, nil, name, due)
	})
}

// hastened is the due time of failed work whose wait has been cut short.
const hastened int64 = 1

// Hastened reports whether HastenFailedTimers has made the timer due.
func (t Timer) Hastened() bool { return t.Due == hastened && t.Failures > 0 }

// HastenFailedTimers makes those due at once that have failed, and would be due between now and latest.
func (s *Session) HastenFailedTimers(now, latest int64) error {
	return s.read(timers, func(c *conn) error {
		const failed = ` WHERE due > ?1 AND due <= ?2 AND failures > 0`
		if found, err := c.number(`SELECT 1 FROM _sluice_timers`+failed, now, latest); found == 0 {
			return err
		}
		s.touched |= timers
		return c.run(`UPDATE _sluice_timers SET due = ?3`+failed, nil, now, latest, hastened)
	})
}

// CancelTimer removes a timer, if there is one.
func (s *Session) CancelTimer(name string) error {
	return s.read(timers, func(c *conn) error {
		s.touched |= timers
		return c.run(`DELETE FROM _sluice_timers WHERE name = ?`, nil, name)
	})
}

// NextTimer returns the earliest timer, or the zero Timer.
func (s *Session) NextTimer() (Timer, error) {
	return s.findTimer(`SELECT name, due, failures, payload FROM _sluice_timers ORDER BY due LIMIT 1`)
}

// Timer returns the timer of a name, or the zero Timer.
func (s *Session) Timer(name string) (Timer, error) {
	return s.findTimer(`SELECT name, due, failures, payload FROM _sluice_timers WHERE name = ?`, name)
}

func (s *Session) findTimer(query string, args ...any) (t Timer, err error) {
	err = s.read(timers, func(c *conn) error {
		return c.run(query, func(row *sqlite3.Stmt) bool {
			t = Timer{row.ColumnText(0), max(row.ColumnInt64(1), 1), row.ColumnInt64(2), row.ColumnBlob(3, nil)}
			return false
		}, args...)
	})
	return t, err
}

// TouchedTimers reports whether the session may have changed a timer.
func (s *Session) TouchedTimers() bool { return s.hasTouched(timers) }

func (s *Session) hasTouched(f feature) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.touched&f != 0
}
