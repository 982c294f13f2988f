package backup

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/migration"
)

// cachedBytes bounds the blobs that the restore of one range keeps.
const cachedBytes = 4 * blobBytes

// Target is the cluster's end of a restore, as an admin.Transfer is.
type Target interface {
	Write(ctx context.Context, span keyspace.Range, replace bool, fill func(io.Writer) error) error
}

// eachIndex calls f with the cells of each of a backup's ranges, several at once.
func (a Archive) eachIndex(ctx context.Context, b Backup, progress Progress, f func(context.Context, keyspace.Range, []entry) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	for span, index := range b.Indexes {
		group.Go(func() error {
			entries, err := a.index(ctx, index)
			if err = cmp.Or(err, context.Cause(ctx)); err == nil {
				err = f(ctx, span, entries)
			}
			if err == nil {
				progress(span.Share())
			}
			return err
		})
	}
	return group.Wait()
}

// blobChecks has the result of reading each blob.
type blobChecks map[cellops.Sum]error

func (checked blobChecks) of(ctx context.Context, a Archive, e entry) error {
	for _, piece := range e.Chunks {
		if _, done := checked[piece.Blob]; !done {
			_, checked[piece.Blob] = a.read(ctx, piece.Blob)
		}
		if err := checked[piece.Blob]; err != nil {
			return fmt.Errorf("%w, and has part of cell %q", err, e.Cell)
		}
	}
	return nil
}

// Verify reads all of a backup.
func (a Archive) Verify(ctx context.Context, b Backup, progress Progress) error {
	if _, err := a.ReceiptsOf(ctx, b); err != nil {
		return err
	}
	return a.eachIndex(ctx, b, progress, func(ctx context.Context, _ keyspace.Range, entries []entry) error {
		checked := blobChecks{}
		for _, e := range entries {
			if err := checked.of(ctx, a, e); err != nil {
				return err
			}
		}
		return nil
	})
}

// Objection says why a backup should not go into a fleet that has had these migrations, or is empty.
func (a Archive) Objection(ctx context.Context, b Backup, had migration.Ledger) (string, error) {
	if b.disagreement(had) != "" { // The backup names all that its fleet has had, which may be more than any of its cells has.
		most, err := a.mostMigrations(ctx, b)
		if err != nil {
			return "", err
		}
		b.Migrations = b.Migrations[:min(most, len(b.Migrations))]
	}
	return cmp.Or(b.disagreement(had), b.Lack()), nil
}

// HasWaitingEntries reports whether a backup has some of the feed's.
func (a Archive) HasWaitingEntries(ctx context.Context, b Backup) (bool, error) {
	var found atomic.Bool
	err := a.eachIndex(ctx, b, func(float64) {}, func(_ context.Context, _ keyspace.Range, entries []entry) error {
		if slices.ContainsFunc(entries, func(e entry) bool { return e.HasEntries || e.Waiting != "" }) {
			found.Store(true)
		}
		return nil
	})
	return found.Load(), err
}

// mostMigrations reads the first chunk of each cell.
func (a Archive) mostMigrations(ctx context.Context, b Backup) (most int, _ error) {
	var mu sync.Mutex
	err := a.eachIndex(ctx, b, func(float64) {}, func(ctx context.Context, _ keyspace.Range, entries []entry) error {
		r := restorer{Archive: a, blobs: map[cellops.Sum][]byte{}}
		for _, e := range entries {
			count, err := r.migrationsOf(ctx, e)
			if err != nil {
				return err
			}
			mu.Lock()
			most = max(most, count)
			mu.Unlock()
		}
		return nil
	})
	return most, err
}

// migrationsOf returns a cell's user version: https://sqlite.org/fileformat2.html#user_version_number
func (r restorer) migrationsOf(ctx context.Context, e entry) (int, error) {
	const at, size = 60, 4
	if e.Bytes < at+size || len(e.Chunks) == 0 {
		return 0, nil
	}
	first, err := r.chunk(ctx, e.Cell, e.Chunks[0])
	if err != nil {
		return 0, err
	}
	header, err := first.Unpack()
	if err != nil || len(header) < at+size {
		return 0, fmt.Errorf("%w: the start of cell %q cannot be unpacked", ErrDamaged, e.Cell)
	}
	return int(binary.BigEndian.Uint32(header[at:])), nil
}

func (b Backup) disagreement(had migration.Ledger) string {
	for i, e := range b.Migrations {
		if i >= len(had) {
			return fmt.Sprintf("some of its cells have had %d migrations, and the fleet's releases have had only %d: deploy the program that ran then, or a later one", len(b.Migrations), len(had))
		} else if !e.Agrees(had[i]) {
			return fmt.Sprintf("its cells have had another migration %d than the fleet's releases have", i+1)
		}
	}
	return ""
}

