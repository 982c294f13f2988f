package owner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/history"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// A catalog tells a range's history from the parts that abandoned compactions have left. Among hidden parts, only
// the chapters themselves can tell what landed after a cell's erasure from the history of its name's next cell.

// chapter is what one stored part has of a cell.
type chapter struct {
	part lease.Archive
	history.Outline
}

// lives has one cell's chapters, in all the parts that are history or may be.
type lives []chapter

func (c chapter) compare(other chapter) int {
	return cmp.Or(byAge(c.part, other.part), cmp.Compare(c.First.At, other.First.At), cmp.Compare(c.First.Commit, other.First.Commit))
}

// deletions returns the chapters in which a life has ended without a purge. An erasure leaves no such step, so those lives came after it.
func (l lives) deletions() lives {
	return slices.DeleteFunc(slices.Clone(l), func(c chapter) bool { return !c.Deletes })
}

// erased returns the chapters with steps from before the cell's erasure: those that have no other, and those that go on after it.
// What came after it begins with the first life that was deleted, or else with the one that the range's merged packs have, if they have any.
func (l lives) erased(merged bool) (whole, partly lives) {
	deletions := l.deletions()
	if len(deletions) == 0 && !merged {
		return l, nil
	}
	starts := slices.DeleteFunc(slices.Clone(l), func(c chapter) bool {
		return !c.Begins || slices.ContainsFunc(deletions, func(deletion chapter) bool { return deletion.compare(c) < 0 })
	})
	if len(starts) == 0 {
		return nil, nil
	}
	start := slices.MaxFunc(starts, chapter.compare)
	for _, c := range l {
		// The chapters of one revision begin alike, unless an erasure has cut one.
		switch age := byAge(c.part, start.part); {
		case age > 0, age == 0 && c.First == start.First:
		case age == 0 && c.Empties:
			partly = append(partly, c)
		default:
			whole = append(whole, c)
		}
	}
	return whole, partly
}

// livesOf returns the chapters of the cells that have some hashes, by name. It reads no part unless some are hidden.
func (e *eraser) livesOf(found storedHistory, hashes []keyspace.Hash) (map[string]lives, error) {
	if len(found.hidden) == 0 || len(hashes) == 0 {
		return nil, nil
	}
	var mu sync.Mutex
	all := map[string]lives{}
	var looks errgroup.Group
	looks.SetLimit(parallelParts)
	for _, name := range found.volumes().Parts() {
		looks.Go(func() error {
			part, err := e.volumes.part(e.ctx, name)
			if errors.Is(err, bucket.ErrNotFound) {
				return nil
			}
			for _, c := range part.Chapters {
				if !slices.Contains(hashes, c.Hash) {
					continue
				}
				outline, err := c.Outline()
				if err != nil {
					return err
				}
				mu.Lock()
				all[c.Before.Name] = append(all[c.Before.Name], chapter{name, outline})
				mu.Unlock()
			}
			return err
		})
	}
	return all, looks.Wait()
}

// withoutLaterLives leaves out the empty cells that have lived and been deleted since their erasure. Their history cannot be read, so the caller could not know.
func (e *eraser) withoutLaterLives(found storedHistory, cells, living []string) ([]string, error) {
	var empty []keyspace.Hash
	for _, cell := range cells {
		if !slices.Contains(living, cell) {
			empty = append(empty, keyspace.HashOf(cell))
		}
	}
	all, err := e.livesOf(found, empty)
	return slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return len(all[cell].deletions()) > 0 }), err
}

// eraseHidden takes out of the hidden parts what the cells had before their erasure.
func (e *eraser) eraseHidden(l lease.Record, found storedHistory, erased []keyspace.Hash) error {
	all, err := e.livesOf(found, slices.DeleteFunc(slices.Clone(erased), func(hash keyspace.Hash) bool { return !l.Value.Range.Contains(hash) }))
	if err != nil {
		return err
	}
	cells := slices.Sorted(maps.Keys(all))
	whole, partly := map[string]lives{}, map[string]lives{}
	for _, cell := range cells {
		merged, err := e.isMerged(l, cell)
		if err != nil {
			return err
		}
		whole[cell], partly[cell] = all[cell].erased(merged)
	}
	among := func(doomed map[string]lives) func(lease.Archive, string) bool {
		return func(part lease.Archive, cell string) bool {
			return slices.ContainsFunc(doomed[cell], func(c chapter) bool { return c.part == part })
		}
	}
	if err := e.rewrite(found.hidden, cells, false, among(whole)); err != nil {
		return err
	}
	return e.rewrite(found.hidden, cells, true, among(partly))
}

// isMerged reports whether the merged packs of a lease have a cell. It fails if a compaction has changed them since.
func (e *eraser) isMerged(l lease.Record, cell string) (merged bool, _ error) {
	h := e.table.find(keyspace.HashOf(cell))
	if h == nil {
		return false, e.table.movedError()
	}
	if err := e.books.load(e.ctx, h); err != nil {
		return false, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.record.Value.History != l.Value.History {
		return false, fmt.Errorf("%w: the range's history has grown", engine.ErrAgain)
	}
	for _, p := range pack.Pieces(h.layers, cell) {
		if !p.Pack.Fresh {
			merged = p.Size > 0
		}
	}
	return merged, nil
}
