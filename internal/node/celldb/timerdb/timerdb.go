// Package timerdb has the table of a cell's timers. Some are Sluice's own, and a [Group] of those can serve another feature as its records.
package timerdb

import (
	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb"
)

// Tables are in an export too.
var Tables = celldb.Tables{Name: "_sluice_timers", Feature: celldb.Timers, InExports: true, Create: `
	CREATE TABLE _sluice_timers(name TEXT UNIQUE, due INTEGER, failures INTEGER, payload BLOB);
	CREATE INDEX _sluice_timers_due ON _sluice_timers(due)`}

// Table is a cell's timers, as one session has them.
type Table struct{ db *celldb.Session }

// Of runs no SQL.
func Of(db *celldb.Session) Table { return Table{db} }

// Own begins the names of the timers that Sluice sets for itself.
const Own = "_sluice:"

// Restored is set from a restore or an import of the cell until App.OnRestore has succeeded.
const Restored = Own + "restored"

// Runs is set while the cell has runs, for the first that is due. It is stored as due after Parked, as Sluice 0.6.0 has it.
// It has the only name of Sluice's own that HastenOwn leaves out.
const Runs = Own

// Parked is added to the stored time of Runs. It is above any other timer's.
const Parked int64 = 1 << 48

// Timer is a call that a cell has asked for.
type Timer struct {
	Name string
	// Due is in Unix milliseconds, and above zero.
	Due int64
	// Failures counts the tries that have failed. Until one has, it counts down from zero those that were refused.
	Failures int64
	Payload  []byte
}

// Set replaces any timer of the same name.
func (tb Table) Set(t Timer) error {
	if t.Name == Runs {
		t.Due += Parked
	}
	return tb.db.Write(Tables, func(c celldb.SQL) error {
		return c.Run(`INSERT OR REPLACE INTO _sluice_timers VALUES (?, ?, ?, ?)`, nil, t.Name, t.Due, t.Failures, t.Payload)
	})
}

// Hasten sets a timer with no payload, unless it is due by then already.
func (tb Table) Hasten(name string, due int64) error {
	return tb.db.Write(Tables, func(c celldb.SQL) error {
		return c.Run(`INSERT INTO _sluice_timers VALUES (?1, ?2, 0, NULL) ON CONFLICT DO UPDATE SET due = ?2 WHERE due > ?2`, nil, name, due)
	})
}

// hastened is the due time of failed work whose wait has been cut short.
const hastened int64 = 1

// Hastened reports whether HastenFailed has made the timer due.
func (t Timer) Hastened() bool { return t.Due == hastened && t.Failures > 0 }

// HastenFailed makes those due at once that have failed, and would be due between now and latest.
func (tb Table) HastenFailed(now, latest int64) error {
	return tb.db.Read(Tables, func(c celldb.SQL) error {
		const failed = ` WHERE due > ?1 AND due <= ?2 AND failures > 0`
		if found, err := c.Number(`SELECT 1 FROM _sluice_timers`+failed, now, latest); found == 0 {
			return err
		}
		c.Touch()
		return c.Run(`UPDATE _sluice_timers SET due = ?3`+failed, nil, now, latest, hastened)
	})
}

// HastenOwn makes all of Sluice's own timers due by now.
func (tb Table) HastenOwn(now int64) error {
	return tb.db.Read(Tables, func(c celldb.SQL) error {
		const later = ` WHERE` + inGroup + ` AND due > ?3`
		if found, err := c.Number(`SELECT 1 FROM _sluice_timers`+later, Own, Group(Own).end(), now); found == 0 {
			return err
		}
		c.Touch()
		return c.Run(`UPDATE _sluice_timers SET due = ?3`+later, nil, Own, Group(Own).end(), now)
	})
}

// Cancel removes a timer, if there is one.
func (tb Table) Cancel(name string) error {
	return tb.db.Read(Tables, func(c celldb.SQL) error {
		c.Touch()
		return c.Run(`DELETE FROM _sluice_timers WHERE name = ?`, nil, name)
	})
}

// Next returns the earliest timer, or the zero Timer.
func (tb Table) Next() (Timer, error) {
	first, err := tb.find(`SELECT name, due, failures, payload FROM _sluice_timers ORDER BY due LIMIT 1`)
	if first.Due == 0 || first.Name == Runs || err != nil {
		return first, err
	}
	runs, err := tb.Find(Runs)
	if runs.Due != 0 && runs.Due < first.Due {
		return runs, err
	}
	return first, err
}

// Find returns the timer of a name, or the zero Timer.
func (tb Table) Find(name string) (Timer, error) {
	return tb.find(`SELECT name, due, failures, payload FROM _sluice_timers WHERE name = ?`, name)
}

func (tb Table) find(query string, args ...any) (t Timer, err error) {
	err = tb.db.Read(Tables, func(c celldb.SQL) error {
		return c.Run(query, func(row *sqlite3.Stmt) bool {
			t = timerIn(row)
			return false
		}, args...)
	})
	return t, err
}

func timerIn(row *sqlite3.Stmt) Timer {
	return Timer{row.ColumnText(0), max(dueIn(row), 1), row.ColumnInt64(2), row.ColumnBlob(3, nil)}
}

func dueIn(row *sqlite3.Stmt) int64 {
	if string(row.ColumnRawText(0)) == Runs {
		return row.ColumnInt64(1) - Parked
	}
	return row.ColumnInt64(1)
}

// Touched reports whether the session may have changed a timer.
func (tb Table) Touched() bool { return tb.db.Touched(Tables) }

// OfApp counts the app's timers, and returns when the first is due, or zero.
func (tb Table) OfApp() (count int, first int64, err error) {
	err = tb.db.Read(Tables, func(c celldb.SQL) error {
		return c.Run(`SELECT count(*), min(due) FROM _sluice_timers WHERE name NOT GLOB '`+Own+`*'`, func(row *sqlite3.Stmt) bool {
			count, first = row.ColumnInt(0), row.ColumnInt64(1)
			return false
		})
	})
	return count, first, err
}

// ListOfApp returns the app's timers, the earliest first.
func (tb Table) ListOfApp() (all []Timer, err error) {
	err = tb.db.Read(Tables, func(c celldb.SQL) error {
		return c.Run(`SELECT name, due, failures, payload FROM _sluice_timers WHERE name NOT GLOB '`+Own+`*' ORDER BY due, rowid`, func(row *sqlite3.Stmt) bool {
			all = append(all, timerIn(row))
			return true
		})
	})
	return all, err
}

// OfAppOrIn is a condition that picks the app's timers, and those of a group.
func OfAppOrIn(g Group) string {
	return `name NOT GLOB '` + Own + `*' OR name GLOB '` + string(g) + `*'`
}

// EachOfAppOrIn calls see with each of those timers.
func (tb Table) EachOfAppOrIn(g Group, see func(Timer)) error {
	return tb.db.Read(Tables, func(c celldb.SQL) error {
		return c.Run(`SELECT name, due, failures, payload FROM _sluice_timers WHERE `+OfAppOrIn(g), func(row *sqlite3.Stmt) bool {
			see(timerIn(row))
			return true
		})
	})
}
