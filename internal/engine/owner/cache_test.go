package owner

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/engine/patch/patchtest"
)

func TestCachedBlocksFollowTheirCellsCommits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, of := &cache{budget: func() int64 { return 1 << 30 }}, &cell{}
		patches, files := patchtest.History(t, 5*pack.SliceSize)
		for i, p := range patches {
			if rapid.IntRange(0, 3).Draw(t, "large") == 0 {
				c.dropChanged(of, p)
			} else {
				c.apply(of, p)
			}
			file := files[i+1]
			for _, b := range c.blocks {
				if b.offset() >= p.Size || !bytes.Equal(c.get(of, b.offset()).Data, file[b.offset():min(b.offset()+pack.SliceSize, p.Size)]) {
					t.Fatalf("block %d is wrong after commit %d", b.number, i)
				}
			}
			from := min(rapid.Int64Range(0, 5).Draw(t, "from")*pack.SliceSize, p.Size)
			to := min(from+rapid.Int64Range(1, 5).Draw(t, "count")*pack.SliceSize, p.Size)
			c.put(of, patch.Extent{Offset: from, Data: bytes.Clone(file[from:to])})
		}
		if c.dropAll(map[string]*cell{"": of}); c.size() != 0 {
			t.Fatalf("%d bytes are left", c.size())
		}
	})
}

func TestLookupsFetchSlicesAndScansFetchWindows(t *testing.T) {
	const size, page = 64 * pack.BlockSize, 1024
	var forwards, backwards, scattered []int64
	for at := int64(0); at < size; at += page {
		forwards, backwards, scattered = append(forwards, at), append(backwards, size-page-at), append(scattered, at*7919%size)
	}
	for name, c := range map[string]struct {
		size        int64
		reads       []int64
		trips, most int64
	}{
		"a row":            {size, []int64{0, 3 * page, 5000 * page, 5200 * page, 5197 * page, 5198 * page}, 3, 64 << 10},
		"a small cell":     {smallCell, []int64{0, smallCell - page}, 1, smallCell},
		"a scan":           {size, forwards, 64 + scanFrom, size + pack.BlockSize},
		"a scan backwards": {size, backwards, 64 + scanFrom, size + pack.BlockSize},
		"a scan by index":  {size, scattered, 64 + narrowMisses, size + pack.BlockSize},
	} {
		var ahead lookAhead
		var trips, fetched int64
		has := map[int64]bool{}
		for _, at := range c.reads {
			if !has[at/pack.SliceSize] {
				from, to := ahead.around(nil, at, page, c.size)
				trips, fetched = trips+1, fetched+min(to, c.size)-from
				for ; from < to; from += pack.SliceSize {
					has[from/pack.SliceSize] = true
				}
			}
		}
		if trips > c.trips || fetched > c.most {
			t.Errorf("%s takes %d bytes in %d round trips", name, fetched, trips)
		}
	}
}
