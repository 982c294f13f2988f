package owner

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
)

func TestWhatABusyCellGrowsByIsCachedWithoutARead(t *testing.T) {
	c := cache{budget: func() int64 { return 1 << 30 }}
	busy, random := &cell{tail: make([]patch.Patch, busyTail)}, rand.New(rand.NewPCG(1, 2))
	var file []byte
	for i := range 500 {
		p := patch.Patch{Keep: int64(len(file))}
		if i%7 == 0 {
			p.Keep = random.Int64N(p.Keep + 1)
		}
		p.Size = p.Keep + 1 + random.Int64N(3*pack.SliceSize)
		at := random.Int64N(p.Size)
		p.Extents = []patch.Extent{{Offset: at, Data: bytes.Repeat([]byte{byte(i)}, int(1+random.Int64N(p.Size-at)))}}
		file = append(file[:p.Keep], make([]byte, p.Size-p.Keep)...)
		copy(file[at:], p.Extents[0].Data)

		c.apply(busy, p)
		for offset := int64(0); offset < p.Size; offset += pack.SliceSize {
			if !bytes.Equal(c.get(busy, offset).Data, file[offset:min(offset+pack.SliceSize, p.Size)]) {
				t.Fatalf("after commit %d, the block at %d is missing or wrong", i, offset)
			}
		}
	}
	before := c.size()
	if c.apply(&cell{}, patch.Patch{Size: pack.SliceSize}); c.size() != before {
		t.Error("the growth of a quiet cell was cached")
	}
}
