package disk

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"log/slog"
	"os"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// reconcile mends an index's logs and manifest from their twins, before Pebble reads them. One that is missing is made again.
// If a crash had only interrupted its deletion, Pebble deletes it once more.
//
// It deletes Pebble's record of its options. That has no checksum, and is written afresh at each start.
func reconcile(fs vfs.FS, dir string, log *slog.Logger) error {
	if _, err := fs.Stat(dir); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	lock, err := pebble.LockDirectory(dir, fs)
	if err != nil {
		return err
	}
	defer lock.Close()
	names, err := fs.List(dir)
	for _, name := range names {
		if original, isTwin := originalOf(name); isTwin {
			err = errors.Join(err, mendFromTwin(fs, fs.PathJoin(dir, original), fs.PathJoin(dir, name), log))
		} else if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, fs.Remove(fs.PathJoin(dir, name)))
		}
	}
	return err
}

func mendFromTwin(fs vfs.FS, path, twinPath string, log *slog.Logger) error {
	twin, err := fs.Open(twinPath)
	if err != nil {
		return err
	}
	defer twin.Close()
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	mended := 0
	for offset, want := range soundFrames(bufio.NewReader(twin), fs.PathBase(path)) {
		has := make([]byte, len(want))
		if n, _ := file.ReadAt(has, offset); bytes.Equal(has[:n], want) { // What cannot be read is written again too.
			continue
		}
		if _, err := file.WriteAt(want, offset); err != nil {
			return err
		}
		mended += len(want)
	}
	if mended == 0 {
		return nil
	}
	log.Warn("a file of the store's index was damaged or cut short, and has been mended from its twin", "file", path, "bytes", mended)
	return file.Sync()
}

// soundFrames yields the writes to a file that its twin has whole, by their offsets. Where the twin is damaged, the file is left to stand alone.
func soundFrames(twin io.Reader, name string) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		head := make([]byte, frameHeadBytes)
		for offset := int64(0); ; {
			if _, err := io.ReadFull(twin, head); err != nil || binary.BigEndian.Uint64(head[16:]) != headSum(name, offset, head) {
				return
			}
			data := make([]byte, binary.BigEndian.Uint64(head))
			if _, err := io.ReadFull(twin, data); err != nil || binary.BigEndian.Uint64(head[8:]) == xxhash.Sum64(data) && !yield(offset, data) {
				return
			}
			offset += int64(len(data))
		}
	}
}
