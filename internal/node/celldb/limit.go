package celldb

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"
)

// baseline is a cell as a run of the app found it, against which the limit is kept.
type baseline struct {
	space
	// The rest is set only for a cell with virtual tables that is near its limit.
	indexed ftsTotals
	added   additions
}

// additions has the tables in which a run may have inserted or updated a row. The update hook hears of those behind a virtual table, and the
// app's statements name those without rowids. The pre-update hook would hear of both, but has SQLite empty a table row by row, in memory.
type additions map[string]bool

func (a additions) note(tables ...string) {
	if a == nil {
		return
	}
	for _, table := range tables {
		a[table] = true
	}
}

// nearLimit allows for new pages, which reach the file once SQLite's cache is full, at 2,000 KiB: under 4,000 pages of any size.
func (s *Session) nearLimit() bool {
	return s.content.size+8000*s.content.pageSize >= s.pool.limits.CellBytes
}

// watchGrowth fills in the rest of a baseline.
func (s *Session) watchGrowth(c *conn, before *baseline) {
	if c.deletions.on && s.nearLimit() {
		before.indexed, _ = c.indexTotals() // Reads go on without them, and a write meets the same error.
		before.added = additions{}
	}
	c.deletions.added = before.added
}

// checkSize lets a cell that is over the limit do anything that leaves its file, or the part in use, no larger.
func (s *Session) checkSize(c *conn, before baseline) error {
	if !s.nearLimit() || c.raw.TxnState("") != sqlite3.TXN_WRITE {
		return nil
	}
	if err := c.flushVectors(); err != nil {
		return err
	}
	refusal := s.checkPages(c, before.space)
	if !s.mayHaveVirtualTables(c) {
		return refusal
	} else if errors.Is(refusal, ErrFull) {
		if deleted, err := s.onlyDeleted(c, before); deleted || err != nil {
			return err
		}
	}
	if refusal != nil {
		return refusal
	}
	return s.checkNewWords(c, before)
}

func (s *Session) checkPages(c *conn, before space) error {
	limit, page := s.pool.limits.CellBytes, s.content.pageSize
	pages, err := c.number(`PRAGMA page_count`)
	if pages*page <= max(limit, before.size) {
		return err
	}
	free, err := c.number(`PRAGMA freelist_count`)
	if (pages-free)*page <= before.used {
		return err
	}
	return &FullError{Limit: limit, Excess: pages*page - max(limit, before.size)}
}

// onlyDeleted reports whether the run has written nothing but the marks that full-text indexes keep of deleted rows.
func (s *Session) onlyDeleted(c *conn, before baseline) (bool, error) {
	if before.added == nil || c.policy.appDDL || s.run.ownRows > 0 {
		return false, nil
	}
	indexes, err := c.virtualTablesWith("_idx", "_data")
	for table := range before.added {
		if !slices.ContainsFunc(indexes, func(name string) bool { return table == name || table == name+"_data" || table == name+"_idx" }) {
			return false, err
		}
	}
	flushing := c.flushVirtualTables()
	has, counting := c.indexTotals()
	return has.fellFrom(before.indexed), cmp.Or(err, flushing, counting)
}

// checkNewWords is for what full-text indexes have yet to write. They write for a deletion too, which must go on. It goes by
// the part in use, since their merges leave free pages beyond the limit.
func (s *Session) checkNewWords(c *conn, before baseline) error {
	had, counting := c.indexTotals()
	if err := cmp.Or(counting, c.flushVirtualTables()); err != nil {
		return err
	}
	has, counting := c.indexTotals()
	used, weighing := s.usedBytes(c)
	if err := cmp.Or(counting, weighing); err != nil {
		return err
	}
	limit := s.pool.limits.CellBytes
	if excess := used - max(limit, before.used); excess > 0 && c.addsWords(had, has, used > limit+limit/4) {
		return &FullError{Limit: limit, Excess: excess}
	}
	return nil
}

// addsWords reports whether a flush that has taken room is to count as an addition. One with as many words as before may have longer ones.
// But a deletion's trigger may also index a row again, so such a flush counts only far past the limit, and if no row of the app's own tables has gone.
func (c *conn) addsWords(had, has ftsTotals, farPast bool) bool {
	// Safeguard: longer words fill a cell too.
	return has.sum() > had.sum() || farPast && has.rows >= had.rows && !c.deletions.appDeleted
}

// FullError is an ErrFull that says how much room was lacking.
type FullError struct{ Limit, Excess int64 }

func (e *FullError) Error() string { return fmt.Sprintf("%v of %d bytes", ErrFull, e.Limit) }

func (e *FullError) Unwrap() error { return ErrFull }

// Limit is Limits.CellBytes.
func (s *Session) Limit() int64 { return s.pool.limits.CellBytes }
