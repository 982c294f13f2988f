package celldb

import (
	"cmp"
	"context"
	"io"
	"math"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// IsRemnant reports whether a file is only what a deleted cell must still remember. That is a new
// cell's database with one byte added, so its size tells. A session on it sees the database, and
// the session's first change makes it an ordinary cell.
func IsRemnant(size int64) bool { return size%2 == 1 }

// The last slot of the table of answers is no answer's. It never expires, and has the number of the fleet's last restore that the cell has had.
// Its id, if any, is that of the load which has put the cell in place.
const restoreSlot int64 = math.MaxInt64

// LastRestore returns that number, or zero.
func (s *Session) LastRestore() (number int64, err error) {
	err = s.read(requests, func(c *conn) error {
		number, err = c.number(`SELECT answer FROM _sluice_requests WHERE slot = ?`, restoreSlot)
		return err
	})
	return number, err
}

// BeganBlank reports whether the session was opened on no file.
func (s *Session) BeganBlank() bool { return s.content.base == nil }

// EachAnswer calls f for each answer that has not expired at the given age, the last to expire first. Its bytes last only for the call.
func (s *Session) EachAnswer(age time.Duration, f func(Answer)) error {
	return s.read(requests, func(c *conn) error {
		return c.run(`SELECT id, answer, slot FROM _sluice_requests WHERE slot >= ? AND slot < ? ORDER BY slot DESC`, func(row *sqlite3.Stmt) bool {
			f(Answer{ID: row.ColumnRawBlob(0), Record: row.ColumnRawBlob(1), slot: row.ColumnInt64(2)})
			return true
		}, slotAt(age), restoreSlot)
	})
}

// Inheritance is what a cell's next content must know of its last.
type Inheritance struct {
	Mail    Correspondence
	Answers []Answer
	// Restore, unless zero, is for LastRestore.
	Restore int64
	// Load, unless nil, is an id under which Recall finds something until the cell is next overwritten.
	Load []byte
	// Purges has the IDs of those that are to mark the cell.
	Purges []string
}

// Answer is a record, and the id that it is found under.
type Answer struct {
	ID, Record []byte
	// Lifetime is that of a new answer. One from EachAnswer has a slot instead, and expires when it would have.
	Lifetime time.Duration
	slot     int64
}

// Left returns how long an answer from EachAnswer still lasts at an age.
func (a Answer) Left(age time.Duration) time.Duration {
	return time.Duration(a.slot>>commitBits)*time.Second - age
}

// IsEmpty reports whether a cell that is deleted needs no remnant for b.
func (b Inheritance) IsEmpty() bool {
	return len(b.Answers)+len(b.Purges) == 0 && !b.Mail.HasSenders() && b.Restore == 0 && b.Load == nil
}

// WithInheritance returns a copy of a cell's file, or for no file a remnant, that has the inheritance.
func (p *Pool) WithInheritance(ctx context.Context, file *io.SectionReader, b Inheritance, now Moment) (*io.SectionReader, error) {
	s, err := p.Open(ctx, file, file.Size())
	if err != nil {
		return nil, err
	}
	defer s.Close()
	if err := s.write(requests, func(c *conn) error { return c.accept(b, now) }); err != nil {
		return nil, err
	}
	if err := s.inherit(b.Mail); err != nil {
		return nil, err
	}
	if err := s.markPurges(b.Purges); err != nil {
		return nil, err
	}
	if err := s.finish(); err != nil {
		return nil, err
	}
	freed, err := s.content.scrub(&s.found)
	for _, offset := range freed {
		s.content.pages[offset] = make([]byte, s.content.pageSize)
	}
	if file.Size() == 0 {
		s.content.size++
	}
	return s.content.reader(), err
}

// accept gives new answers free slots of commits before now, which no later commit can want. Rising slots are the fastest to fill.
func (c *conn) accept(b Inheritance, now Moment) error {
	first := now.Commit - uint64(len(b.Answers))
	spare := first
	for i, a := range b.Answers {
		now.Commit = first + uint64(i)
		for slot := cmp.Or(a.slot, now.slot(a.Lifetime)); ; slot = slot>>commitBits<<commitBits | int64(spare%(1<<commitBits)) {
			if err := c.run(`INSERT OR IGNORE INTO _sluice_requests VALUES (?, ?, ?)`, nil, slot, a.ID, a.Record); err != nil {
				return err
			} else if c.raw.Changes() > 0 {
				break
			}
			// A file from the past may have the id, or the slot.
			if err := c.run(`DELETE FROM _sluice_requests WHERE id = ?`, nil, a.ID); err != nil {
				return err
			}
			spare--
		}
	}
	if b.Restore == 0 && b.Load == nil {
		return nil
	}
	return c.run(`INSERT OR REPLACE INTO _sluice_requests VALUES (?, nullif(?, x''), ?)`, nil, restoreSlot, b.Load, b.Restore)
}
