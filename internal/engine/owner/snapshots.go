package owner

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
)

// snapshots has a node's open snapshots, and the blocks that it keeps for them. Its mu is taken after a holding's.
type snapshots struct {
	// count lets a commit pass without mu.
	count     atomic.Int64
	keptBytes atomic.Int64

	mu     sync.Mutex
	byCell map[string][]*cellSnapshot
	// loading has a channel for each block that a snapshot is reading into the cache. It is closed afterwards.
	loading map[blockOfCell]chan struct{}
}

type blockOfCell struct {
	cell   *cell
	number int64
}

// keptBlock is a block as it was before a commit. users counts the snapshots that have it.
type keptBlock struct {
	data  []byte
	users int
}

func blocksOf(size int64) int64 { return (size + pack.SliceSize - 1) / pack.SliceSize }

// keptBudget bounds the blocks that are kept for snapshots. They take their room from the cache.
func (b *books) keptBudget() int64 { return b.CacheBytes / 4 }

// preserve gives a cell's snapshots the cached blocks that its next commit changes. inPlace says that the commit
// is applied to the cache, which then needs copies. The caller has the holding's mu, and has yet to advance the cell.
func (b *books) preserve(c *cell, p patch.Patch, inPlace bool) {
	all := &b.table.snapshots
	open := all.of(c.name)
	if len(open) == 0 {
		return
	}
	keep := func(number int64, block []byte) {
		sharing := all.unchangedIn(open, number)
		if len(sharing) == 0 {
			return
		}
		all.keep(sharing, number, block, b.keptBudget())
		// Safeguard: a commit changes no block that a snapshot has.
		if block != nil && inPlace && number < blocksOf(p.Size) {
			b.cache.put(c, blockAt(number, bytes.Clone(block)))
		}
	}
	for number := range patch.Windows(patch.Clip(p.Extents, 0, c.size), pack.SliceSize) {
		keep(number, b.cache.get(c, number*pack.SliceSize).Data)
	}
	if p.Keep == c.size && p.Size == c.size {
		return
	}
	cut := p.Keep / pack.SliceSize
	for number := cut; number < blocksOf(c.size); number++ {
		if block := b.cache.get(c, number*pack.SliceSize).Data; block != nil {
			keep(number, block)
		}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, s := range open {
		s.cut = min(s.cut, cut)
	}
}

// add needs the mu of the snapshot's holding, so that no commit misses it.
func (all *snapshots) add(s *cellSnapshot) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byCell == nil {
		all.byCell, all.loading = map[string][]*cellSnapshot{}, map[blockOfCell]chan struct{}{}
	}
	all.byCell[s.info.Name] = append(all.byCell[s.info.Name], s)
	all.count.Add(1)
	s.watch(s.holding)
}

func (all *snapshots) remove(s *cellSnapshot) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if s.unwatch == nil {
		return
	}
	s.unwatch()
	name := s.info.Name
	if all.byCell[name] = slices.DeleteFunc(all.byCell[name], func(other *cellSnapshot) bool { return other == s }); len(all.byCell[name]) == 0 {
		delete(all.byCell, name)
	}
	all.count.Add(-1)
	for _, kept := range s.changed {
		if kept == nil {
			continue
		}
		if kept.users--; kept.users == 0 {
			all.keptBytes.Add(-int64(cap(kept.data)))
		}
	}
	s.unwatch, s.changed, s.cut = nil, nil, 0
	s.end(engine.ErrOutdated)
}

func (all *snapshots) of(name string) []*cellSnapshot {
	if all.count.Load() == 0 {
		return nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Clone(all.byCell[name])
}

// outdate ends a cell's snapshots.
func (all *snapshots) outdate(name string) {
	for _, s := range all.of(name) {
		all.remove(s)
	}
}

// oldest returns when the first of the open snapshots began.
func (all *snapshots) oldest() (since time.Duration, found bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, open := range all.byCell {
		if !found || open[0].since < since {
			since, found = open[0].since, true
		}
	}
	return since, found
}

// hasChanged needs the mu of [snapshots].
func (s *cellSnapshot) hasChanged(number int64) bool {
	_, changed := s.changed[number]
	return changed || number >= s.cut
}

// find reports whether a block has changed since a snapshot began, and returns it as it was if that is kept.
func (all *snapshots) find(s *cellSnapshot, number int64) (block []byte, changed bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if kept := s.changed[number]; kept != nil {
		return kept.data, true
	}
	return nil, s.hasChanged(number)
}

// unchangedAround narrows a run of blocks in [from, to) to the block at an offset, and its neighbours as far as none has changed since a snapshot began.
func (all *snapshots) unchangedAround(s *cellSnapshot, at, from, to int64) (_, _ int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	first, end := at/pack.SliceSize, at/pack.SliceSize+1
	for first*pack.SliceSize > from && !s.hasChanged(first-1) {
		first--
	}
	for end*pack.SliceSize < to && !s.hasChanged(end) {
		end++
	}
	return first * pack.SliceSize, min(end*pack.SliceSize, to)
}

// unchangedIn returns those of some snapshots that still share a block with the writer.
func (all *snapshots) unchangedIn(open []*cellSnapshot, number int64) (sharing []*cellSnapshot) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, s := range open {
		if !s.hasChanged(number) {
			sharing = append(sharing, s)
		}
	}
	return sharing
}

// keep notes that a block has changed since some snapshots began. It keeps the block as they found it, unless that is nil or over the budget.
func (all *snapshots) keep(users []*cellSnapshot, number int64, block []byte, budget int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	users = slices.DeleteFunc(users, func(s *cellSnapshot) bool { return s.unwatch == nil })
	var kept *keptBlock
	if block != nil && len(users) > 0 && all.keptBytes.Load()+int64(cap(block)) <= budget {
		kept = &keptBlock{block, len(users)}
		all.keptBytes.Add(int64(cap(block)))
	}
	for _, s := range users {
		if s.changed == nil {
			s.changed = map[int64]*keptBlock{}
		}
		s.changed[number] = kept
	}
}

// beginLoad reports whether the caller is to read a block into the cache, and then call endLoad. Otherwise it returns the channel of whoever is.
func (all *snapshots) beginLoad(c *cell, number int64) (loaded <-chan struct{}, first bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if other := all.loading[blockOfCell{c, number}]; other != nil {
		return other, false
	}
	all.loading[blockOfCell{c, number}] = make(chan struct{})
	return nil, true
}

func (all *snapshots) endLoad(c *cell, number int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	close(all.loading[blockOfCell{c, number}])
	delete(all.loading, blockOfCell{c, number})
}
