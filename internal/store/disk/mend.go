package disk

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	mendPeriod = time.Second
	// restPerMend keeps the tries that fail to a tenth of the time.
	restPerMend = 9
)

// mender writes a damaged index afresh, once all that is in use can be read: a corrupt body's object has been put back or deleted.
// Pebble would try a compaction that meets the block for ever. A corrupt block of entries cannot go, since its keys would then read as absent.
type mender struct {
	// draft is the path of the table that replaces all others, and options are the index's.
	draft   string
	options *pebble.Options
	// needed says that Pebble has met damage.
	needed atomic.Bool
}

func (s *Store) keepMending(ctx context.Context) {
	var restUntil time.Time
	every(ctx, mendPeriod, func() {
		if began := time.Now(); began.After(restUntil) {
			s.mend()
			restUntil = time.Now().Add(restPerMend * time.Since(began))
		}
	})
}

// mend holds up all writes while it rewrites, so it first tries beside them whether all can be read.
func (s *Store) mend() {
	if !s.mender.needed.Load() || s.eachInUse(func(_, _ []byte) error { return nil }) != nil {
		return
	}
	// The group's other changes are committed afterwards, and so apply on top.
	if err := s.submit("", func(*group) error { return s.rewrite() }); err != nil {
		s.log.Error("cannot mend the store's index", "error", err)
		return
	}
	s.mender.needed.Store(false)
	s.log.Info("the store's index has been written afresh, without its damage")
}

// eachInUse visits the index in order, but of the bodies only those that objects have. So it passes no block that only unused ones are in.
func (s *Store) eachInUse(visit func(key, value []byte) error) error {
	var bodies [][]byte
	err := s.scan(objectSpace, func(key, entry []byte) error {
		object, err := decodeObject(string(key), entry)
		if err == nil && object.inline() {
			bodies = append(bodies, object.bodyKey())
		}
		return err
	})
	if err != nil {
		return err
	}
	slices.SortFunc(bodies, bytes.Compare)
	for _, key := range bodies {
		body, err := fetch(s.db, key)
		if errors.Is(err, os.ErrNotExist) {
			continue // Its object has just been replaced, or is damaged and stays so.
		}
		if err == nil {
			err = visit(key, body)
		}
		if err != nil {
			return err
		}
	}
	// The bodies' space is the first.
	iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{inlineSpace + 1}})
	if err != nil {
		return err
	}
	for iter.First(); iter.Valid() && err == nil; iter.Next() {
		err = visit(iter.Key(), iter.Value())
	}
	return errors.Join(err, iter.Close())
}

// rewrite replaces the whole index in one durable step. Only the commit loop may call it.
//
// It must not cut out only a part. To cut a table Pebble seeks in it, and if that meets a corrupt block, it drops the rest of the table too.
func (s *Store) rewrite() error {
	draft := s.mender.draft
	file, err := s.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { _ = s.fs.Remove(draft) }() // Pebble has done that if it took the table.
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.mender.options.MakeWriterOptions(0, s.db.TableFormat()))
	if err := errors.Join(s.eachInUse(table.Set), table.Close()); err != nil {
		return err
	}
	_, err = s.db.IngestAndExcise(context.Background(), []string{draft}, nil, nil, pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}})
	return err
}
