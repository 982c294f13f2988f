package engine

import (
	"bytes"
	"context"

	"time"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Rehearser is the part of an Engine that lets one node try its release on another's cells.
type Rehearser interface {
	// Images returns those cells of a held range that are wanted, once all that they show is saved.
	// It calls wanted with a lock held. It fails with *MovedError unless the node holds exactly that range.
	Images(ctx context.Context, of keyspace.Range, wanted func(cellops.Info) bool) ([]Image, error)
	// UnsavedImages is Images without the wait. Nothing that they show may leave the node until the Proof is in.
	UnsavedImages(ctx context.Context, of keyspace.Range, wanted func(cellops.Info) bool) ([]Image, Proof, error)
	// Lend has another node copy a range's packs, with long tails folded in. It only makes images cheaper.
	Lend(ctx context.Context, of keyspace.Range, to lease.Node) error
	// Open makes a copy of an image from any node of the fleet. ctx bounds its reads.
	Open(ctx context.Context, image Image) ImageCopy
	// Vacant reports whether the node holds no range.
	Vacant() bool
}

// Image says where the bytes of a cell are, as of one commit. It never changes, and may be sent to
// another node. It pins nothing: once compaction has deleted its packs, reads of its copies fail.
type Image struct {
	Info   cellops.Info
	Age    time.Duration
	Holder lease.Node
	Pieces []Piece
	Tail   Tail
	// Stamped is the Unix second of the cell's last commit. The cell has not been made, deleted or replaced after the second Begun.
	Stamped, Begun int64
	// Cold says that the holder keeps only a working set on its disk, and that some of the cell is not in it. Only Images and UnsavedImages set it.
	Cold bool
}

// Piece is as much of a pack.Piece as it takes to read the cell. An image travels in gob, which goes by the names of
// fields. So these keep their names and their nesting, which nodes of protocol 6 know.
type Piece struct {
	Pack  lease.Pack
	Entry struct {
		Delta  struct{ Patch patch.Patch }
		Blocks []pack.Block
	}
}

// PiecesOf returns a cell's, oldest first.
func PiecesOf(layers []pack.Layer, cell string) (pieces []Piece) {
	for _, whole := range pack.Pieces(layers, cell) {
		p := Piece{Pack: whole.Pack}
		p.Entry.Delta.Patch, p.Entry.Blocks = whole.Patch, whole.Blocks
		pieces = append(pieces, p)
	}
	return pieces
}

// Readable returns the piece as package pack reads it.
func (p Piece) Readable() pack.Piece {
	return pack.Piece{Pack: p.Pack, Entry: pack.Entry{Delta: patch.Delta{Patch: p.Entry.Delta.Patch}, Blocks: p.Entry.Blocks}}
}

// Copy is a cell that only its opener sees. It has no way to the log or the store but reading, and needs no closing.
type Copy interface {
	Reading
	// Apply changes the copy, in memory. It must not overlap a read.
	Apply(patch.Patch)
}

// ImageCopy is a Copy that reads an image's pieces.
type ImageCopy interface {
	Copy
	// Fetched returns how many of the cell's bytes its reads have fetched, with those that they fetched ahead.
	Fetched() int64
}

// Tail has the commits of a cell that are in no pack.
type Tail []patch.Patch

// Merged returns the tail as one patch at most.
func (t Tail) Merged() Tail {
	if len(t) == 0 {
		return nil
	}
	return Tail{patch.Merge(t)}
}

// Bytes counts the data that the tail carries.
func (t Tail) Bytes() (n int64) {
	for _, p := range t {
		n += p.Bytes()
	}
	return n
}

// MarshalBinary does not spell out runs of zeros, which may be as long as the cell.
func (t Tail) MarshalBinary() (b []byte, _ error) {
	for _, p := range t {
		b = patch.AppendSparse(codec.AppendInt(codec.AppendInt(b, p.Keep), p.Size), p.Extents)
	}
	return b, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (t *Tail) UnmarshalBinary(data []byte) error {
	r := codec.NewReader(bytes.Clone(data))
	for *t = nil; r.More(); {
		p := patch.Patch{Keep: r.Int(), Size: r.Int()}
		p.Extents = patch.ReadExtents(r, 0, p.Size)
		*t = append(*t, p)
	}
	return r.Finish()
}
