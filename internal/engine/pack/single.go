package pack

import (
	"cmp"
	"fmt"
	"io"

	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Single is a commit that has a pack to itself. The pack is made a block at a time, so it is never whole in memory.
type Single struct {
	patch.Delta
	// File, if set, is all that the cell has afterwards, and may be larger than memory.
	// Delta then keeps nothing, has the size of File, and has no extents.
	File io.ReaderAt
	// A result of Divide has only the windows from firstWindow on, and before endWindow unless that is zero.
	firstWindow, endWindow int64
}

// Divide returns the commit as one Single for each pack, of about mostBytes at most. Zero is no limit. A lease must name them together and in order.
func (s Single) Divide(mostBytes int64) (parts []Single) {
	if mostBytes > 0 && (s.File != nil || s.Bytes() > mostBytes) {
		for windows := max(mostBytes/BlockSize, 1); s.firstWindow+windows < Blocks(s.Size); s.firstWindow += windows {
			part := s
			part.endWindow = s.firstWindow + windows
			parts = append(parts, part)
		}
	}
	return append(parts, s)
}

// Write writes the pack, for the revision that follows after. The bytes do not depend on that revision.
func (s Single) Write(to io.Writer, after lease.Record) (Layer, error) {
	w := writer{to: to, fresh: true, since: s.At}
	w.beginCell(Entry{Delta: s.Delta, Hash: keyspace.HashOf(s.Cell), Commits: 1}.from(s.firstWindow))
	for number := s.firstWindow; number < cmp.Or(s.endWindow, Blocks(s.Size)); number++ {
		block, err := s.block(number)
		if err == nil {
			err = w.addBlock(number, block)
		}
		if err != nil {
			return Layer{}, err
		}
	}
	p, index, err := w.finish(after)
	return Layer{p, index}, err
}

// Remake is the package's Remake for a layer that Write returned. It encodes only the blocks that copied fails to fetch.
// But it reads all of a File again, so that whoever owns that can end an upload by closing it.
func (s Single) Remake(written Layer, copied Fetch) io.ReaderAt {
	return remake(written, func(_ string, b Block) ([]byte, error) {
		if s.File == nil {
			if data, err := copied(written.Pack, b); err == nil {
				return data, nil
			}
		}
		block, err := s.block(b.Number)
		return block.data, err
	})
}

// block returns one window encoded.
func (s Single) block(number int64) (encoded, error) {
	from, to := number*BlockSize, min((number+1)*BlockSize, s.Size)
	extents := patch.Clip(s.Extents, from, to)
	if s.File != nil {
		data := make([]byte, to-from)
		if n, err := s.File.ReadAt(data, from); n < len(data) {
			return encoded{}, fmt.Errorf("the cell's file could not be read: %v", err) //nolint:errorlint // io.EOF would pass for the end of the pack.
		}
		extents = []patch.Extent{{Offset: from, Data: data}}
	}
	return encodeBlock(extents), nil
}
