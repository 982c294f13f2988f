package disk

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// salvager looks for bodies in the index's tables one by one. A corrupt block in one table keeps Pebble from
// reading sound bodies in the tables beneath. A body never changes, so any table that has it has it right.
type salvager struct {
	store  *Store
	tables []pebble.SSTableInfo
	// readers has the tables that have been opened.
	readers map[string]*sstable.Reader
}

// newSalvager is for the commit loop, so that no body is written meanwhile.
func (s *Store) newSalvager() (*salvager, error) {
	if err := s.db.Flush(); err != nil {
		return nil, err
	}
	levels, err := s.db.SSTables()
	return &salvager{store: s, tables: slices.Concat(levels...), readers: map[string]*sstable.Reader{}}, err
}

func (v *salvager) close() {
	for _, reader := range v.readers {
		_ = reader.Close() // It was only read.
	}
}

// find reports that a body is lost only if each table either lacks it or is corrupt there. It fails if a table has been compacted away.
func (v *salvager) find(key []byte) (body []byte, found bool, _ error) {
	switch body, err := fetch(v.store.db, key); {
	case errors.Is(err, os.ErrNotExist):
		return nil, false, nil
	case !isCorrupt(err):
		return body, err == nil, err
	}
	for _, table := range v.tables {
		if bytes.Compare(key, table.Smallest.UserKey) < 0 || bytes.Compare(key, table.Largest.UserKey) > 0 {
			continue
		}
		body, found, err := v.findIn(table.BackingSSTNum.String()+".sst", key)
		if found || err != nil && !isCorrupt(err) {
			return body, found, err
		}
	}
	return nil, false, nil
}

func (v *salvager) findIn(table string, key []byte) (body []byte, found bool, _ error) {
	reader, err := v.open(table)
	if err != nil {
		return nil, false, err
	}
	iter, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, false, err
	}
	if kv := iter.SeekGE(key, 0); kv != nil && bytes.Equal(kv.K.UserKey, key) {
		body, _, err = kv.Value(nil)
		body, found = bytes.Clone(body), err == nil
	}
	return body, found, errors.Join(err, iter.Error(), iter.Close())
}

// keysBetween returns in order the keys of a span that any table can still list, in either copy. They may have been deleted since.
func (v *salvager) keysBetween(from, to []byte) (keys [][]byte, _ error) {
	for _, table := range v.tables {
		for _, c := range []copyOf{firstCopy, secondCopy} {
			reader, err := v.open(table.BackingSSTNum.String() + ".sst")
			var iter sstable.Iterator
			if err == nil {
				iter, err = reader.NewIter(sstable.NoTransforms, nil, c.key(to), sstable.AssertNoBlobHandles)
			}
			if err == nil {
				for kv := iter.SeekGE(c.key(from), 0); kv != nil; kv = iter.Next() {
					keys = append(keys, bytes.Clone(kv.K.UserKey[len(c):]))
				}
				err = errors.Join(iter.Error(), iter.Close())
			}
			if err != nil && !isCorrupt(err) {
				return nil, err
			}
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal), nil
}

func (v *salvager) open(table string) (*sstable.Reader, error) {
	if reader := v.readers[table]; reader != nil {
		return reader, nil
	}
	fs := v.store.fs
	file, err := fs.Open(fs.PathJoin(v.store.mender.dir, "index", table))
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		var reader *sstable.Reader
		if reader, err = sstable.NewReader(context.Background(), readable, v.store.mender.options.MakeReaderOptions()); err == nil {
			v.readers[table] = reader
			return reader, nil
		}
	}
	return nil, errors.Join(err, file.Close())
}
