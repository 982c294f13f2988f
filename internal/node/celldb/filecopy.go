package celldb

import (
	"context"
	"io"

	"github.com/ncruces/go-sqlite3"
)

// fileCopy is a copy of a cell's file that is on its way out, in an export or a backup.
type fileCopy struct {
	pool *Pool
	file Spool
	size int64
}

// edit runs one transaction on the copy. What that changes must fit in memory.
func (f *fileCopy) edit(ctx context.Context, work func(*Session) error) error {
	s, err := f.pool.Open(ctx, f.file, f.size)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := work(s); err != nil {
		return err
	}
	changes, err := s.Finish()
	if err != nil || changes == nil {
		return err
	}
	f.size = changes.Size
	return Apply(f.file, *changes)
}

// cleanIfNeeded leaves the virtual tables alone if no row has left them, since a rewrite changes all of an index's pages.
func (f *fileCopy) cleanIfNeeded(ctx context.Context) error {
	var h header
	if _, err := f.file.ReadAt(h[:], 0); err != nil || !h.mayHaveTraces() {
		return err
	}
	return f.clean(ctx)
}

// clean removes what the virtual tables keep of deleted rows.
func (f *fileCopy) clean(ctx context.Context) error {
	for progress := (Cleaning{}); !progress.Done(); {
		var next Cleaning
		err := f.edit(ctx, func(s *Session) (err error) {
			next, err = s.Clean(progress)
			return err
		})
		if progress, err = progress.After(next, err); err != nil {
			return err
		}
	}
	return nil
}

// compact rids the copy of its free pages, if it has any. It builds the new file behind the old one, and then moves it to the front.
func (f *fileCopy) compact(ctx context.Context) error {
	s, err := f.pool.Open(ctx, f.file, f.size)
	if err != nil {
		return err
	}
	defer s.Close()
	if found := s.space(); found.used == found.size {
		return nil
	}
	behind := spoolTail{f.file, f.size}
	size, err := s.rebuild(behind)
	if err != nil {
		return err
	}
	f.size = size
	if _, err := io.Copy(io.NewOffsetWriter(f.file, 0), io.NewSectionReader(behind, 0, f.size)); err != nil {
		return err
	}
	return f.file.Truncate(f.size)
}

// zeroUnused removes what the file has of deleted rows outside of any table.
func (f *fileCopy) zeroUnused(ctx context.Context) error {
	var roots []uint32
	err := f.edit(ctx, func(s *Session) error {
		return s.use(func(c *conn) error {
			return c.run(`SELECT rootpage FROM sqlite_schema WHERE rootpage > 0`, func(row *sqlite3.Stmt) bool {
				roots = append(roots, uint32(row.ColumnInt64(0)))
				return true
			})
		})
	})
	if err != nil {
		return err
	}
	return zeroUnused(f.file, f.size, roots)
}
