package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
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

// mender writes a damaged index afresh, since Pebble would try a compaction that meets a corrupt block for ever. Entries come from
// whichever copy has them. A corrupt body is left out, and its object stays damaged until it is put back or deleted.
type mender struct {
	// dir is the store's, and options are the index's.
	dir     string
	options *pebble.Options
	// needed says that Pebble has met damage.
	needed atomic.Bool
	// sound ends when an entry is found of which no copy can be read.
	sound  context.Context
	giveUp context.CancelCauseFunc
	// replacing keeps reads from the moment in which Pebble has dropped the old tables, and does not show the new ones yet.
	replacing sync.RWMutex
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

// mend holds up all writes while it rewrites, so it first tries beside them whether all entries can be read.
func (s *Store) mend() {
	if !s.mender.needed.Load() {
		return
	}
	if err := s.eachMirrored(func(_, _ []byte) error { return nil }); isCorrupt(err) {
		s.mender.giveUp(ErrUnreadable)
		return
	}
	// The group's other changes are committed afterwards, and so apply on top.
	if err := s.submit("", func(*group) error { return s.rewrite(s.eachMirrored) }); err != nil {
		s.log.Error("cannot mend the store's index", "error", err)
		return
	}
	s.mender.needed.Store(false)
	s.log.Info("the store's index has been written afresh, without its damage")
}

type visitor = func(key, value []byte) error

// eachMirrored visits, in order, all that has two copies.
func (s *Store) eachMirrored(visit visitor) error {
	for _, space := range mirroredSpaces {
		if err := s.scan(s.db, []byte{space}, visit); err != nil {
			return err
		}
	}
	return nil
}

// bodyKeys returns those that objects have, in order: the keys of small bodies, and of the marks of files.
func bodyKeys(entries func(visitor) error) (small, files [][]byte, _ error) {
	err := entries(func(key, entry []byte) error {
		if key[0] != objectSpace {
			return nil
		}
		switch object, err := decodeObject(string(key[1:]), entry); {
		case err != nil:
			return err
		case object.inline():
			small = append(small, object.bodyKey())
		default:
			files = append(files, object.bodyKey())
		}
		return nil
	})
	slices.SortFunc(small, bytes.Compare)
	slices.SortFunc(files, bytes.Compare)
	return small, files, err
}

// eachBody visits those of the small bodies that can be read.
func (s *Store) eachBody(keys [][]byte, visit visitor) error {
	tables, err := s.newSalvager()
	if err != nil {
		return err
	}
	defer tables.close()
	for _, key := range keys {
		body, found, err := tables.find(key)
		if found {
			err = visit(key, body)
		} else if err == nil {
			s.log.Error("a body is corrupt, and its object must be put back or deleted", "body", bodyID(key[1:]).String())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rewrite replaces the whole index by some entries and their bodies, in one durable step, with a table for each of tableSpans. Only the commit loop may call it.
//
// It must not cut out only a part. To cut a table Pebble seeks in it, and if that meets a corrupt block, it drops the rest of the table too.
func (s *Store) rewrite(entries func(visitor) error) error {
	small, files, err := bodyKeys(entries)
	if err != nil {
		return err
	}
	fills := []func(set visitor) error{
		func(set visitor) error { return s.eachBody(small, set) },
		func(set visitor) error {
			for _, key := range files {
				if err := set(key, nil); err != nil {
					return err
				}
			}
			return entries(set)
		},
	}
	fills = append(fills, func(set visitor) error {
		return entries(func(key, value []byte) error { return set(secondCopy.key(key), value) })
	})
	return s.replace(fills)
}

// replace puts a table from each of fills in the place of the index.
func (s *Store) replace(fills []func(set visitor) error) error {
	var drafts []string
	defer func() {
		for _, draft := range drafts {
			_ = s.fs.Remove(draft) // Pebble has done that if it took the table.
		}
	}()
	for i, fill := range fills {
		drafts = append(drafts, s.fs.PathJoin(s.mender.dir, fmt.Sprintf("mended-%d.sst", i)))
		if err := s.writeTable(drafts[i], fill); err != nil {
			return err
		}
	}
	s.mender.replacing.Lock()
	defer s.mender.replacing.Unlock()
	_, err := s.db.IngestAndExcise(context.Background(), slices.Clone(drafts), nil, nil, wholeIndex)
	return err
}

func (s *Store) writeTable(path string, fill func(set visitor) error) error {
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.mender.options.MakeWriterOptions(0, s.db.TableFormat()))
	return errors.Join(fill(table.Set), table.Close())
}
