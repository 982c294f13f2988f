package celldb

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// maxFingerprints bounds what schemaDigests remembers, to a few megabytes.
const maxFingerprints = 1 << 16

// schemaDigests remembers digests of sqlite_schema, without the places of its tables in the file. Its zero value is ready.
//
// Cells with the same fingerprint in their headers have the same sqlite_schema, so SQLite reads that only for the first of them.
// The fingerprint cannot stand in for the digest: it may differ with the places of the tables, and some cells have none, or one of their own.
type schemaDigests struct {
	mu    sync.Mutex
	known map[fingerprint][sha256.Size]byte
}

// SchemaID reads that of a cell's file. Most files cost only their header.
func (p *Pool) SchemaID(ctx context.Context, file io.ReaderAt, size int64) (cellops.SchemaID, error) {
	var h header
	if _, err := file.ReadAt(h[:], 0); err != nil {
		return 0, err
	}
	if err := h.check(size); err != nil {
		return 0, err
	}
	if statements, found := p.digests.recall(h.stamp()); found {
		return h.schemaID(statements), nil
	}
	s, err := p.Open(ctx, file, size)
	if err != nil {
		return 0, err
	}
	defer s.Close()
	return s.readSchemaID(h)
}

// SchemaID returns that of the cell as Finish has left it, given the one that the session began with, or zero if that is unknown.
func (s *Session) SchemaID(before cellops.SchemaID) (cellops.SchemaID, error) {
	s.mu.Lock()
	h, found := *s.committedHeader(), s.found
	s.mu.Unlock()
	same := func(at int) bool { return h.uint32(at) == found.uint32(at) }
	// Safeguard: a new id for a schema that has changed.
	if before != 0 && same(atSchemaCookie) && same(atUserVersion) {
		return before, nil
	}
	if statements, known := s.pool.digests.recall(h.stamp()); known {
		return h.schemaID(statements), nil
	}
	return s.readSchemaID(h)
}

// readSchemaID is given the header that the session's cell has now.
func (s *Session) readSchemaID(h header) (cellops.SchemaID, error) {
	digest := sha256.New()
	err := s.use(func(c *conn) error {
		return c.run(`SELECT type, name, tbl_name, sql FROM sqlite_schema ORDER BY name, type`, func(row *sqlite3.Stmt) bool {
			fmt.Fprintf(digest, "%q %q %q %q\n", row.ColumnRawText(0), row.ColumnRawText(1), row.ColumnRawText(2), row.ColumnRawText(3))
			return true
		})
	})
	if err != nil {
		return 0, err
	}
	// Safeguard: telling schemas apart by their statements.
	statements := [sha256.Size]byte(digest.Sum(nil))
	s.pool.digests.remember(h.stamp(), statements)
	return h.schemaID(statements), nil
}

func (h *header) schemaID(statements [sha256.Size]byte) cellops.SchemaID {
	sum := sha256.Sum256(fmt.Append(statements[:], h.uint32(atUserVersion), h.uint32(atSchemaFormat), h.pageSize()))
	return cellops.SchemaID(binary.BigEndian.Uint64(sum[:])>>1 | 1) // It takes nine bytes in a commit.
}

func (r *schemaDigests) recall(s stamp) (statements [sha256.Size]byte, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	statements, found = r.known[s.schema]
	return statements, found
}

func (r *schemaDigests) remember(s stamp, statements [sha256.Size]byte) {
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