// Lack says what could not be read when the backup was made, or is empty.
func (b Backup) Lack() string {
	var lacks []string
	if len(b.UnreadRanges) > 0 {
		lacks = append(lacks, "it lacks all cells of "+cellops.Damaged(b.UnreadRanges).Error())
	}
	if len(b.Unread) > 0 {
		first := slices.Min(slices.Collect(maps.Keys(b.Unread)))
		lacks = append(lacks, fmt.Sprintf("it lacks %d cells that could not be read, such as %q: %s", len(b.Unread), first, b.Unread[first]))
	}
	return strings.Join(lacks, "; ")
}

// Restore puts each cell of a verified backup into a fleet, in a commit of its own. It leaves the fleet's other cells alone.
func (a Archive) Restore(ctx context.Context, b Backup, layout admin.Layout, f Target, replace bool, progress Progress) error {
	held := map[keyspace.Range]bool{}
	for _, ranges := range layout.Holders {
		for _, span := range ranges {
			held[span] = true
		}
	}
	return a.eachIndex(ctx, b, progress, func(ctx context.Context, span keyspace.Range, entries []entry) error {
		if wider, _, found := keyspace.Lookup(held, span.First(), span.Depth()); found {
			span = wider
		}
		if b.FleetID != layout.Lineage() {
			for i := range entries {
				entries[i].Commit = 0
			}
		}
		r := restorer{a, f, replace, map[cellops.Sum][]byte{}}
		if err := r.write(ctx, span, slices.DeleteFunc(slices.Clone(entries), entry.isDeleted)); err != nil {
			return err
		}
		r.replace = false // What a deleted cell has left replaces nothing.
		return r.write(ctx, span, slices.DeleteFunc(entries, func(e entry) bool { return !e.isDeleted() }))
	})
}

type restorer struct {
	Archive
	fleet   Target
	replace bool
	blobs   map[cellops.Sum][]byte
}

// write sends those of the cells that are in span.
func (r restorer) write(ctx context.Context, span keyspace.Range, entries []entry) error {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e entry) bool { return !span.Contains(keyspace.HashOf(e.Cell)) })
	if len(entries) == 0 {
		return nil
	}
	err := r.fleet.Write(ctx, span, r.replace, func(w io.Writer) error { return r.stream(ctx, entries, w) })
	if !errors.Is(err, sweep.ErrSplit) || span.Depth() == keyspace.MaxDepth {
		return err
	}
	if err := r.write(ctx, span.Halves()[0], entries); err != nil {
		return err
	}
	return r.write(ctx, span.Halves()[1], entries)
}

func (r restorer) stream(ctx context.Context, entries []entry, w io.Writer) error {
	buffered := bufio.NewWriterSize(w, cellops.ChunkBytes)
	out := cellops.NewParcelWriter(buffered)
	for _, e := range entries {
		if err := out.Parcel(cellops.Parcel{Cell: e.Cell, Bytes: e.Bytes, Commit: e.Commit, Stamped: e.Stamped, Waiting: e.Waiting, Fence: e.Fence}); err != nil {
			return err
		}
		for _, piece := range e.Chunks {
			packed, err := r.chunk(ctx, e.Cell, piece)
			if err == nil {
				err = out.Chunk(packed)
			}
			if err != nil {
				return err
			}
		}
	}
	return cmp.Or(out.End(), buffered.Flush())
}

func (r restorer) chunk(ctx context.Context, cell string, piece chunk) (cellops.Chunk, error) {
	blob, err := r.blob(ctx, piece.Blob)
	if err != nil {
		return cellops.Chunk{}, err
	}
	if piece.Offset < 0 || piece.Length < 0 || piece.Length > len(blob)-piece.Offset {
		return cellops.Chunk{}, fmt.Errorf("%w: part of cell %q lies outside %s", ErrDamaged, cell, dataKey(piece.Blob))
	}
	return cellops.Chunk{Sum: piece.Sum, Packed: blob[piece.Offset:][:piece.Length]}, nil
}

func (r restorer) blob(ctx context.Context, sum cellops.Sum) ([]byte, error) {
	if blob, cached := r.blobs[sum]; cached {
		return blob, nil
	}
	blob, err := r.read(ctx, sum)
	if err != nil {
		return nil, err
	}
	size := len(blob)
	for other, data := range r.blobs {
		if size += len(data); size > cachedBytes {
			delete(r.blobs, other)
		}
	}
	r.blobs[sum] = blob
	return blob, nil
}
