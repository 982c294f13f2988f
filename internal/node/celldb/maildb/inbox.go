package maildb

import (
	"encoding/base64"
	"errors"
	"time"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// InboxTables have the senders.
//
// A row has the last letter that the cell has had from a sender in one origin, and the second of the cell's age at which
// the row last changed. It is kept for good, unless replaced says that the sender is done with that origin.
// _sluice_had says more, but this is the table that nodes of earlier versions read and write.
var InboxTables = celldb.Tables{Name: "_sluice_senders", Feature: celldb.Senders, MovesMail: true, Create: `
	CREATE TABLE _sluice_senders(name TEXT, origin INTEGER, seq INTEGER, changed INTEGER, replaced INTEGER, PRIMARY KEY (name, origin)) WITHOUT ROWID`}

// Inbox is the letters that a cell has had, as one session has them.
type Inbox struct{ db *celldb.Session }

// InboxOf runs no SQL.
func InboxOf(db *celldb.Session) Inbox { return Inbox{db} }

// senderKey stands for a sender's name, which must not outlive a purge in other cells.
func senderKey(name string) string { return keyOf(cellops.IDOf(name)) }

func keyOf(id cellops.CellID) string { return base64.RawStdEncoding.EncodeToString(id.Check[:]) }

func second(age time.Duration) int64 { return int64(age / time.Second) }

// Has reports whether the cell has had a letter.
func (in Inbox) Has(from string, p Postmark) (bool, error) { return in.HasFrom(cellops.IDOf(from), p) }

// HasFrom is Has for a sender whose name is not known.
func (in Inbox) HasFrom(from cellops.CellID, p Postmark) (had bool, err error) {
	err = in.db.Read(InboxTables, func(c celldb.SQL) error {
		last, err := c.Number(`SELECT seq FROM _sluice_senders WHERE name = ? AND origin = ?`, keyOf(from), p.Origin)
		if last >= p.Seq || err != nil {
			had = err == nil
			return err
		}
		had, err = hasHad(c, from, p)
		return err
	})
	return had, err
}

// Receive notes that the cell has had a letter. The sender is done with its other origins
// by then, so they are kept only for the time in which a late attempt may still come.
func (in Inbox) Receive(from string, p Postmark, age, late time.Duration, now Era) error {
	key := senderKey(from)
	return in.db.Write(InboxTables, func(c celldb.SQL) error {
		return errors.Join(
			recordHad(c, from, p, age, now),
			c.Run(`DELETE FROM _sluice_senders WHERE name = ? AND replaced AND changed < ?`, nil, key, second(age-late)),
			c.Run(`UPDATE _sluice_senders SET replaced = 1, changed = ? WHERE name = ? AND origin != ? AND NOT replaced`, nil, second(age), key, p.Origin),
			c.Run(putSender, nil, key, p.Origin, p.Seq, second(age), false))
	})
}

const putSender = `INSERT OR REPLACE INTO _sluice_senders VALUES (?, ?, ?, ?, ?)`

// Correspondence is what a cell's next content must know of its mail, lest a letter be delivered twice.
type Correspondence struct {
	senders []sender
	had     map[cellops.CellID][]hadRow
	// ids has the senders' IDs, by their keys.
	ids map[string]cellops.CellID
	// abroad is as in letters.Ledger.
	abroad map[int64]string
}

type sender struct {
	name string
	Postmark
	changed  int64
	replaced bool
}

// HasSenders reports whether there is any to remember.
func (m Correspondence) HasSenders() bool { return len(m.senders) > 0 }

// OpenRun is the last letter that a cell has had in a run whose sender may not know of that yet.
type OpenRun struct {
	From cellops.CellID
	Postmark
}

// OpenRuns returns those that have been silent since the given age.
func (m Correspondence) OpenRuns(since time.Duration) (open []OpenRun) {
	for _, from := range m.senders {
		if id, isOpen := m.openSender(from); isOpen && from.changed < second(since) {
			open = append(open, OpenRun{id, from.Postmark})
		}
	}
	return open
}

// openSender reports whether a row's sender may repeat its letters, and can be asked. A node of an earlier version does not record where a sender is.
func (m Correspondence) openSender(from sender) (_ cellops.CellID, isOpen bool) {
	id, located := m.ids[from.name]
	return id, located && !from.replaced
}

// Correspondence leaves out the runs that have been silent since the given age, unless they are open.
func (in Inbox) Correspondence(since time.Duration) (m Correspondence, err error) {
	m.had, m.ids, m.abroad = map[cellops.CellID][]hadRow{}, map[string]cellops.CellID{}, map[int64]string{}
	err = in.db.Read(InboxTables, func(c celldb.SQL) error {
		had := map[cellops.CellID][]hadRow{}
		err := eachHad(c, func(id cellops.CellID, row hadRow) { had[id], m.ids[keyOf(id)] = append(had[id], row), id })
		return errors.Join(err, readAbroad(c, m.abroad), c.Run(`SELECT name, origin, seq, changed, replaced FROM _sluice_senders`, func(row *sqlite3.Stmt) bool {
			from := sender{row.ColumnText(0), Postmark{row.ColumnInt64(1), row.ColumnInt64(2)}, row.ColumnInt64(3), row.ColumnBool(4)}
			if _, isOpen := m.openSender(from); !isOpen && from.changed < second(since) {
				return true
			}
			m.senders = append(m.senders, from)
			if id, located := m.ids[from.name]; located {
				m.had[id] = had[id]
			}
			return true
		}))
	})
	return m, err
}

// CloseRun notes that the sender is done with a run, unless the cell has had more of it. The run then counts as last heard no earlier than at the given age.
func (in Inbox) CloseRun(run OpenRun, heard time.Duration) error {
	return in.db.Read(InboxTables, func(c celldb.SQL) error {
		return c.Run(`UPDATE _sluice_senders SET replaced = 1, changed = max(changed, ?) WHERE name = ? AND origin = ? AND seq = ? AND NOT replaced`,
			nil, second(heard), keyOf(run.From), run.Origin, run.Seq)
	})
}

// Rebase is for a file that comes from another fleet, whose ages mean nothing here. Each run has been silent for as long as it had at the age was.
func (in Inbox) Rebase(was, now time.Duration) error {
	return in.db.Read(InboxTables, func(c celldb.SQL) error {
		return c.Run(`UPDATE _sluice_senders SET changed = changed + ?`, nil, second(now)+1-second(was))
	})
}

// LowerAges has no run last heard later than now, as one would be that was recorded in an older fleet.
func (in Inbox) LowerAges(now time.Duration) error {
	return in.db.Read(InboxTables, func(c celldb.SQL) error {
		return c.Run(`UPDATE _sluice_senders SET changed = ?1 WHERE changed > ?1`, nil, second(now))
	})
}

// Inherit adds m's senders to the session's own, but for the runs of which the file has had more. What the file has sent stays as it is, but its runs end.
func (in Inbox) Inherit(m Correspondence, now time.Time) error {
	if err := errors.Join(OutboxOf(in.db).endRuns(), in.keepSpans(now)); err != nil || !m.HasSenders() {
		return err
	}
	return in.db.Write(InboxTables, func(c celldb.SQL) error {
		err := errors.Join(c.Require(celldb.Tables{Name: hadTable, Create: createHad}), inheritAbroad(c, m.abroad))
		for i := 0; i < len(m.senders) && err == nil; i++ {
			from := m.senders[i]
			err = c.Run(`INSERT INTO _sluice_senders VALUES (?, ?, ?, ?, ?) ON CONFLICT DO UPDATE
				SET seq = excluded.seq, changed = excluded.changed, replaced = excluded.replaced WHERE excluded.seq >= seq`,
				nil, from.name, from.Origin, from.Seq, from.changed, from.replaced)
		}
		for id, rows := range m.had {
			for i := 0; i < len(rows) && err == nil; i++ {
				row := rows[i]
				err = c.Run(`INSERT INTO _sluice_had VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT DO UPDATE
					SET last = excluded.last, begun = excluded.begun, inferred = excluded.inferred WHERE excluded.last >= last`,
					nil, idBytes(id), row.Origin, row.First, row.Last, row.begun, row.inferred)
			}
		}
		return err
	})
}
