package celldb

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/engine/patch"
)

// A cell is hollow if at least half of it, and leastHollow bytes, are free pages, or if those may hold deleted rows. Shrinking
// holds it while all the rest is copied, so one that has over mostShrunk bytes in use keeps its free pages, zeroed, for new rows.
const (
	leastHollow = 128 << 10
	mostShrunk  = 16 << 20
)

// space is the bytes of a file, and of those pages that are not free.
type space struct {
	size, used int64
	// scrubbed is false for an imported file, or one from before freed pages were zeroed.
	scrubbed bool
}

func (s space) hollow() bool {
	free := s.size - s.used
	return free >= max(s.used, leastHollow) && s.used <= mostShrunk || free > 0 && !s.scrubbed
}

// space measures the file as of the last commit. It runs no SQL.
func (s *Session) space() space {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.committedHeader()
	return space{s.content.size, s.content.size - int64(h.uint32(atFreePages))*s.content.pageSize, h[atScrubbed] == 1}
}

// committedHeader needs mu.
func (s *Session) committedHeader() *header {
	if page, ok := s.content.pages[0]; ok {
		return (*header)(page)
	}
	return &s.found
}

// Hollow reports whether Shrink has work in the cell as the session left it. It may be called after Close.
func (s *Session) Hollow() bool { return s.space().hollow() }

// Shrink returns the patch that rids a cell's file of its free pages or of what they hold, or nil if it is not hollow.
func (p *Pool) Shrink(ctx context.Context, file *io.SectionReader) (*patch.Patch, error) {
	s, err := p.Open(ctx, file, file.Size())
	if err != nil {
		return nil, err
	}
	defer s.Close()
	switch found := s.space(); {
	case !found.hollow():
		return nil, nil
	case found.used > mostShrunk:
		return s.content.scrubAll()
	}
	var rebuilt memory
	size, err := s.rebuild(&rebuilt)
	if err != nil {
		return nil, err
	}
	result, err := p.Open(ctx, &rebuilt, size)
	if err != nil {
		return nil, err
	}
	defer result.Close()
	err = result.use(func(c *conn) error {
		made, err := c.survey(&result.found)
		if err != nil {
			return err
		}
		(*header)(rebuilt).setStamp(made.stamp)
		rebuilt[atScrubbed], rebuilt[atTraces] = 1, byte(s.found.traces())
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &patch.Patch{Size: size, Extents: []patch.Extent{{Data: rebuilt}}}, nil
}

// rebuild ends the session, and writes a new file that has only the live rows, under the same rowids. It returns its size.
func (s *Session) rebuild(to Spool) (int64, error) {
	if err := s.commit(); err != nil {
		return 0, err
	}
	name, target := rand.Text(), &scratch{Spool: to}
	defer files().offer(name, target)()
	defer files().offer(name+"-journal", &scratch{Spool: new(memory)})() // A new file has no pages to put there.
	err := s.use(func(c *conn) error {
		c.policy.tainted = true
		c.raw.Limit(sqlite3.LIMIT_ATTACHED, 1)
		// An imported schema may have strings in double quotes, which SQLite reads but would not write again.
		_, err := c.raw.Config(sqlite3.DBCONFIG_DQS_DDL, true)
		// The copy would have the page size of a new cell, at which the same rows can take twice the room.
		return errors.Join(err, c.raw.Exec(fmt.Sprintf(`PRAGMA page_size = %d; VACUUM INTO %s`, s.content.pageSize, sqlite3.Quote(name))))
	})
	return target.size, err
}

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
