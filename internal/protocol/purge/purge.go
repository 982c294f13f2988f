// Package purge is the stored list of the cells that are to be erased. A node files an intent once the cell's
// deletion is saved. The controller carries it out, and replaces it with a receipt, which names no cell.
package purge

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/lazy"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

const (
	intentsPrefix  = "purges/"
	receiptsPrefix = "purged/"
	erasedPrefix   = "purge-erased/"
	// maxIntentBytes has room for any name, however it is escaped. A preview may store anything.
	maxIntentBytes = 4 << 10
	// mostForeign is how many keys that are no intents a listing passes over. Only a hostile preview has any.
	mostForeign = 5000
	// mostWith bounds the other purges that a receipt names, and so what a preview can make a look at one cost.
	mostWith = 256
	parallel = 64
)

var errEnough = errors.New("no more intents are wanted")

// ID names a purge. It says nothing of the cell.
type ID string

// NewID returns one that no other purge has.
func NewID() ID { return ID(rand.Text()) }

// KeyedID returns the same ID for each purge of a cell under one key. It says nothing of the cell to whoever lacks the key.
func KeyedID(key, cell string) ID {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", key, cell))
	return ID(base32.StdEncoding.EncodeToString(sum[:20]))
}

var validID = lazy.Regexp(`^[A-Z2-7]{26,64}$`)

// Valid reports whether NewID or KeyedID could have returned id.
func (id ID) Valid() bool { return validID().MatchString(string(id)) }

// Intent asks for all that a cell had until its deletion to be erased.
type Intent struct {
	ID   ID     `json:"id"`
	Cell string `json:"cell"`
}

// File stores an intent. It is safe to repeat.
func File(ctx context.Context, s record.Store, in Intent) error {
	return create(ctx, s, intentsPrefix+string(in.ID), in.Cell)
}

func create[T any](ctx context.Context, s record.Store, key string, value T) error {
	_, err := record.Swap(ctx, s, key, record.Record[T]{}, value)
	if errors.Is(err, record.ErrConflict) {
		return nil
	}
	return err
}

// replace stores a record in the place of any that the key has, even a damaged one. No earlier write can land after it.
func replace[T any](ctx context.Context, s record.Store, key string, value T) error {
	for {
		stored, err := record.Read[T](ctx, s, key)
		if errors.Is(err, record.ErrDamaged) {
			stored, err = record.Record[T]{}, s.Delete(ctx, []string{key})
		}
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		_, err = record.Swap(ctx, s, key, stored, value)
		if !errors.Is(err, record.ErrConflict) {
			return err
		}
	}
}

func exists(ctx context.Context, s record.Store, key string) (bool, error) {
	_, err := s.Get(ctx, key)
	if errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// NoteErased says that a purge has erased its cell's past, so that all which the name has from now on is a later cell's.
// It must come before the cell loses that purge's mark.
func NoteErased(ctx context.Context, s record.Store, id ID) error {
	return create(ctx, s, erasedPrefix+string(id), true)
}

// HasErased reports whether NoteErased was called for a purge whose intent is still stored.
func HasErased(ctx context.Context, s record.Store, id ID) (bool, error) {
	return exists(ctx, s, erasedPrefix+string(id))
}

// receipt says that a purge has done its work.
type receipt struct {
	At time.Time `json:"at"`
	// With has the other purges of the same cell that end with it. Their intents have the name too.
	With []ID `json:"with,omitempty"`
}

// HasReceipt reports whether a purge has done its work. Its intent may still be stored.
func HasReceipt(ctx context.Context, s record.Store, id ID) (bool, error) {
	return exists(ctx, s, receiptsPrefix+string(id))
}

// Progress reports whether a purge has ever been filed, and whether it is done.
func Progress(ctx context.Context, s record.Store, id ID) (filed, done bool, err error) {
	// A receipt is stored before its intent is deleted, so in this order one of them is found.
	if filed, err = exists(ctx, s, intentsPrefix+string(id)); filed || err != nil {
		return filed, false, err
	}
	object, err := s.Get(ctx, receiptsPrefix+string(id))
	if errors.Is(err, bucket.ErrNotFound) {
		return false, false, nil
	} else if err != nil {
		return false, false, err
	}
	stored, _ := record.Decode[receipt](string(id), object) // That of an earlier version is only a time, and names no others.
	// The store cannot end several purges at once, and a leader may die between two.
	for _, other := range stored.Value.With[:min(len(stored.Value.With), mostWith)] {
		if named, err := exists(ctx, s, intentsPrefix+string(other)); named || err != nil {
			return true, false, err
		}
	}
	return true, true, nil
}

// Pending returns the intents that known does not have, up to most of them, and reports whether it has left any out.
// It deletes those that are filed again after their receipt. One that cannot be read is left out for good.
func Pending(ctx context.Context, s record.Store, known func(ID) bool, most int) (_ []Intent, more bool, _ error) {
	idOf := func(info bucket.Info) ID { return ID(strings.TrimPrefix(info.Key, intentsPrefix)) }
	var listed []bucket.Info
	var foreign int
	err := s.Walk(ctx, intentsPrefix, "", func(info bucket.Info) error {
		switch {
		case known(idOf(info)):
		case idOf(info).Valid() && info.Size <= maxIntentBytes:
			listed = append(listed, info)
		default:
			foreign++
		}
		if len(listed) > most || foreign > mostForeign {
			return errEnough
		}
		return nil
	})
	if err != nil && !errors.Is(err, errEnough) {
		return nil, false, err
	}
	found := make([]Intent, min(len(listed), most))
	var reads errgroup.Group
	reads.SetLimit(parallel)
	for i := range found {
		reads.Go(func() (err error) {
			found[i], err = read(ctx, s, idOf(listed[i]))
			return err
		})
	}
	err = reads.Wait()
	return slices.DeleteFunc(found, func(in Intent) bool { return keyspace.CheckName(in.Cell) != nil }), len(listed) > most, err
}

func read(ctx context.Context, s record.Store, id ID) (Intent, error) {
	key := intentsPrefix + string(id)
	if done, err := HasReceipt(ctx, s, id); err != nil {
		return Intent{}, err
	} else if done {
		return Intent{}, s.Delete(ctx, []string{key})
	}
	stored, err := record.Read[string](ctx, s, key)
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged) {
		return Intent{}, nil
	}
	return Intent{id, stored.Value}, err
}

// Finish replaces intents with receipts, which stay until the fleet is deleted.
func Finish(ctx context.Context, s record.Store, done []Intent, now time.Time) error {
	var writes errgroup.Group
	writes.SetLimit(parallel)
	keys, ofCell := make([]string, len(done)), map[string][]ID{}
	for _, in := range done {
		ofCell[in.Cell] = append(ofCell[in.Cell], in.ID)
	}
	for i, in := range done {
		keys[i] = intentsPrefix + string(in.ID)
		writes.Go(func() error {
			others := slices.DeleteFunc(slices.Clone(ofCell[in.Cell]), func(id ID) bool { return id == in.ID })
			return create(ctx, s, receiptsPrefix+string(in.ID), receipt{now, others[:min(len(others), mostWith)]})
		})
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	var notes []string
	for _, in := range done {
		notes = append(notes, erasedPrefix+string(in.ID))
	}
	return s.Delete(ctx, append(notes, keys...))
}
