package owner

import (
	"iter"
	"math"
	"slices"
	"sync"

	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
)

// cache keeps recently read blocks of cells, each of pack.SliceSize and as of its cell's newest commit.
// Any can be dropped, since packs and tails can always rebuild it.
type cache struct {
	budget func() int64

	mu sync.Mutex
	// blocks is a ring, around which hand looks for one that has not been read since it last passed.
	blocks []*block
	hand   int
	bytes  int64
	// told is where takeReused goes on.
	told int
}

type block struct {
	data   []byte
	cell   *cell
	number int64
	place  int // in blocks
	read   bool
	// reused says that the block has been read from memory since the disk was last told so.
	reused bool
}

const (
	blockOverhead = 192
	// A cell is busy once its tail has busyTail commits.
	busyTail = 8
)

// cachedBlocks has one cell's, by number. Most cells have only one, and a large one has few of its many.
type cachedBlocks struct {
	first *block
	later map[int64]*block
	// end is above the number of each.
	end int64
}

func (c *cachedBlocks) get(number int64) *block {
	if number == 0 {
		return c.first
	}
	return c.later[number]
}

// set takes nil for none.
func (c *cachedBlocks) set(number int64, b *block) {
	switch {
	case number == 0:
		c.first = b
	case b == nil && len(c.later) == 1:
		c.later = nil
	case b == nil:
		delete(c.later, number)
	case c.later == nil:
		c.later = map[int64]*block{number: b}
	default:
		c.later[number] = b
	}
	c.end = max(c.end, number+1)
}

// within yields the blocks that have any of the cell's bytes in [from, to), or would if the cell were that long. They may be removed meanwhile.
func (c *cachedBlocks) within(from, to int64) iter.Seq[*block] {
	return func(yield func(*block) bool) {
		for number := from / pack.SliceSize; number < c.end && number*pack.SliceSize < to; number++ {
			if b := c.get(number); b != nil && !yield(b) {
				return
			}
		}
	}
}

func blockAt(number int64, data []byte) patch.Extent {
	return patch.Extent{Offset: number * pack.SliceSize, Data: data}
}

func (b *block) offset() int64 { return b.number * pack.SliceSize }

// get returns the block that has the cell's byte at an offset, or no data. Its bytes stay as they are until the cell's next commit.
func (c *cache) get(of *cell, offset int64) patch.Extent {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := of.cached.get(offset / pack.SliceSize)
	if b == nil {
		return patch.Extent{}
	}
	b.read, b.reused = true, true
	return blockAt(b.number, b.data)
}

// put adds the blocks of a run of whole ones.
func (c *cache) put(of *cell, run patch.Extent) {
	number := run.Offset / pack.SliceSize
	for data := range slices.Chunk(run.Data, pack.SliceSize) {
		if len(data) < cap(run.Data) {
			data = slices.Clone(data) // Or one block would keep the memory of all.
		}
		c.add(&block{cell: of, number: number, data: data, read: true})
		number++
	}
}

func (c *cache) add(b *block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.insert(b)
	c.shrink()
}

func (c *cache) insert(b *block) {
	c.remove(b.cell.cached.get(b.number))
	b.cell.cached.set(b.number, b)
	b.place, c.blocks = len(c.blocks), append(c.blocks, b)
	c.bytes += int64(cap(b.data)) + blockOverhead
}

// apply brings a cell's cached blocks up to date with its next commit. It looks only at those that the commit changes.
func (c *cache) apply(of *cell, p patch.Patch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for b := range of.cached.within(p.Keep, math.MaxInt64) {
		if b.offset() >= p.Size {
			c.remove(b)
			continue
		}
		c.bytes -= int64(cap(b.data))
		b.data = patch.Resize(b.data[:max(p.Keep-b.offset(), 0)], int(min(p.Size-b.offset(), pack.SliceSize)))
		c.bytes += int64(cap(b.data))
	}
	of.cached.end = min(of.cached.end, p.Size/pack.SliceSize+1)
	c.insertGrowth(of, p)
	for _, e := range p.Extents {
		for b := range of.cached.within(e.Offset, e.End()) {
			copy(b.data[max(e.Offset-b.offset(), 0):], e.Data[max(b.offset()-e.Offset, 0):])
		}
	}
	c.shrink()
}

// insertGrowth adds the blocks, as yet of zeros, by which a commit lengthens a busy cell.
// The next commit is likely to read them, and a miss goes through the cell's whole tail.
func (c *cache) insertGrowth(of *cell, p patch.Patch) {
	if len(of.tail) < busyTail || p.Size-p.Keep > pack.BlockSize {
		return
	}
	for offset := roundUp(p.Keep, pack.SliceSize); offset < p.Size; offset += pack.SliceSize {
		c.insert(&block{cell: of, number: offset / pack.SliceSize, data: make([]byte, min(p.Size-offset, pack.SliceSize)), read: true})
	}
}

// dropChanged takes the place of apply for a large commit, whose copying would keep every other cell from the cache.
func (c *cache) dropChanged(of *cell, p patch.Patch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for b := range of.cached.within(p.Keep, math.MaxInt64) {
		c.remove(b)
	}
	for _, e := range p.Extents {
		for b := range of.cached.within(e.Offset, e.End()) {
			c.remove(b)
		}
	}
}

// dropAll goes by the blocks' places, so that a map's order does not decide which are evicted later, and a simulation replays.
func (c *cache) dropAll(cells map[string]*cell) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var places []int
	for _, of := range cells {
		if b := of.cached.first; b != nil {
			places = append(places, b.place)
		}
		for _, b := range of.cached.later {
			places = append(places, b.place)
		}
	}
	slices.Sort(places)
	for _, place := range slices.Backward(places) {
		c.remove(c.blocks[place])
	}
}

func (c *cache) size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

func (c *cache) shrink() {
	for budget := c.budget(); c.bytes > budget; c.hand++ {
		c.hand %= len(c.blocks)
		if b := c.blocks[c.hand]; b.read {
			b.read = false
		} else {
			c.remove(b)
		}
	}
}

// remove puts the last block in b's place.
func (c *cache) remove(b *block) {
	if b != nil {
		last := len(c.blocks) - 1
		c.blocks[last].place, c.blocks[b.place] = b.place, c.blocks[last]
		c.blocks[last], c.blocks = nil, c.blocks[:last]
		b.cell.cached.set(b.number, nil)
		c.bytes -= int64(cap(b.data)) + blockOverhead
	}
}

// takeReused looks at the next so many blocks, and returns those that have been read since it last did.
func (c *cache) takeReused(looks int) (reused []blockOfCell) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for range min(looks, len(c.blocks)) {
		c.told = (c.told + 1) % len(c.blocks)
		if b := c.blocks[c.told]; b.reused {
			b.reused, reused = false, append(reused, blockOfCell{b.cell, b.number})
		}
	}
	return reused
}
