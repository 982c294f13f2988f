package patch

import (
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Delta takes a cell from commit From to commit To. A new cell is at commit 0.
type Delta struct {
	Cell     string
	From, To uint64
	// Wake is when the cell's earliest timer is due after commit To, in Unix milliseconds, or zero.
	Wake int64
	// Schema is the cell's after commit To. Format 1 does not have it.
	Schema cellops.Schema
	// SchemaID is as in cellops.Info, after commit To.
	SchemaID cellops.SchemaID
	// OwesClose is as in cellops.Info, after commit To.
	OwesClose bool
	// Tag is zero in all that Sluice 0.2.0 and earlier stored.
	Tag Tag
	cellops.Stamp
	Patch
}

// AppendStamp encodes s.
func AppendStamp(b []byte, s cellops.Stamp) []byte {
	return codec.AppendInt(codec.AppendInt(b, s.At), s.Release)
}

// ReadStamp decodes what AppendStamp wrote.
func ReadStamp(r *codec.Reader) cellops.Stamp {
	return cellops.Stamp{At: r.Int(), Release: int(r.Int())}
}

// Follows reports whether d comes next after prev. Either side may have forgotten
// an empty cell, and count from zero: what is written to one depends on nothing.
func (d Delta) Follows(prev Delta) bool {
	forgotten := (prev.To == 0 || d.From == 0) && prev.Size == 0 && d.Keep == 0
	return d.From == prev.To || forgotten
}

// Gone reports whether d leaves a cell like one that was never written.
func (d Delta) Gone() bool { return d.Size == 0 && d.Wake == 0 }

// Exists reports whether the app would find the cell after d.
func (d Delta) Exists() bool { return d.Size > 0 && d.Schema != cellops.NoSchema }

// Fold merges one or more deltas of a cell, and fails if a commit is missing between them. A merge of several has no Tag.
func Fold(deltas []Delta) (Delta, error) {
	if len(deltas) == 1 {
		return deltas[0], nil
	}
	patches := make([]Patch, len(deltas))
	for i, d := range deltas {
		if i > 0 && !d.Follows(deltas[i-1]) {
			return Delta{}, fmt.Errorf("the cell with hash %d goes on from commit %d after commit %d", keyspace.HashOf(d.Cell), d.From, deltas[i-1].To)
		}
		patches[i] = d.Patch
	}
	folded := deltas[len(deltas)-1]
	folded.From, folded.Tag, folded.Patch = deltas[0].From, Tag{}, Merge(patches)
	return folded, nil
}

// AppendExtents encodes extents, joining those that touch. It spells out zeros, for a compressor to find.
func AppendExtents(b []byte, extents []Extent) []byte {
	return appendExtents(b, extents, func(Extent) bool { return false })
}

// AppendSparse is AppendExtents that encodes an extent of Clear as no data and a length.
func AppendSparse(b []byte, extents []Extent) []byte { return appendExtents(b, extents, Extent.clears) }

func appendExtents(b []byte, extents []Extent, brief func(Extent) bool) []byte {
	// append grows a long slice by a quarter, which would copy a batch or a block five times over.
	if need := int(Patch{Extents: extents}.Bytes()) + 8*len(extents); need > cap(b)-len(b) {
		b = slices.Grow(b, max(need, len(b)))
	}
	var at int64
	for len(extents) > 0 {
		n := 1
		for n < len(extents) && extents[n].Offset == extents[n-1].End() && !brief(extents[0]) && !brief(extents[n]) {
			n++
		}
		start, end := extents[0].Offset, extents[n-1].End()
		if b = codec.AppendInt(b, start-at+1); brief(extents[0]) {
			b = codec.AppendInt(append(b, 0), end-start)
		} else {
			b = codec.AppendInt(b, end-start)
			for _, e := range extents[:n] {
				b = append(b, e.Data...)
			}
		}
		at, extents = end, extents[n:]
	}
	return append(b, 0)
}

// ReadExtents decodes what AppendExtents or AppendSparse wrote, which must lie in [from, to).
func ReadExtents(r *codec.Reader, from, to int64) []Extent {
	var few [32]Extent // Most commits have no more, and so take one allocation.
	extents := few[:0]
	var at int64
	for gap := r.Int(); gap > 0; gap = r.Int() {
		e := Extent{at + gap - 1, r.Bytes()}
		if len(e.Data) == 0 {
			if n := r.Int(); n <= int64(len(zeros)) {
				e.Data = zeros[:n]
			}
		}
		r.Require(len(e.Data) > 0 && e.Offset >= from && e.Offset < to && e.End() <= to)
		extents, at = append(extents, e), e.End()
	}
	return append([]Extent(nil), extents...)
}
