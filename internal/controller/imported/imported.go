// Package imported keeps a fleet's receipts for the files of `fleet import`. A cell forgets its file when it is deleted, and a repeat of the
// command would then bring it back. A receipt is a hash of the cell's name, the command's key and the file's bytes, so it may outlast a purge.
//
// A cell's commit and its receipt are two writes. So a file is noted as begun before it is sent, and one that has that note
// and no receipt is sent again only if its cell's history shows that the cell cannot have had it.
package imported

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

const (
	// The first shardBits of the hash of a cell's name pick its record, so a range's cells need few. The values are stored.
	shardBits, receiptBytes = 10, 16

	parallelShards = 16

	prefix = "imported/"
)

// Files has the mark of a file for each of some cells.
type Files = map[string]cellops.Mark

// Receipts are those of the fleet whose data Store has.
type Receipts struct{ Store record.Store }

// shard is the value of one record.
type shard struct {
	Receipts list    `json:"receipts"`
	Begun    []begun `json:"begun,omitempty"`
	// Lost says that the record was damaged in a fleet whose backup has been restored into this one.
	Lost bool `json:"lost,omitempty"`
}

// list has receipts, one after another.
type list []byte

type receipt [receiptBytes]byte

func receiptOf(cell string, mark cellops.Mark) receipt {
	sum := sha256.Sum256(append(mark[:], cell...))
	return receipt(sum[:])
}

func listOf(files Files) (l list) {
	for cell, mark := range files {
		r := receiptOf(cell, mark)
		l = append(l, r[:]...)
	}
	return l
}

func (l list) set() map[receipt]bool {
	set := map[receipt]bool{}
	for one := range slices.Chunk(l, receiptBytes) {
		if len(one) == receiptBytes {
			set[receipt(one)] = true
		}
	}
	return set
}

func (l list) without(other list) (rest list) {
	drop := other.set()
	for one := range slices.Chunk(l, receiptBytes) {
		if len(one) == receiptBytes && !drop[receipt(one)] {
			rest = append(rest, one...)
		}
	}
	return rest
}

// with returns the shard with some more receipts, whose files are then no longer begun.
func (s shard) with(receipts list) shard {
	s.Receipts = slices.Concat(s.Receipts, receipts.without(s.Receipts))
	return s.ending(s.Receipts, func(Attempt) bool { return true })
}

// Answer says whether a cell has had a file.
type Answer uint8

const (
	// No means that there is no receipt.
	No Answer = iota
	// Yes means that there is.
	Yes
	// Unknown means that the record which would have it is damaged.
	Unknown
	// Maybe means that an earlier command has begun the file, and that the cell may have had and forgotten it.
	Maybe
)

// Find answers for each cell, none of which has its file now. It also returns when each file that is Maybe was first begun.
func (r Receipts) Find(ctx context.Context, files Files, now Attempt) (answers map[string]Answer, since map[string]int64, _ error) {
	var mu sync.Mutex
	answers, since = map[string]Answer{}, map[string]int64{}
	err := r.eachShard(ctx, files, func(_ context.Context, _ string, files Files, stored record.Record[shard], damaged bool) error {
		has, doubted := stored.Value.Receipts.set(), stored.Value.doubted(now)
		mu.Lock()
		defer mu.Unlock()
		for cell, mark := range files {
			switch first, isBegun := doubted[receiptOf(cell, mark)]; {
			case has[receiptOf(cell, mark)]:
				answers[cell] = Yes
			case damaged || stored.Value.Lost:
				answers[cell] = Unknown
			case isBegun:
				answers[cell], since[cell] = Maybe, first
			}
		}
		return nil
	})
	return answers, since, err
}

// Save notes that cells have had their files.
func (r Receipts) Save(ctx context.Context, files Files) error {
	return r.edit(ctx, files, shard.with)
}

// edit changes each record that has some of the files. It leaves a damaged one, for which Find goes on saying Unknown.
func (r Receipts) edit(ctx context.Context, files Files, change func(shard, list) shard) error {
	return r.eachShard(ctx, files, func(ctx context.Context, key string, files Files, stored record.Record[shard], damaged bool) error {
		if damaged {
			return nil
		}
		return r.swap(ctx, key, stored, func(s shard) shard { return change(s, listOf(files)) })
	})
}

func (r Receipts) swap(ctx context.Context, key string, stored record.Record[shard], change func(shard) shard) (err error) {
	for {
		next := change(stored.Value)
		if next.equal(stored.Value) {
			return nil
		}
		if stored, err = record.Swap(ctx, r.Store, key, stored, next); !errors.Is(err, record.ErrConflict) {
			return err
		}
	}
}

func (s shard) equal(other shard) bool {
	same := func(a, b begun) bool { return a.Attempt == b.Attempt && bytes.Equal(a.Files, b.Files) }
	return s.Lost == other.Lost && bytes.Equal(s.Receipts, other.Receipts) && slices.EqualFunc(s.Begun, other.Begun, same)
}

func keyOf(number uint64) string { return fmt.Sprintf("%s%03x", prefix, number) }

func (r Receipts) read(ctx context.Context, key string) (_ record.Record[shard], damaged bool, _ error) {
	stored, err := record.Read[shard](ctx, r.Store, key)
	if damaged = errors.Is(err, record.ErrDamaged); damaged || errors.Is(err, bucket.ErrNotFound) {
		err = nil
	}
	return stored, damaged, err
}

func (r Receipts) eachShard(ctx context.Context, files Files, do func(ctx context.Context, key string, files Files, stored record.Record[shard], damaged bool) error) error {
	byKey := map[string]Files{}
	for cell, mark := range files {
		key := keyOf(uint64(keyspace.HashOf(cell)) >> (64 - shardBits))
		if byKey[key] == nil {
			byKey[key] = Files{}
		}
		byKey[key][cell] = mark
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelShards)
	for key, files := range byKey {
		group.Go(func() error {
			stored, damaged, err := r.read(ctx, key)
			if err != nil {
				return err
			}
			return do(ctx, key, files, stored, damaged)
		})
	}
	return group.Wait()
}
