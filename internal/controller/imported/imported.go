// Package imported keeps a fleet's receipts for the files of `fleet import`. A cell forgets its file when it is deleted, and a repeat of the
// command would then bring it back. A receipt is a hash of the cell's name, the command's key and the file's bytes, so it may outlast a purge.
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
)

// Files has the mark of a file for each of some cells.
type Files = map[string]cellops.Mark

// Receipts are those of the fleet whose data Store has.
type Receipts struct{ Store record.Store }

// shard is the value of one record: receipts, one after another.
type shard struct {
	Receipts []byte `json:"receipts"`
}

type receipt [receiptBytes]byte

func receiptOf(cell string, mark cellops.Mark) receipt {
	sum := sha256.Sum256(append(mark[:], cell...))
	return receipt(sum[:])
}

func (s shard) set() map[receipt]bool {
	set := map[receipt]bool{}
	for one := range slices.Chunk(s.Receipts, receiptBytes) {
		if len(one) == receiptBytes {
			set[receipt(one)] = true
		}
	}
	return set
}

// with returns the shard with those of the files' receipts that it lacks.
func (s shard) with(files Files) shard {
	has, next := s.set(), bytes.Clone(s.Receipts)
	for cell, mark := range files {
		if r := receiptOf(cell, mark); !has[r] {
			next = append(next, r[:]...)
		}
	}
	return shard{next}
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
)

// Find answers for each cell.
func (r Receipts) Find(ctx context.Context, files Files) (map[string]Answer, error) {
	var mu sync.Mutex
	answers := map[string]Answer{}
	err := r.eachShard(ctx, files, func(_ context.Context, _ string, files Files, stored record.Record[shard], damaged bool) error {
		has := stored.Value.set()
		mu.Lock()
		defer mu.Unlock()
		for cell, mark := range files {
			if damaged {
				answers[cell] = Unknown
			} else if has[receiptOf(cell, mark)] {
				answers[cell] = Yes
			}
		}
		return nil
	})
	return answers, err
}

// Save notes that cells have had their files. It leaves a damaged record, for which Find goes on saying Unknown.
func (r Receipts) Save(ctx context.Context, files Files) error {
	return r.eachShard(ctx, files, func(ctx context.Context, key string, files Files, stored record.Record[shard], damaged bool) (err error) {
		for !damaged {
			next := stored.Value.with(files)
			if len(next.Receipts) == len(stored.Value.Receipts) {
				return nil
			}
			if stored, err = record.Swap(ctx, r.Store, key, stored, next); !errors.Is(err, record.ErrConflict) {
				return err
			}
		}
		return nil
	})
}

func (r Receipts) eachShard(ctx context.Context, files Files, do func(ctx context.Context, key string, files Files, stored record.Record[shard], damaged bool) error) error {
	byKey := map[string]Files{}
	for cell, mark := range files {
		key := fmt.Sprintf("imported/%03x", uint64(keyspace.HashOf(cell))>>(64-shardBits))
		if byKey[key] == nil {
			byKey[key] = Files{}
		}
		byKey[key][cell] = mark
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelShards)
	for key, files := range byKey {
		group.Go(func() error {
			stored, err := record.Read[shard](ctx, r.Store, key)
			damaged := errors.Is(err, record.ErrDamaged)
			if err != nil && !damaged && !errors.Is(err, bucket.ErrNotFound) {
				return err
			}
			return do(ctx, key, files, stored, damaged)
		})
	}
	return group.Wait()
}
