package celldb

import (
	"cmp"
	"fmt"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// FullError is an ErrFull that says how much room was lacking.
type FullError struct{ Limit, Excess int64 }

func (e *FullError) Error() string { return fmt.Sprintf("%v of %d bytes", ErrFull, e.Limit) }
func (e *FullError) Unwrap() error { return ErrFull }

// UsedBytes returns the size of the cell without its free pages, as the session has left it so far.
func (s *Session) UsedBytes() (used int64, err error) {
	err = s.use(func(c *conn) (err error) {
		used, err = s.usedBytes(c)
		return err
	})
	return used, err
}

func (s *Session) usedBytes(c *conn) (int64, error) {
	pages, err := c.number(`PRAGMA page_count`)
	free, counting := c.number(`PRAGMA freelist_count`)
	return (pages - free) * s.content.pageSize, cmp.Or(err, counting)
}

// AnswerRow is a recorded answer that has not expired.
type AnswerRow struct {
	ID    []byte
	Bytes int64
	// Record is nil if the answer is too long to have been read.
	Record []byte
}

// ScanAnswers calls f for each answer in order of expiry, and reads only those of at most readBytes. Record lasts only for the call.
func (s *Session) ScanAnswers(age time.Duration, readBytes int64, f func(AnswerRow)) error {
	return s.read(requests, func(c *conn) error {
		return c.run(`SELECT id, length(answer), CASE WHEN length(answer) <= ? THEN answer END FROM _sluice_requests
			WHERE slot >= ? AND slot < ? ORDER BY slot`, func(row *sqlite3.Stmt) bool {
			f(AnswerRow{row.ColumnBlob(0, nil), row.ColumnInt64(1), row.ColumnRawBlob(2)})
			return true
		}, readBytes, slotAt(age), restoreSlot)
	})
}

// LongAnswers returns the answers of over bytes that are among the last so many to expire, in order of expiry. It reads none.
func (s *Session) LongAnswers(age time.Duration, bytes, among int64) (long []AnswerRow, err error) {
	err = s.read(requests, func(c *conn) error {
		return c.run(`SELECT id, length(answer) FROM _sluice_requests WHERE length(answer) > ?1
			AND slot >= max(?2, coalesce((SELECT slot FROM _sluice_requests ORDER BY slot DESC LIMIT 1 OFFSET ?3), 0))`, func(row *sqlite3.Stmt) bool {
			long = append(long, AnswerRow{ID: row.ColumnBlob(0, nil), Bytes: row.ColumnInt64(1)})
			return true
		}, bytes, slotAt(age), among)
	})
	return long, err
}

// HasAnswers reports whether at least count answers have not expired. It counts no further.
func (s *Session) HasAnswers(age time.Duration, count int64) (has bool, err error) {
	err = s.read(requests, func(c *conn) error {
		found, err := c.number(`SELECT count(*) FROM (SELECT 1 FROM _sluice_requests WHERE slot >= ? LIMIT ?)`, slotAt(age), count)
		has = found >= count
		return err
	})
	return has, err
}

// ReplaceAnswer records another answer under id, which expires when the first would have.
func (s *Session) ReplaceAnswer(id, answer []byte) error {
	return s.write(requests, func(c *conn) error {
		return c.run(`UPDATE _sluice_requests SET answer = ? WHERE id = ?`, nil, answer, id)
	})
}

// DropAnswer removes an answer before it expires.
func (s *Session) DropAnswer(id []byte) error {
	return s.write(requests, func(c *conn) error { return c.run(`DELETE FROM _sluice_requests WHERE id = ?`, nil, id) })
}

// TaskBytes adds up the payloads of the started tasks' timers that have over least bytes.
func (s *Session) TaskBytes(least int64) (total int64, err error) {
	err = s.read(timers, func(c *conn) error {
		total, err = c.number(`SELECT sum(length(payload)) FROM _sluice_timers WHERE name GLOB '`+TaskTimers+`*' AND length(payload) > ?`, least)
		return err
	})
	return total, err
}
