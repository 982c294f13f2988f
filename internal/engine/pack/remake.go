package pack

import (
	"fmt"
	"io"
	"sort"
	"sync"
)

// Remake returns the bytes that Compact wrote for merged, though they may not have been kept: it merges again each
// block that copied fails to fetch. It holds one block in memory, so it is meant to be read in order.
func Remake(merged Layer, layers []Layer, copied, fetch Fetch) io.ReaderAt {
	return remake(merged, func(cell string, b Block) ([]byte, error) {
		if data, err := copied(merged.Pack, b); err == nil {
			return data, nil
		}
		block, err := compactBlock(Pieces(layers, cell), b.Number, fetch)
		return block.data, err
	})
}

// Reassemble returns the bytes of a stored pack, verified one block at a time. It reads the index only if that is of an earlier format.
func Reassemble(l Layer, fetch Fetch, readIndex func(verify func([]byte) error) ([]byte, error)) io.ReaderAt {
	verify := func(data []byte) error {
		_, err := DecodeIndex(l.Pack, data)
		return err
	}
	r := remake(l, func(_ string, b Block) ([]byte, error) { return fetch(l.Pack, b) })
	r.index = func() ([]byte, error) {
		if data := l.Index.encode(); verify(data) == nil {
			return data, nil
		}
		return readIndex(verify)
	}
	return r
}

func remake(merged Layer, block func(cell string, b Block) ([]byte, error)) *remade {
	r := &remade{merged: merged, block: block, index: func() ([]byte, error) { return merged.Index.encode(), nil }}
	for _, e := range merged.Index {
		for _, b := range e.Stored() {
			r.blocks = append(r.blocks, cellBlock{e.Cell, b})
		}
	}
	return r
}

type cellBlock struct {
	cell string
	Block
}

type remade struct {
	merged Layer
	blocks []cellBlock // by offset

	mu    sync.Mutex
	block func(cell string, b Block) ([]byte, error)
	index func() ([]byte, error)
	// part is the block or the index that was read last.
	part       []byte
	partOffset int64
}

func (r *remade) ReadAt(p []byte, offset int64) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	read := 0
	for read < len(p) {
		at := offset + int64(read)
		if at < 0 || at >= r.merged.Pack.Size {
			return read, io.EOF
		}
		if at < r.partOffset || at >= r.partOffset+int64(len(r.part)) {
			if err := r.makePart(at); err != nil {
				return read, err
			}
		}
		read += copy(p[read:], r.part[at-r.partOffset:])
	}
	return read, nil
}

func (r *remade) makePart(at int64) error {
	i := sort.Search(len(r.blocks), func(i int) bool { return at < r.blocks[i].Offset+int64(r.blocks[i].Length) })
	if i == len(r.blocks) {
		data, err := r.index()
		if err == nil {
			r.part, r.partOffset = data, r.merged.Pack.Size-r.merged.Pack.IndexSize
		}
		return err
	}
	b := r.blocks[i]
	data, err := r.block(b.cell, b.Block)
	if err == nil {
		err = b.Verify(data)
	}
	if err != nil {
		return fmt.Errorf("make %s again: %w", r.merged.Pack.Key(), err)
	}
	r.part, r.partOffset = data, b.Offset
	return nil
}
