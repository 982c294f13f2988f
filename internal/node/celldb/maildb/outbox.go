package maildb

import (
	"errors"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/protocol/letters"
)

// OutboxTables have the letters.
//
// A recipient has a row for as long as it has mail. Unless a delivery has failed, its due is the place of its
// first letter: that is always past, whatever the clocks say, and serves the oldest first.
var OutboxTables = celldb.Tables{Name: "_sluice_mail", Feature: celldb.Mail, MovesMail: true, Create: `
	CREATE TABLE _sluice_mail(place INTEGER PRIMARY KEY, recipient TEXT, origin INTEGER, seq INTEGER, payload BLOB);
	CREATE INDEX _sluice_mail_recipient ON _sluice_mail(recipient);
	CREATE TABLE _sluice_recipients(name TEXT PRIMARY KEY, due INTEGER, failures INTEGER, reason TEXT) WITHOUT ROWID;
	CREATE INDEX _sluice_recipients_due ON _sluice_recipients(due)`}

// Outbox is the letters that a cell has sent, as one session has them.
type Outbox struct{ db *celldb.Session }

// OutboxOf runs no SQL.
func OutboxOf(db *celldb.Session) Outbox { return Outbox{db} }

// hastened is the due time of a recipient whose wait after a failure has been cut short.
const hastened int64 = 1

// LetterWeight is what a letter counts for beside its payload.
const LetterWeight = 256

// Postmark names one of the letters between two cells. Origin is that of its run, and Seq is its number, as package letters
// explains. None is used again when a cell is deleted or goes back to an earlier state.
type Postmark struct{ Origin, Seq int64 }

// Letter is one piece of mail.
type Letter struct {
	Postmark
	Payload []byte
}

// Recipient is a cell that mail waits for.
type Recipient struct {
	Name string
	// Failures counts the tries at its first letter.
	Failures int64
	// Hastened says that its wait after a failure has been cut short.
	Hastened bool
}

// Post puts a letter behind all that wait for a cell. process is a random number, not zero, that names the caller's process.
func (o Outbox) Post(to string, payload []byte, process int64, now Era) (p Postmark, _ error) {
	err := o.db.ForApp(func() error { return o.post(to, payload, process, now, &p) })
	return p, err
}

func (o Outbox) post(to string, payload []byte, process int64, now Era, p *Postmark) error {
	return o.db.Write(OutboxTables, func(c celldb.SQL) (err error) {
		if *p, err = recordSent(c, to, process, now); err != nil {
			return err
		}
		if err := c.Run(`INSERT INTO _sluice_mail VALUES (NULL, ?, ?, ?, ?)`, nil, to, p.Origin, p.Seq, payload); err != nil {
			return err
		}
		return c.Run(`INSERT OR IGNORE INTO _sluice_recipients VALUES (?, ?, 0, '')`, nil, to, c.LastRowID())
	})
}

// Posted reports whether the session may have added a letter.
func (o Outbox) Posted() bool { return o.db.Touched(OutboxTables) }

// Recipients returns up to most of those that are due at now, in Unix milliseconds.
func (o Outbox) Recipients(now int64, most int) (due []Recipient, err error) {
	err = o.db.Read(OutboxTables, func(c celldb.SQL) error {
		return c.Run(`SELECT name, failures, failures > 0 AND due = ?2 FROM _sluice_recipients WHERE due <= ?1 ORDER BY due`, func(row *sqlite3.Stmt) bool {
			due = append(due, Recipient{row.ColumnText(0), row.ColumnInt64(1), row.ColumnBool(2)})
			return len(due) < most
		}, now, hastened)
	})
	return due, err
}

// Next returns when the first recipient is due, or zero if no mail waits.
func (o Outbox) Next() (due int64, err error) {
	err = o.db.Read(OutboxTables, func(c celldb.SQL) error {
		due, err = c.Number(`SELECT min(due) FROM _sluice_recipients`)
		return err
	})
	return due, err
}

// HasToDeliver reports whether a letter has yet to arrive. One to the cell itself, which has that name, is on its queue for a while longer.
func (o Outbox) HasToDeliver(self string) (has bool, _ error) {
	var own Postmark
	err := o.db.Read(OutboxTables, func(c celldb.SQL) error {
		others, err := c.Number(`SELECT 1 FROM _sluice_recipients WHERE name != ?`, self)
		has = others != 0
		return errors.Join(err, c.Run(`SELECT origin, seq FROM _sluice_mail WHERE recipient = ? ORDER BY place DESC`, func(row *sqlite3.Stmt) bool {
			own = Postmark{row.ColumnInt64(0), row.ColumnInt64(1)}
			return false
		}, self))
	})
	if has || own == (Postmark{}) || err != nil {
		return has, err
	}
	arrived, err := InboxOf(o.db).Has(self, own)
	return !arrived, err
}

