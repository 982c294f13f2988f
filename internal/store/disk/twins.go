package disk

import (
	"encoding/binary"
	"errors"
	"os"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble keeps one copy of its logs and of its manifest, and takes damage near the end of either for a write that a crash cut short.
// So each has a twin, which gets every write as a frame with checksums of its own. Pebble ignores files with such names.

const (
	twinPrefix = "twin-"
	// A frame's head has the length of its data, the sum of that data, and the sum of those two.
	frameHeadBytes = 3 * 8
)

// twinOf returns the name of a file's twin, if it has one.
func twinOf(name string) (string, bool) {
	return twinPrefix + strings.ToLower(strings.ReplaceAll(name, ".", "-")), strings.HasSuffix(name, ".log") || strings.HasPrefix(name, "MANIFEST-")
}

// originalOf is the inverse of twinOf.
func originalOf(twin string) (string, bool) {
	name, isTwin := strings.CutPrefix(twin, twinPrefix)
	if number, isLog := strings.CutSuffix(name, "-log"); isLog {
		return number + ".log", isTwin
	}
	return strings.ToUpper(name), isTwin
}

// headSum also covers the frame's place, since a file that is used again has its earlier frames after its end.
func headSum(name string, offset int64, head []byte) uint64 {
	return xxhash.Sum64(append(binary.BigEndian.AppendUint64([]byte(name), uint64(offset)), head[:16]...))
}

// twinning is a file system that writes the twins.
type twinning struct{ vfs.FS }

func (t twinning) Unwrap() vfs.FS { return t.FS }

func (t twinning) twinPath(path string) (string, bool) {
	twin, has := twinOf(t.PathBase(path))
	return t.PathJoin(t.PathDir(path), twin), has
}

func (t twinning) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := t.FS.Create(path, category)
	twinPath, has := t.twinPath(path)
	if err != nil || !has {
		return file, err
	}
	twin, err := t.FS.Create(twinPath, category)
	return t.pair(path, file, twin, err)
}

func (t twinning) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := t.FS.ReuseForWrite(old, path, category)
	twinPath, has := t.twinPath(path)
	if err != nil || !has {
		return file, err
	}
	oldTwin, _ := t.twinPath(old)
	twin, err := t.FS.ReuseForWrite(oldTwin, twinPath, category)
	if errors.Is(err, os.ErrNotExist) {
		twin, err = t.FS.Create(twinPath, category)
	}
	return t.pair(path, file, twin, err)
}

func (t twinning) pair(path string, file, twin vfs.File, noTwin error) (vfs.File, error) {
	if noTwin != nil {
		return nil, errors.Join(noTwin, file.Close())
	}
	return &twinned{File: file, twin: twin, name: t.PathBase(path)}, nil
}

func (t twinning) Remove(path string) error {
	if twin, has := t.twinPath(path); has {
		if err := t.FS.Remove(twin); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return t.FS.Remove(path)
}

// twinned is a file that is only appended to.
type twinned struct {
	vfs.File
	twin    vfs.File
	name    string
	written int64
	frame   []byte
}

func (f *twinned) Write(data []byte) (int, error) {
	head := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(f.frame[:0], uint64(len(data))), xxhash.Sum64(data))
	f.frame = append(binary.BigEndian.AppendUint64(head, headSum(f.name, f.written, head)), data...)
	n, err := f.File.Write(data)
	if f.written += int64(n); err == nil {
		_, err = f.twin.Write(f.frame)
	}
	return n, err
}

// Preallocate is how a log outlasts a disk that fills at once: Pebble exits at a failed write. A log's write is longer than a frame's head, so the twin needs at most twice the room.
func (f *twinned) Preallocate(offset, length int64) error {
	return errors.Join(f.File.Preallocate(offset, length), f.twin.Preallocate(2*offset, 2*length))
}

func (f *twinned) Sync() error     { return f.both(vfs.File.Sync) }
func (f *twinned) SyncData() error { return f.both(vfs.File.SyncData) }
func (f *twinned) Close() error    { return f.both(vfs.File.Close) }

// both does its two calls at once, so that a commit does not wait for two syncs in turn.
func (f *twinned) both(do func(vfs.File) error) error {
	ofTwin := make(chan error, 1)
	go func() { ofTwin <- do(f.twin) }()
	return errors.Join(do(f.File), <-ofTwin)
}
