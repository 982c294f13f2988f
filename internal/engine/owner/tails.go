package owner

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"sluice.dev/sluice/internal/engine/nodelog"
)

// tailSize describes the commits of a range that are in no pack.
type tailSize struct {
	of    *holding
	bytes int64
	since time.Time
}

// sizesOf leaves out the holdings that have no tail.
func sizesOf(holdings []*holding) (sizes []tailSize) {
	for _, h := range holdings {
		h.mu.Lock()
		if len(h.tail) > 0 {
			sizes = append(sizes, tailSize{h, h.tailBytes, time.Unix(h.tail[0].At, 0)})
		}
		h.mu.Unlock()
	}
	return sizes
}

func tailBytesOf(holdings []*holding) (bytes int64) {
	for _, size := range sizesOf(holdings) {
		bytes += size.bytes
	}
	return bytes
}

// worthPacking picks the tails that are to become packs. Each costs two requests, so the largest go first.
func (t Tuning) worthPacking(sizes []tailSize, now time.Time) (worth []*holding) {
	slices.SortStableFunc(sizes, func(a, b tailSize) int { return cmp.Compare(a.bytes, b.bytes) })
	var kept int64
	for _, s := range sizes {
		if s.bytes > t.PackBytes || kept+s.bytes > t.KeptBytes || now.Sub(s.since).Abs() >= t.PackAge {
			worth = append(worth, s.of)
		} else {
			kept += s.bytes
		}
	}
	return worth
}

// below returns the start of a tail that is in the slots before end.
func below(tail []logged, end uint64) []logged {
	return tail[:sort.Search(len(tail), func(i int) bool { return tail[i].slot >= end })]
}

// neededOf lists the commits that a trim up to mark must keep.
func neededOf(tails map[*holding][]logged, mark uint64) nodelog.Needed {
	count := 0
	for _, tail := range tails {
		count += len(tail)
	}
	needed := nodelog.Needed{From: mark, Commits: make([]nodelog.Logged, 0, count)}
	for _, h := range slices.SortedFunc(maps.Keys(tails), func(a, b *holding) int { return cmp.Compare(a.span, b.span) }) {
		// Safeguard: a tail object ends at the trim mark.
		for _, c := range below(tails[h], mark) {
			needed.Commits = append(needed.Commits, nodelog.Logged{Entry: nodelog.Entry{Range: h.span, Epoch: h.epoch, Delta: c.Delta}, Slot: c.slot})
		}
	}
	return needed
}