// Letters returns the first that wait for a cell, and their weight. They have one origin, and weigh at most most, unless there is only one.
func (o Outbox) Letters(to string, most int) (first []Letter, weight int, err error) {
	err = o.db.Read(OutboxTables, func(c celldb.SQL) error {
		return c.Run(`SELECT origin, seq, payload FROM _sluice_mail WHERE recipient = ? ORDER BY place`, func(row *sqlite3.Stmt) bool {
			p, more := Postmark{row.ColumnInt64(0), row.ColumnInt64(1)}, LetterWeight+len(row.ColumnRawBlob(2))
			if len(first) > 0 && (p.Origin != first[0].Origin || weight+more > most) {
				return false
			}
			first, weight = append(first, Letter{p, row.ColumnBlob(2, nil)}), weight+more
			return true
		}, to)
	})
	return first, weight, err
}

// Delivered takes a cell's letters off its queue, up to and including last. It does nothing if that one is not there.
// If keep is set, tracked ones stay in the file until Archive removes them, and kept is their weight.
func (o Outbox) Delivered(to string, last Postmark, keep bool) (kept int64, err error) {
	err = o.db.Read(OutboxTables, func(c celldb.SQL) error {
		place, err := placeOf(c, to, last)
		if place == 0 {
			return err
		}
		if keep && letters.IsTracked(last.Origin) { // A parcel's letters have one origin.
			if kept, err = keepLetters(c, to, last.Origin, 0, last.Seq); err != nil {
				return err
			}
		}
		return dropLettersBefore(c, to, place+1)
	})
	return kept, err
}

func placeOf(c celldb.SQL, to string, p Postmark) (int64, error) {
	return c.Number(`SELECT place FROM _sluice_mail WHERE recipient = ? AND origin = ? AND seq = ? ORDER BY place`, to, p.Origin, p.Seq)
}

// dropLettersBefore also makes the next letter due, if there is one.
func dropLettersBefore(c celldb.SQL, to string, place int64) error {
	if err := c.Run(`DELETE FROM _sluice_mail WHERE recipient = ? AND place < ?`, nil, to, place); err != nil {
		return err
	}
	return makeFirstDue(c, to)
}

// makeFirstDue has a recipient's first letter leave at once, or removes the recipient if no letter waits for it.
func makeFirstDue(c celldb.SQL, to string) error {
	next, err := c.Number(`SELECT min(place) FROM _sluice_mail WHERE recipient = ?`, to)
	if next == 0 {
		return errors.Join(err, c.Run(`DELETE FROM _sluice_recipients WHERE name = ?`, nil, to))
	}
	return c.Run(`INSERT OR REPLACE INTO _sluice_recipients VALUES (?, ?, 0, '')`, nil, to, next)
}

// Undelivered has a recipient's mail wait until due, in Unix milliseconds. The reason is for operators.
func (o Outbox) Undelivered(to Recipient, due int64, reason string) error {
	return o.db.Read(OutboxTables, func(c celldb.SQL) error {
		return c.Run(`UPDATE _sluice_recipients SET due = ?, failures = ?, reason = ? WHERE name = ?`, nil, due, to.Failures, reason, to.Name)
	})
}

// HastenFailed makes the recipients due at once that have failed, and reports whether there were any.
func (o Outbox) HastenFailed(now int64) (found bool, err error) {
	return o.hasten(` WHERE due > ?1 AND failures > 0`, now)
}

// HastenAfter makes the recipients due at once that would be due after latest, in Unix milliseconds.
func (o Outbox) HastenAfter(latest int64) error {
	_, err := o.hasten(` WHERE due > ?1`, latest)
	return err
}

func (o Outbox) hasten(where string, after int64) (found bool, err error) {
	err = o.db.Read(OutboxTables, func(c celldb.SQL) error {
		one, err := c.Number(`SELECT 1 FROM _sluice_recipients`+where, after)
		if found = one != 0; !found {
			return err
		}
		return c.Run(`UPDATE _sluice_recipients SET due = ?2`+where, nil, after, hastened)
	})
	return found, err
}

// Waiting counts the letters that have yet to be delivered.
func (o Outbox) Waiting() (count int64, err error) {
	err = o.db.Read(OutboxTables, func(c celldb.SQL) error {
		count, err = c.Number(`SELECT count(*) FROM _sluice_mail WHERE ` + isWaiting)
		return err
	})
	return count, err
}
