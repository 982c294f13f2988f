package maildb

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

// A row is one run of the letters that the cell has sent to a recipient, whose name it does not hold. Only the process
// that began a run adds to it. begun is the Unix second of its first letter, or of the first after a later restore, and archived is as in Found.
const (
	sentTable  = "_sluice_sent"
	createSent = `CREATE TABLE _sluice_sent(
		recipient BLOB, first INTEGER, last INTEGER, origin INTEGER, process INTEGER, begun INTEGER, archived INTEGER,
		PRIMARY KEY (recipient, first)) WITHOUT ROWID`
)

// Era is the time by the wall clock, and the first Unix second that any later restore can go back to.
type Era struct {
	Now     time.Time
	Horizon int64
}

// idBytes begins with the ID's Check, so that rows can also be found by a senderKey.
func idBytes(id cellops.CellID) []byte {
	return binary.BigEndian.AppendUint64(id.Check[:], uint64(id.Hash))
}

func columnID(row *sqlite3.Stmt, column int) (id cellops.CellID) {
	raw := row.ColumnRawBlob(column)
	if n := copy(id.Check[:], raw); len(raw) == n+8 {
		id.Hash = keyspace.Hash(binary.BigEndian.Uint64(raw[n:]))
	}
	return id
}

// recordSent adds a letter to a recipient's path, and returns its postmark.
func recordSent(c celldb.SQL, to string, process int64, now Era) (p Postmark, _ error) {
	if err := c.Require(celldb.Tables{Name: sentTable, Create: createSent}); err != nil {
		return p, err
	}
	id := idBytes(cellops.IDOf(to))
	var first, begunBy int64
	err := c.Run(`SELECT first, last, origin, process FROM _sluice_sent WHERE recipient = ? ORDER BY first DESC LIMIT 1`, func(row *sqlite3.Stmt) bool {
		first, p.Seq, p.Origin, begunBy = row.ColumnInt64(0), row.ColumnInt64(1), row.ColumnInt64(2), row.ColumnInt64(3)
		return false
	}, id)
	if err != nil {
		return p, err
	}
	p.Seq++
	if begunBy == process {
		return p, c.Run(`UPDATE _sluice_sent SET last = ? WHERE recipient = ? AND first = ?`, nil, p.Seq, id, first)
	}
	p.Origin = letters.NewOrigin()
	if begunBy == 0 { // The file has gone back. The state that it replaced is still in the history, and the two must keep the runs that they share.
		err = c.Run(`UPDATE _sluice_sent SET begun = ? WHERE recipient = ?`, nil, now.Now.Unix(), id)
	}
	return p, errors.Join(err,
		forgetOldRuns(c, to, id, now.Horizon),
		c.Run(`INSERT INTO _sluice_sent VALUES (?1, ?2, ?2, ?3, ?4, ?5, 0)`, nil, id, p.Seq, p.Origin, process, now.Now.Unix()))
}

// PostedBy reports whether a process, as Post names it, has posted a letter to a cell.
func (o Outbox) PostedBy(process int64, to string, p Postmark) (posted bool, _ error) {
	err := o.db.Read(OutboxTables, func(c celldb.SQL) error {
		return c.IfTable(sentTable, func() error {
			by, err := c.Number(`SELECT process FROM _sluice_sent WHERE recipient = ? AND first <= ? ORDER BY first DESC LIMIT 1`, idBytes(cellops.IDOf(to)), p.Seq)
			posted = by == process
			return err
		})
	})
	return posted, err
}

// forgetOldRuns removes the runs that no restore can need: a later one had begun, and their letters had left the file, before the horizon.
func forgetOldRuns(c celldb.SQL, to string, id []byte, horizon int64) error {
	return c.Run(`DELETE FROM _sluice_sent WHERE recipient = ?1
		AND first < (SELECT max(first) FROM _sluice_sent WHERE recipient = ?1 AND begun < ?2)
		AND NOT EXISTS (SELECT 1 FROM _sluice_sent AS earlier WHERE recipient = ?1 AND first <= _sluice_sent.first AND archived >= ?2)
		AND NOT EXISTS (SELECT 1 FROM _sluice_mail WHERE recipient IN (?3, CAST(?3 AS BLOB)))`, nil, id, horizon, to)
}

// endRuns has the cell's next letters begin new runs. A file that goes back needs that, or it would use a postmark again.
func (o Outbox) endRuns() error {
	return o.db.Read(OutboxTables, func(c celldb.SQL) error {
		return c.IfTable(sentTable, func() error { return c.Run(`UPDATE _sluice_sent SET process = 0 WHERE process != 0`, nil) })
	})
}

// SentTo returns what the cell has sent to one recipient. The name is needed to find waiting letters, and may be empty.
func (o Outbox) SentTo(id cellops.CellID, name string) (sent letters.Sent, err error) {
	err = o.db.Read(OutboxTables, func(c celldb.SQL) (err error) {
		sent.Waiting, err = waiting(c, name)
		return errors.Join(err, c.IfTable(sentTable, func() error {
			return c.Run(`SELECT origin, first, last FROM _sluice_sent WHERE recipient = ? ORDER BY first`, func(row *sqlite3.Stmt) bool {
				sent.Path = append(sent.Path, columnSpan(row, 0))
				return true
			}, idBytes(id))
		}))
	})
	return sent, err
}

// RecipientName returns the name of a cell, if the file has a letter to it.
func (o Outbox) RecipientName(id cellops.CellID) (name string, err error) {
	err = o.db.Read(OutboxTables, func(c celldb.SQL) error {
		return c.Run(`SELECT DISTINCT recipient FROM _sluice_mail`, func(row *sqlite3.Stmt) bool {
			if to := row.ColumnText(0); cellops.IDOf(to) == id {
				name = to
			}
			return name == ""
		})
	})
	return name, err
}

func columnSpan(row *sqlite3.Stmt, column int) letters.Span {
	return letters.Span{Origin: row.ColumnInt64(column), First: row.ColumnInt64(column + 1), Last: row.ColumnInt64(column + 2)}
}

// readSent adds all that the cell has sent to a ledger.
func readSent(c celldb.SQL, l *letters.Ledger) error {
	err := c.IfTable(sentTable, func() error {
		return c.Run(`SELECT recipient, origin, first, last FROM _sluice_sent ORDER BY recipient, first`, func(row *sqlite3.Stmt) bool {
			id := columnID(row, 0)
			l.Sent[id] = letters.Sent{Path: append(l.Sent[id].Path, columnSpan(row, 1))}
			return true
		})
	})
	err = errors.Join(err, c.Run(`SELECT name FROM _sluice_recipients`, func(row *sqlite3.Stmt) bool {
		name := row.ColumnText(0)
		l.Names[cellops.IDOf(name)] = name
		return true
	}))
	for id, name := range l.Names {
		waiting, failure := waiting(c, name)
		l.Sent[id], err = letters.Sent{Path: l.Sent[id].Path, Waiting: waiting}, errors.Join(err, failure)
	}
	return err
}
