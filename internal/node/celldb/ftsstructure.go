package celldb

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"
)

// ftsStructure is FTS5's list of an index's segments: https://sqlite.org/fts5.html#structure_record_format
type ftsStructure struct {
	// head is the settings' cookie, and the mark of an index with tombstones if it has one.
	head         []byte
	writeCounter uint64
	// segments has the oldest first.
	segments []ftsSegment
	// merging says that a merge of the lowest level has begun and not ended.
	merging bool
}

type ftsSegment struct {
	id, firstPage, lastPage uint64
	// Only a table with contentless_delete has the rest.
	firstOrigin, lastOrigin, tombstonePages, tombstones, rows uint64
}

const (
	ftsCookieBytes   = 4
	ftsTombstoneMark = "\xff\x00\x00\x01"
)

var errFTSStructure = fmt.Errorf("a full-text index's list of segments cannot be read: %w", sqlite3.CORRUPT)

func (s ftsStructure) allowsTombstones() bool { return len(s.head) > ftsCookieBytes }

// fields lists those that the record has of a segment, in its order.
func (s ftsStructure) fields(g *ftsSegment) []*uint64 {
	if s.allowsTombstones() {
		return []*uint64{&g.id, &g.firstPage, &g.lastPage, &g.firstOrigin, &g.lastOrigin, &g.tombstonePages, &g.tombstones, &g.rows}
	}
	return []*uint64{&g.id, &g.firstPage, &g.lastPage}
}

func parseFTSStructure(record []byte) (ftsStructure, error) {
	if len(record) < ftsCookieBytes {
		return ftsStructure{}, errFTSStructure
	}
	headBytes := ftsCookieBytes
	if bytes.HasPrefix(record[ftsCookieBytes:], []byte(ftsTombstoneMark)) {
		headBytes += len(ftsTombstoneMark)
	}
	r := varints{rest: record[headBytes:]}
	levels, total := r.next(), r.next()
	s := ftsStructure{head: record[:headBytes], writeCounter: r.next()}
	for level := uint64(0); level < levels && !r.short; level++ {
		inputs, count := r.next(), r.next()
		s.merging = s.merging || level == 0 && inputs > 0
		var segments []ftsSegment
		for i := uint64(0); i < count && !r.short; i++ {
			var segment ftsSegment
			for _, field := range s.fields(&segment) {
				*field = r.next()
			}
			segments = append(segments, segment)
		}
		s.segments = append(segments, s.segments...) // A higher level is older.
	}
	if r.short || uint64(len(s.segments)) != total {
		return ftsStructure{}, errFTSStructure
	}
	return s, nil
}

// flattened returns a record of the same index, whose next merge drops every trace of deleted rows. FTS5 drops them only when
// it merges into its highest level, so there is just one. It does not merge a lone segment, so that gets an empty one beside it.
func (s ftsStructure) flattened() []byte {
	segments := s.segments
	if len(segments) == 1 {
		lone := segments[0]
		empty := ftsSegment{id: lone.id%2 + 1, firstOrigin: lone.lastOrigin, lastOrigin: lone.lastOrigin}
		segments = []ftsSegment{lone, empty}
	}
	const levels, inputs = 1, 0
	record, count := slices.Clone(s.head), uint64(len(segments))
	for _, value := range []uint64{levels, count, s.writeCounter, inputs, count} {
		record = appendVarint(record, value)
	}
	for _, segment := range segments {
		for _, field := range s.fields(&segment) {
			record = appendVarint(record, *field)
		}
	}
	return record
}
