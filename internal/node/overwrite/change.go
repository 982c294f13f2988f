package overwrite

import (
	"io"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// changeAfresh is changeTo for the remnant of a purge, which goes through the log whatever its size.
func changeAfresh(remnant *io.SectionReader, wake int64) (*engine.Change, error) {
	data, err := io.ReadAll(remnant)
	return &engine.Change{Patch: patch.Patch{Size: int64(len(data)), Extents: []patch.Extent{{Data: data}}}, Wake: wake, Afresh: true}, err
}

// MaxLoggedFile is the largest import that goes through the log, where other cells' writes wait behind it.
const MaxLoggedFile = 1 << 20

// maxLoggedDifference may go there in place of a file that is far larger.
const maxLoggedDifference = 16 << 20

// changeTo returns the change that makes file all of a cell.
func changeTo(file *io.SectionReader, wake int64) (*engine.Change, error) {
	change := &engine.Change{Wake: wake}
	if file.Size() == 0 {
		return change, nil
	}
	migrations, err := celldb.MigrationsOf(file)
	change.Schema = cellops.SchemaAfter(migrations)
	if file.Size() > MaxLoggedFile || err != nil {
		change.File = file
		return change, err
	}
	change.Patch = patch.Patch{Size: file.Size(), Extents: []patch.Extent{{Data: make([]byte, file.Size())}}}
	_, err = file.ReadAt(change.Extents[0].Data, 0)
	return change, err
}

// changeFrom is changeTo that leaves out what the cell has already, unless the rest is too much for the log.
func changeFrom(present, file *io.SectionReader, wake int64) (*engine.Change, error) {
	size, room := file.Size(), min(max(file.Size()/8, MaxLoggedFile), maxLoggedDifference)
	p := patch.Patch{Keep: min(present.Size()&^1, size), Size: size} // A remnant's last byte is not kept.
	before, after := make([]byte, min(snapshot.Chunk, size)), make([]byte, min(snapshot.Chunk, size))
	for at := int64(0); at < size; at += snapshot.Chunk {
		length := min(snapshot.Chunk, size-at)
		kept := min(max(p.Keep-at, 0), length)
		if read, err := present.ReadAt(before[:kept], at); int64(read) < kept {
			return nil, err
		}
		if read, err := file.ReadAt(after[:length], at); int64(read) < length {
			return nil, err
		}
		clear(before[kept:])
		p.Extents = patch.Diff(p.Extents, at, before[:length], after[:length])
		if p.Bytes() > room {
			return changeTo(file, wake)
		}
	}
	migrations, err := celldb.MigrationsOf(file)
	return &engine.Change{Patch: p, Wake: wake, Schema: cellops.SchemaAfter(migrations)}, err
}
