package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// misfit is a table whose file is missing, or has another length than the manifest says. Pebble opens no index that has one.
type misfit struct {
	path        string
	length      int64
	first, last string
}

// openIndex gives misfits their lengths back if another copy has all their entries. They are then corrupt tables, which the mender replaces.
// Any other misfit may have the only copy of something, which mending would give up for good, so the operator must choose.
func (s *Store) openIndex(dir string) (*pebble.DB, error) {
	db, refusal := pebble.Open(dir, s.mender.options)
	if refusal == nil {
		return db, nil
	}
	misfits, err := findMisfits(s.fs, dir, s.mender.options)
	if err != nil || len(misfits) == 0 {
		return nil, refusal
	}
	if !inOneCopy(misfits) {
		for _, m := range misfits {
			err = errors.Join(err, fmt.Errorf("%s should have %d bytes", m.path, m.length))
		}
		return nil, fmt.Errorf("tables of its index are missing or cut, and may have the only copy of some objects. "+
			"Put them back, or give those objects up by setting the files' lengths with `truncate -s`: %w", err)
	}
	for _, m := range misfits {
		s.log.Error("a table of the store's index is missing or has the wrong length, so its entries are taken from their other copy", "file", m.path)
		if err := m.refit(s.fs, s.fs.PathJoin(s.mender.dir, "refitted.sst")); err != nil {
			return nil, err
		}
	}
	s.mender.needed.Store(true)
	return pebble.Open(dir, s.mender.options)
}

// inOneCopy reports whether the tables have only first copies, or only second ones.
func inOneCopy(tables []misfit) bool {
	return slices.ContainsFunc(tableSpans[1:], func(span pebble.KeyRange) bool {
		return !slices.ContainsFunc(tables, func(m misfit) bool { return m.first < string(span.Start) || m.last >= string(span.End) })
	})
}

func findMisfits(fs vfs.FS, dir string, options *pebble.Options) (misfits []misfit, _ error) {
	options = options.Clone()
	options.ReadOnly, options.DisableConsistencyCheck = true, true
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, err
	}
	defer db.Close()
	for _, level := range db.DebugCurrentVersion().Levels { // SSTables fails if a file is missing.
		for table := range level.All() {
			m := misfit{
				path: fs.PathJoin(dir, table.TableBacking.DiskFileNum.String()+".sst"), length: int64(table.TableBacking.Size),
				first: string(table.Smallest().UserKey), last: string(table.Largest().UserKey),
			}
			switch info, err := fs.Stat(m.path); {
			case errors.Is(err, os.ErrNotExist), err == nil && info.Size() != m.length:
				misfits = append(misfits, m)
			case err != nil:
				return nil, err
			}
		}
	}
	return misfits, nil
}

// refit cuts the file to its length, or fills it up with zeros. If a crash undoes that, the next start does it again.
func (m misfit) refit(fs vfs.FS, draft string) error {
	data := make([]byte, m.length)
	if old, err := fs.Open(m.path); err == nil {
		_, _ = io.ReadFull(old, data) // What cannot be read stays zero.
		_ = old.Close()
	}
	file, err := fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return fs.Rename(draft, m.path)
}
