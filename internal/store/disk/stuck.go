package disk

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// An index is stuck while both copies of some entry are corrupt. It cannot be mended, since the keys that it has lost would
// then read as absent. A compaction that meets the damage fails, is tried again at once, and keeps the others from their turns.

// stuckRest is how long each compaction of a stuck index waits before it writes a table.
const stuckRest = time.Second

// resting is a file system that slows the compactions of a stuck index.
type resting struct {
	vfs.FS
	stuck *atomic.Bool
}

func (r resting) Unwrap() vfs.FS { return r.FS }

func (r resting) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" && r.stuck.Load() {
		time.Sleep(stuckRest)
	}
	return r.FS.Create(path, category)
}

// rewriteBodies frees the space of deleted bodies, which is nearly all that a stuck index wastes. It leaves the entries' tables
// as they are, and changes nothing unless it can read every body. Only the commit loop may call it.
func (s *Store) rewriteBodies() error {
	bodies := tableSpans[0]
	if err := s.db.Flush(); err != nil {
		return err
	}
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool {
		return bytes.Compare(t.Smallest.UserKey, bodies.End) < 0 && bytes.Compare(t.Largest.UserKey, bodies.End) >= 0
	}) {
		return errors.New("a table has both bodies and entries")
	}
	return s.replace(bodies, func(set visitor) error {
		iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: bodies.Start, UpperBound: bodies.End})
		if err != nil {
			return err
		}
		for iter.First(); iter.Valid() && err == nil; iter.Next() {
			err = set(iter.Key(), iter.Value())
		}
		return errors.Join(err, iter.Close())
	})
}
