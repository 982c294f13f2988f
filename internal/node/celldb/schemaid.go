package celldb

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"sync"

	"github.com/ncruces/go-sqlite3"
)

// SchemaID is equal for cells in which migrations that touch no row have the same effect.
type SchemaID struct {
	// statements is a digest of sqlite_schema, without the places of its tables in the file.
	statements         [sha256.Size]byte
	migrations, format uint32
	pageSize           int64
}

// maxFingerprints bounds what a SchemaReader remembers, to a few megabytes.
const maxFingerprints = 1 << 16

// SchemaReader finds the SchemaID of many cells. Its zero value is ready, and it is safe for concurrent use.
//
// Most cost only their header. Cells with the same fingerprint there have the same sqlite_schema, so SQLite reads that for the first of them.
// The fingerprint cannot stand in for the digest: it differs with the places of the tables, and some cells have none, or one of their own.
type SchemaReader struct {
	mu    sync.Mutex
	known map[fingerprint][sha256.Size]byte
}

// Read returns the SchemaID of a cell's file.
func (r *SchemaReader) Read(ctx context.Context, p *Pool, file io.ReaderAt, size int64) (SchemaID, error) {
	var h header
	if _, err := file.ReadAt(h[:], 0); err != nil {
		return SchemaID{}, err
	}
	if err := h.check(size); err != nil {
		return SchemaID{}, err
	}
	id := SchemaID{migrations: h.uint32(atUserVersion), format: h.uint32(atSchemaFormat), pageSize: h.pageSize()}
	var found bool
	if id.statements, found = r.recall(h.stamp()); found {
		return id, nil
	}
	s, err := p.Open(ctx, file, size)
	if err != nil {
		return SchemaID{}, err
	}
	defer s.Close()
	digest := sha256.New()
	err = s.use(func(c *conn) error {
		return c.run(`SELECT type, name, tbl_name, sql FROM sqlite_schema ORDER BY name, type`, func(row *sqlite3.Stmt) bool {
			fmt.Fprintf(digest, "%q %q %q %q\n", row.ColumnRawText(0), row.ColumnRawText(1), row.ColumnRawText(2), row.ColumnRawText(3))
			return true
		})
	})
	if err != nil {
		return SchemaID{}, err
	}
	// Safeguard: telling schemas apart by their statements.
	id.statements = [sha256.Size]byte(digest.Sum(nil))
	r.remember(h.stamp(), id.statements)
	return id, nil
}

func (r *SchemaReader) recall(s stamp) (statements [sha256.Size]byte, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	statements, found = r.known[s.schema]
	return statements, found
}

func (r *SchemaReader) remember(s stamp, statements [sha256.Size]byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.schema == (fingerprint{}) || s.features&virtualTables != 0 || len(r.known) >= maxFingerprints {
		return
	}
	if r.known == nil {
		r.known = map[fingerprint][sha256.Size]byte{}
	}
	r.known[s.schema] = statements
}

// MigrationsFit returns the size of the largest cell of the same SchemaID in which Migrate is sure to do what it
// did in this one, within Limits.CellBytes. That is zero unless it was SchemaOnly. Size is that of the file with which the session began.
func (s *Session) MigrationsFit(size int64) int64 {
	// Safeguard: a trial speaks for others only if it touched no row.
	if !s.SchemaOnly() {
		return 0
	}
	// A new table or index takes one page in any cell. What sqlite_schema takes depends on where its pages split.
	const sparePages = 32
	page, now := s.content.pageSize, s.space()
	// Each page that they took has either lengthened the file or left the list of free pages.
	usedBefore := size - int64(s.found.uint32(atFreePages))*page
	return max(s.pool.limits.CellBytes-2*max(now.used-usedBefore, 0)-sparePages*page, 0)
}
