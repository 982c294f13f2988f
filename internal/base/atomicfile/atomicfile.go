// Package atomicfile replaces local files, so that a reader sees the old one or the new one.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Write replaces path with data, which only the owner can read. With sync, the new file
// survives a loss of power once Write returns. Without, such a loss may leave it torn.
func Write(path string, data []byte, sync bool) error { return write(path, data, sync, nil) }

// Replace is Write, with sync, for a file that exists and that others may read. It keeps the file's owner and mode, and any link to it.
func Replace(path string, data []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	old, err := os.Stat(path)
	if err != nil {
		return err
	}
	return write(path, data, true, old)
}

func write(path string, data []byte, sync bool, like fs.FileInfo) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if _, err = file.Write(data); err == nil && like != nil {
		err = errors.Join(copyOwner(file, like), file.Chmod(like.Mode().Perm()))
	}
	if err == nil && sync {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil || !sync {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// SyncDir makes a directory's entries survive a loss of power.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
