package answerdb

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/node/celldb"
)

// The last slot of the table of answers is no answer's. It never expires, and has the number of the fleet's last restore that the cell has had.
// Its id, if any, is that of the load which has put the cell in place.
const restoreSlot int64 = math.MaxInt64

// LastRestore returns that number, or zero.
func (tb Table) LastRestore() (number int64, err error) {
	err = tb.db.Read(Tables, func(c celldb.SQL) error {
		number, err = c.Number(`SELECT answer FROM _sluice_requests WHERE slot = ?`, restoreSlot)
		return err
	})
	return number, err
}

// Each calls f for each answer that has not expired at the given age, the last to expire first. Its bytes last only for the call.
func (tb Table) Each(age time.Duration, f func(Answer)) error {
	return tb.db.Read(Tables, func(c celldb.SQL) error {
		return c.Run(`SELECT id, answer, slot FROM _sluice_requests WHERE slot >= ? AND slot < ? ORDER BY slot DESC`, func(row *sqlite3.Stmt) bool {
			f(Answer{ID: row.ColumnRawBlob(0), Record: row.ColumnRawBlob(1), slot: row.ColumnInt64(2)})
			return true
		}, slotAt(age), restoreSlot)
	})
}

// Newest is Each in the order of recording, the last first. That is not the order of expiry, since lifetimes differ.
func (tb Table) Newest(now Moment, f func(Answer)) error {
	return tb.db.Read(Tables, func(c celldb.SQL) error {
		var slots []int64 // SQLite would hold the answers too while it sorted.
		err := c.Run(`SELECT slot FROM _sluice_requests WHERE slot >= ? AND slot < ?`, func(row *sqlite3.Stmt) bool {
			slots = append(slots, row.ColumnInt64(0))
			return true
		}, slotAt(now.Age), restoreSlot)
		commitsAgo := func(slot int64) uint64 { return (now.Commit - uint64(slot)) % (1 << commitBits) }
		slices.SortFunc(slots, func(a, b int64) int { return cmp.Compare(commitsAgo(a), commitsAgo(b)) })
		for i := 0; i < len(slots) && err == nil; i++ {
			err = c.Run(`SELECT id, answer FROM _sluice_requests WHERE slot = ?`, func(row *sqlite3.Stmt) bool {
				f(Answer{ID: row.ColumnRawBlob(0), Record: row.ColumnRawBlob(1), slot: slots[i]})
				return false
			}, slots[i])
		}
		return err
	})
}

// Answer is a record, and the id that it is found under.
type Answer struct {
	ID, Record []byte
	// Lifetime is that of a new answer. One from Each has a slot instead, and expires when it would have.
	Lifetime time.Duration
	slot     int64
}

// Left returns how long an answer from Each still lasts at an age.
func (a Answer) Left(age time.Duration) time.Duration {
	return time.Duration(a.slot>>commitBits)*time.Second - age
}

// Bequest is what a cell's next content must know of the answers of its last.
type Bequest struct {
	Answers []Answer
	// Restore, unless zero, is for LastRestore.
	Restore int64
	// Load, unless nil, is an id under which Recall finds something until the cell is next overwritten.
	Load []byte
}

// Inherit adds a bequest to a file that is to replace a cell's.
func (tb Table) Inherit(b Bequest, now Moment) error {
	return tb.db.Write(Tables, func(c celldb.SQL) error { return accept(c, b, now) })
}

// accept gives new answers free slots of commits before now, which no later commit can want. Rising slots are the fastest to fill.
func accept(c celldb.SQL, b Bequest, now Moment) error {
	first := now.Commit - uint64(len(b.Answers))
	spare := first
	for i, a := range b.Answers {
		now.Commit = first + uint64(i)
		for slot := cmp.Or(a.slot, now.slot(a.Lifetime)); ; slot = slot>>commitBits<<commitBits | int64(spare%(1<<commitBits)) {
			if err := c.Run(`INSERT OR IGNORE INTO _sluice_requests VALUES (?, ?, ?)`, nil, slot, a.ID, a.Record); err != nil {
				return err
			} else if c.Changes() > 0 {
				break
			}
			// A file from the past may have the id, or the slot.
			if err := c.Run(`DELETE FROM _sluice_requests WHERE id = ?`, nil, a.ID); err != nil {
				return err
			}
			spare--
		}
	}
	if b.Restore == 0 && b.Load == nil {
		return nil
	}
	return c.Run(`INSERT OR REPLACE INTO _sluice_requests VALUES (?, nullif(?, x''), ?)`, nil, restoreSlot, b.Load, b.Restore)
}
