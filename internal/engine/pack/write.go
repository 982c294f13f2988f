package pack

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/workers"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Observer is a pack's destination that wants to know what it is about to be written.
type Observer interface {
	io.Writer
	BeforeBlock(cell string, b Block)
	BeforeIndex(offset, length int64)
}

// writer streams a pack, one cell after another in index order.
type writer struct {
	to    io.Writer
	size  int64
	index Index
	// fresh and since are for the lease.Pack.
	fresh bool
	since int64
}

func (w *writer) beginCell(e Entry) {
	e.Extents, e.Blocks = nil, nil
	w.index = append(w.index, e)
}

// addBlock passes over a block without extents.
func (w *writer) addBlock(number int64, block encoded) error {
	if block.data == nil {
		return nil
	}
	return w.write(&w.index[len(w.index)-1].Blocks, number, block)
}

func (w *writer) write(list *[]Block, number int64, block encoded) error {
	workers.Yield()
	*list = append(*list, block.at(number, w.size))
	if o, ok := w.to.(Observer); ok {
		o.BeforeBlock(w.index[len(w.index)-1].Cell, block.at(number, w.size))
	}
	w.size += int64(len(block.data))
	_, err := w.to.Write(block.data)
	return err
}

// finish writes the index, and names the pack for the revision that follows after.
func (w *writer) finish(after lease.Record) (lease.Pack, Index, error) {
	data := w.index.encode()
	if o, ok := w.to.(Observer); ok {
		o.BeforeIndex(w.size, int64(len(data)))
	}
	_, err := w.to.Write(data)
	return lease.Pack{
		Range: after.Value.Range, Revision: after.Revision + 1, Sum: xxhash.Sum64(data),
		Size: w.size + int64(len(data)), IndexSize: int64(len(data)), Cells: len(w.index), Fresh: w.fresh, Since: w.since,
	}, w.index, err
}

// Built is a whole pack in memory.
type Built struct {
	Pack  lease.Pack
	Index Index
	Data  []byte
}

// Build folds commits, which are in order for each cell, into a fresh pack for the revision that follows after.
func Build(after lease.Record, commits []patch.Delta) (Built, error) {
	since := int64(math.MaxInt64)
	for _, c := range commits {
		since = min(since, c.At)
	}
	byCell := groupByCell(commits)
	type stepped struct {
		Entry
		steps []Step
	}
	cells := make([]stepped, 0, len(byCell))
	var raw int64
	for cell, deltas := range byCell {
		workers.Yield()
		steps, err := StepsOf(deltas)
		var folded patch.Delta
		if err == nil {
			folded, err = foldSteps(steps)
		}
		if err != nil {
			return Built{}, fmt.Errorf("%w: %w", record.ErrDamaged, err)
		}
		cells = append(cells, stepped{Entry{Delta: folded, Hash: keyspace.HashOf(cell), Commits: uint64(len(deltas))}, steps})
		raw += folded.Bytes()
	}
	slices.SortFunc(cells, func(a, b stepped) int { return a.compare(b.Hash, b.Cell) })
	var data bytes.Buffer
	data.Grow(int(raw + raw/16)) // Left to double, it would take up to three times the pack's size.
	w := writer{to: &data, fresh: true, since: since}
	for _, c := range cells {
		w.beginCell(c.Entry)
		if err := w.addSteps(c.steps, c.Extents); err != nil {
			return Built{}, err
		}
	}
	p, index, err := w.finish(after)
	return Built{p, index, data.Bytes()}, err
}

// groupByCell copies each commit once: a recovery builds its packs while requests wait.
func groupByCell(commits []patch.Delta) map[string][]patch.Delta {
	counts := map[string]int{}
	for _, c := range commits {
		counts[c.Cell]++
	}
	byCell, room := make(map[string][]patch.Delta, len(counts)), make([]patch.Delta, len(commits))
	for _, c := range commits {
		deltas, seen := byCell[c.Cell]
		if !seen {
			deltas, room = room[:0:counts[c.Cell]], room[counts[c.Cell]:]
		}
		byCell[c.Cell] = append(deltas, c)
	}
	return byCell
}

func foldSteps(steps []Step) (patch.Delta, error) {
	deltas := make([]patch.Delta, len(steps))
	for i, s := range steps {
		deltas[i] = s.Delta
	}
	return patch.Fold(deltas)
}
