package celldb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// header is the start of a SQLite file: https://sqlite.org/fileformat2.html#the_database_header
type header [100]byte

const (
	magic = "SQLite format 3\x00"

	atPageSize      = 16
	atWriteVersion  = 18
	atReadVersion   = 19
	atReservedBytes = 20
	atChangeCounter = 24
	atFirstTrunk    = 32
	atFreePages     = 36
	atSchemaCookie  = 40
	atSchemaFormat  = 44
	atLargestRoot   = 52
	atEncoding      = 56
	atUserVersion   = 60
	atApplicationID = 68
	atStamp         = 72
	atScrubbed      = atStamp + 2 // is 1 if every free page is known to be zero
	atTraces        = atStamp + 3 // is a traces
	atValidFor      = 92

	// format is the version of the stamp and of the _sluice tables.
	format = 1
	// fencedFormat is the same, for a file that has a FenceTable.
	fencedFormat = 2
)

// stamp sums up a cell's schema. It lives in 20 bytes of the header that SQLite
// reserves and leaves alone, so that no SQL is needed to read it.
type stamp struct {
	features Feature
	schema   fingerprint
	fenced   bool
}

// fingerprint is equal for cells that have the same layout. Zero shares with none.
type fingerprint [16]byte

// signed ends a fingerprint with a checksum of the rest. Versions that do not note traces
// renew a fingerprint without one, so it shows which kind has made a state of a cell with virtual tables.
func (f fingerprint) signed() fingerprint {
	const random = len(f) - crc32.Size
	binary.BigEndian.PutUint32(f[random:], crc32.ChecksumIEEE(f[:random]))
	return f
}

// schemaKey is what a header shows of its layout.
type schemaKey struct {
	fingerprint
	format, cookie uint32
}

func (h *header) schemaKey() schemaKey {
	return schemaKey{h.stamp().schema, h.uint32(atSchemaFormat), h.uint32(atSchemaCookie)}
}

func (h *header) uint32(at int) uint32 { return binary.BigEndian.Uint32(h[at:]) }

func (h *header) pageSize() int64 {
	if size := int64(binary.BigEndian.Uint16(h[atPageSize:])); size != 1 {
		return size
	}
	return 1 << 16
}

var errNotSQLite = errors.New("not a SQLite database")

// check reports why a file of the given size cannot be a cell's database.
func (h *header) check(size int64) error {
	// With this many reserved bytes the SQLite library would verify page checksums, which stamping breaks.
	const checksumBytes = 8
	page := h.pageSize()
	switch {
	case string(h[:len(magic)]) != magic || page < 512 || page&(page-1) != 0:
		return errNotSQLite
	case size%page != 0:
		return errors.New("the database ends in the middle of a page: copy it again, with VACUUM INTO")
	case h.uint32(atEncoding) > 1:
		return errors.New("the database's text is not UTF-8: " + cureDump)
	case h[atReservedBytes] == checksumBytes:
		return errors.New("databases with page checksums are not supported: " + cureDump)
	case h[atStamp] > fencedFormat:
		return fmt.Errorf("the cell has format %d, and this release's Sluice library reads up to %d", h[atStamp], fencedFormat)
	}
	return nil
}

func (h *header) stamp() stamp {
	return stamp{Feature(h[atStamp+1]), fingerprint(h[atStamp+4:]), h[atStamp] == fencedFormat}
}

func (h *header) setStamp(s stamp) {
	h[atStamp], h[atStamp+1] = format, byte(s.features)
	if s.fenced {
		h[atStamp] = fencedFormat
	}
	copy(h[atStamp+4:], s.schema[:])
}

func (h *header) isStamped() bool { return h[atStamp] != 0 }

func (h *header) clearStamp() { clear(h[atStamp:atValidFor]) }

// keepCounters copies the fields that SQLite changes at each commit to tell other
// connections that their caches are old. Sessions start with no cache, so logging them would be waste.
func (h *header) keepCounters(old *header) {
	copy(h[atChangeCounter:atChangeCounter+4], old[atChangeCounter:])
	copy(h[atValidFor:], old[atValidFor:])
}

// FeaturesOf reads only a file's header.
func FeaturesOf(file io.ReaderAt) (Feature, error) {
	var h header
	_, err := file.ReadAt(h[:], 0)
	return h.stamp().features, err
}
