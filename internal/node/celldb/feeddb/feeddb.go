// Package feeddb has a cell's outbox for the feed: the entries that its consumer has yet to take, and the position of the last that was made.
package feeddb

import (
	"cmp"
	"time"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/protocol/feed"
)

// Tables has a row for each entry that waits. Its place is that of the row before plus its own weight, so two rows tell what all weigh.
// The row at place 0 has only the position of the last entry that was taken.
var Tables = celldb.Tables{Name: "_sluice_feed", Feature: celldb.Feed, Create: `
	CREATE TABLE _sluice_feed(place INTEGER PRIMARY KEY, epoch INTEGER, seq INTEGER, kind TEXT, at INTEGER, payload BLOB)`}

// Timer is set for as long as entries wait, so that the cell's next holder goes on.
const Timer = timerdb.Own + "feed"

// Weight is roughly what an entry takes in its cell, and in a POST.
func Weight(payloadBytes int) int64 { return 128 + int64(payloadBytes) }

// Outbox is a cell's, as one session has it. Its entries lack their Cell.
type Outbox struct{ db *celldb.Session }

// Of runs no SQL.
func Of(db *celldb.Session) Outbox { return Outbox{db} }

// End describes the last entry that was made.
type End struct {
	feed.Position
	// Kind is empty unless the entry still waits.
	Kind  feed.Kind
	place int64
}

// End returns the zero End for a cell that knows of no entry.
func (o Outbox) End() (end End, err error) {
	err = o.db.Read(Tables, func(c celldb.SQL) error {
		return c.Run(`SELECT epoch, seq, kind, place FROM _sluice_feed ORDER BY place DESC LIMIT 1`, func(row *sqlite3.Stmt) bool {
			end = End{positionIn(row), feed.Kind(row.ColumnText(2)), row.ColumnInt64(3)}
			return false
		})
	})
	return end, err
}

func positionIn(row *sqlite3.Stmt) feed.Position {
	return feed.Position{Epoch: row.ColumnInt64(0), Seq: row.ColumnInt64(1)}
}

// NewEpoch returns the first position of an epoch that begins now, by the cluster's clock. A cell that has been
// deleted or damaged forgets its last epoch, so each is at least the Unix millisecond of its beginning.
func NewEpoch(last feed.Position, now time.Time) feed.Position {
	// Safeguard: an epoch is later than one that its cell has forgotten.
	return feed.Position{Epoch: max(last.Epoch+1, now.UnixMilli()), Seq: 1}
}

// Waiting returns the weight of the entries that wait, and when the first was made.
func (o Outbox) Waiting() (weight int64, since time.Time, err error) {
	err = o.db.Read(Tables, func(c celldb.SQL) error {
		return c.Run(`SELECT (SELECT max(place) FROM _sluice_feed) - place, length(payload), at FROM _sluice_feed WHERE place > 0 ORDER BY place LIMIT 1`,
			func(row *sqlite3.Stmt) bool {
				weight, since = row.ColumnInt64(0)+Weight(row.ColumnInt(1)), time.UnixMilli(row.ColumnInt64(2))
				return false
			})
	})
	return weight, since, err
}

// Append adds entries after the end.
func (o Outbox) Append(end End, entries ...feed.Entry) error {
	return o.db.Write(Tables, func(c celldb.SQL) (err error) {
		for i := 0; i < len(entries) && err == nil; i++ {
			e := entries[i]
			end.place += Weight(len(e.Payload))
			err = c.Run(`INSERT INTO _sluice_feed VALUES (?, ?, ?, ?, ?, ?)`, nil, end.place, e.Epoch, e.Seq, string(e.Kind), e.At.UnixMilli(), e.Payload)
		}
		return err
	})
}

// Appended reports whether the session has called Append. A savepoint may have undone that.
func (o Outbox) Appended() bool { return o.db.Touched(Tables) }

// First returns the entries that wait, up to the first with which they weigh room or more.
func (o Outbox) First(room int64) (entries []feed.Entry, weight int64, err error) {
	err = o.db.Read(Tables, func(c celldb.SQL) error {
		return c.Run(`SELECT epoch, seq, kind, at, payload FROM _sluice_feed WHERE place > 0 ORDER BY place`, func(row *sqlite3.Stmt) bool {
			e := feed.Entry{Position: positionIn(row), Kind: feed.Kind(row.ColumnText(2)), At: time.UnixMilli(row.ColumnInt64(3)).UTC(), Payload: row.ColumnBlob(4, nil)}
			entries, weight = append(entries, e), weight+Weight(len(e.Payload))
			return weight < room
		})
	})
	return entries, weight, err
}

// Remove takes out the entries up to a position. It writes nothing if none of those waits.
func (o Outbox) Remove(upTo feed.Position) error {
	return o.db.Read(Tables, func(c celldb.SQL) error {
		var place int64
		err := c.Run(`SELECT epoch, seq, place FROM _sluice_feed WHERE place > 0 ORDER BY place`, func(row *sqlite3.Stmt) bool {
			// Safeguard: only the entries that were taken are removed.
			if positionIn(row).After(upTo) {
				return false
			}
			place = row.ColumnInt64(2)
			return true
		})
		if place == 0 || err != nil {
			return err
		}
		return cmp.Or(c.Run(`DELETE FROM _sluice_feed WHERE place <= ?`, nil, place),
			c.Run(`INSERT INTO _sluice_feed (place, epoch, seq) VALUES (0, ?, ?)`, nil, upTo.Epoch, upTo.Seq))
	})
}

// Inherit leaves a file that is to replace a cell's with these entries and no others. One from the past has some of its own.
func (o Outbox) Inherit(entries []feed.Entry) error {
	// Safeguard: a restored file's own entries are dropped.
	err := o.db.Read(Tables, func(c celldb.SQL) error { return c.Run(`DELETE FROM _sluice_feed`, nil) })
	if len(entries) == 0 || err != nil {
		return err
	}
	return cmp.Or(o.Append(End{}, entries...), timerdb.Of(o.db).Set(timerdb.Timer{Name: Timer, Due: InheritedDue}))
}

// InheritedDue is when Inherit has the timer fire: at once, whatever the clocks say.
const InheritedDue = 1
