package owner

import (
	"slices"
	"sync"

	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
)

// cache keeps recently read blocks of cells, each as of its cell's newest commit.
// Any can be dropped, since packs and tails can always rebuild it.
type cache struct {
	budget func() int64

	mu sync.Mutex
	// blocks is a ring, around which hand looks for one that has not been read since it last passed.
	blocks []*block
	hand   int
	bytes  int64
}

type block struct {
	data   []byte
	cell   *cell
	number int64
	place  int // in blocks
	read   bool
}

const blockOverhead = 192

// windowSize is the length of one block of a file of the given size.
func windowSize(size, number int64) int {
	return int(min(max(size-number*pack.BlockSize, 0), pack.BlockSize))
}

// get returns a block's bytes, which stay as they are until the cell's next commit, or nil.
func (c *cache) get(of *cell, number int64) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if number >= int64(len(of.cached)) || of.cached[number] == nil {
		return nil
	}
	b := of.cached[number]
	b.read = true
	return b.data
}

func (c *cache) put(of *cell, number int64, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if missing := int(number) + 1 - len(of.cached); missing > 0 {
		of.cached = append(of.cached, make([]*block, missing)...)
	}
	c.remove(of.cached[number])
	b := &block{cell: of, number: number, data: data, place: len(c.blocks), read: true}
	of.cached[number], c.blocks = b, append(c.blocks, b)
	c.bytes += int64(cap(data)) + blockOverhead
	c.shrink()
}

// apply brings a cell's cached blocks up to date with its next commit.
func (c *cache) apply(of *cell, p patch.Patch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, b := range of.cached {
		if b == nil {
			continue
		}
		size := windowSize(p.Size, b.number)
		if size == 0 {
			c.remove(b)
			continue
		}
		c.bytes -= int64(cap(b.data))
		b.data = patch.Resize(b.data, size)
		c.bytes += int64(cap(b.data))
		p.ApplyWindow(b.data, b.number*pack.BlockSize)
	}
	c.shrink()
}

// dropChanged takes the place of apply for a large commit, whose copying would keep every other cell from the cache.
func (c *cache) dropChanged(of *cell, p patch.Patch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, b := range of.cached {
		if b == nil {
			continue
		}
		from, to := b.number*pack.BlockSize, (b.number+1)*pack.BlockSize
		if to > p.Keep || p.Writes(from, to) {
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
		for _, b := range of.cached {
			if b != nil {
				places = append(places, b.place)
			}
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
		b.cell.cached[b.number] = nil
		c.bytes -= int64(cap(b.data)) + blockOverhead
	}
}
