package backup

import (
	"context"
	"fmt"
	"io"
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Part is some of a backup's cells. The zero Part has none.
type Part struct {
	archive Archive
	entries []entry
}

// Part verifies and returns the wanted cells of a range, and the fences of those that have moved. It fails if the backup could not read one of them.
func (a Archive) Part(ctx context.Context, b Backup, span keyspace.Range, wanted func(cell string) bool) (Part, error) {
	p, checked := Part{archive: a}, blobChecks{}
	isWanted := func(cell string) bool { return span.Contains(keyspace.HashOf(cell)) && wanted(cell) }
	overlaps := func(other keyspace.Range) bool { return other.Covers(span) || span.Covers(other) }
	for other, cause := range b.UnreadRanges {
		if overlaps(other) {
			return p, fmt.Errorf("it lacks range %s: %s", other, cause)
		}
	}
	for cell, cause := range b.Unread {
		if isWanted(cell) {
			return p, fmt.Errorf("it lacks cell %q: %s", cell, cause)
		}
	}
	for other, index := range b.Indexes {
		if !overlaps(other) {
			continue
		}
		entries, err := a.index(ctx, index)
		if err != nil {
			return p, err
		}
		for _, e := range slices.DeleteFunc(entries, func(e entry) bool { return e.isDeleted() && e.Fence == "" || !isWanted(e.Cell) }) {
			if err := checked.of(ctx, a, e); err != nil {
				return p, err
			}
			p.entries = append(p.entries, e)
		}
	}
	return p, nil
}

// Cells has the age of each one's copy.
func (p Part) Cells() map[string]damage.Age {
	ages := map[string]damage.Age{}
	for _, e := range p.entries {
		if !e.isDeleted() {
			ages[e.Cell] = damage.Age{Second: e.Stamped, Commit: e.Commit}
		}
	}
	return ages
}

// Stream writes them as parcels.
func (p Part) Stream(ctx context.Context, w io.Writer) error {
	return restorer{Archive: p.archive, blobs: map[cellops.Sum][]byte{}}.stream(ctx, p.entries, w)
}
