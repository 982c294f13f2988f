package celldb

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/ncruces/go-sqlite3"
)

// exportTag begins an exportMark. Earlier versions read its first eight bytes.
const exportTag = "\x00\x00\x00\x00\x00\x00\x00\x00cell"

// exportMark is what an export has in place of a stamp. It no longer fits once SQLite has written to the file.
func (h *header) exportMark() []byte {
	return slices.Concat([]byte(exportTag), h[atChangeCounter:][:4], h[atSchemaCookie:][:4])
}

// provenance says where a file that is being imported comes from.
type provenance uint8

const (
	otherProgram provenance = iota
	editedExport
	// intactExport is as Sluice left it.
	intactExport
)

func (h *header) provenance() provenance {
	switch {
	case bytes.Equal(h[atStamp:atValidFor], h.exportMark()):
		return intactExport
	case bytes.HasPrefix(h[atStamp:], []byte(exportTag)):
		return editedExport
	}
	return otherProgram
}

// object is a row of sqlite_schema.
type object struct{ kind, name, table, sql string }

func (c *conn) objects() (all []object, err error) {
	err = c.run(`SELECT type, name, tbl_name, sql FROM sqlite_schema`, func(row *sqlite3.Stmt) bool {
		all = append(all, object{row.ColumnText(0), row.ColumnText(1), row.ColumnText(2), row.ColumnText(3)})
		return true
	})
	return all, err
}

// dropTransient removes what has no meaning away from the running cell: all of Sluice's own tables but those that are InExports or named.
func (s *Session) dropTransient(kept ...string) error {
	for _, t := range s.pool.catalog {
		if t.InExports {
			kept = append(slices.Clip(kept), t.Name)
		}
	}
	return s.use(func(c *conn) error { return c.dropTransient(kept) })
}

func (c *conn) dropTransient(kept []string) error {
	all, err := c.objects()
	for _, o := range all {
		switch {
		case o.kind == "table" && isReserved(o.name) && !slices.Contains(kept, o.name):
			err = errors.Join(err, c.raw.Exec(`DROP TABLE `+sqlite3.QuoteIdentifier(o.name)))
		case o.name == "sqlite_stat4": // Its samples may be of rows that have been deleted.
			err = errors.Join(err, c.raw.Exec(`DELETE FROM sqlite_stat4`))
		}
	}
	return err
}

// lacksDefinition reports whether SQLite cannot make a table again, as one of a forced import that names another program's collation or function.
func lacksDefinition(err error) bool { return errors.Is(err, sqlite3.ERROR) }

// copyPages takes the place of a rebuild. The copy keeps its free pages.
func (f *fileCopy) copyPages(ctx context.Context, from *io.SectionReader) (err error) {
	if f.size, err = io.Copy(io.NewOffsetWriter(f.file, 0), io.NewSectionReader(from, 0, from.Size())); err != nil {
		return err
	}
	return f.edit(ctx, func(s *Session) error { return s.dropTransient() })
}

// Export writes a cell's file as an ordinary SQLite file that has only live rows, and returns its size.
func (p *Pool) Export(ctx context.Context, file *io.SectionReader, to Spool) (int64, error) {
	s, err := p.Open(ctx, file, file.Size())
	if err != nil {
		return 0, err
	}
	defer s.Close()
	if err := s.dropTransient(); err != nil {
		return 0, err
	}
	size, err := s.rebuild(to)
	exported := fileCopy{p, to, size}
	if lacksDefinition(err) {
		err = exported.copyPages(ctx, file)
	}
	if err != nil {
		return 0, err
	}
	if err := exported.clean(ctx); err != nil {
		return 0, err
	}
	if err := exported.compact(ctx); err != nil && !lacksDefinition(err) {
		return 0, err
	}
	if err := exported.zeroUnused(ctx); err != nil {
		return 0, err
	}
	var h header
	if _, err := to.ReadAt(h[:], 0); err != nil {
		return 0, err
	}
	_, err = to.WriteAt(h.exportMark(), atStamp)
	return exported.size, err
}
