package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"sluice.dev/sluice/internal/base/atomicfile"
	"sluice.dev/sluice/internal/base/bucket"
)

// Medium holds an archive's objects.
type Medium interface {
	// Get fails with bucket.ErrNotFound for a missing key.
	Get(ctx context.Context, key string) ([]byte, error)
	// Put returns once the object is durable. Nobody sees a part of it.
	Put(ctx context.Context, key string, data []byte) error
	// Claim saves data at ownerKey unless that has an object, and returns what it then has. Of claims that meet, one wins.
	Claim(ctx context.Context, data []byte) ([]byte, error)
	// List returns the keys in a folder, whose name ends with a slash.
	List(ctx context.Context, folder string) ([]string, error)
}

// Folder is a Medium on a local disk. Only its owner can read what it makes.
type Folder string

func (f Folder) path(key string) string { return filepath.Join(string(f), filepath.FromSlash(key)) }

// Get implements Medium.
func (f Folder) Get(_ context.Context, key string) ([]byte, error) {
	data, err := os.ReadFile(f.path(key))
	if errors.Is(err, fs.ErrNotExist) {
		err = bucket.ErrNotFound
	}
	return data, err
}

// Put implements Medium.
func (f Folder) Put(_ context.Context, key string, data []byte) error {
	if err := makeDir(filepath.Dir(f.path(key))); err != nil {
		return err
	}
	return atomicfile.Write(f.path(key), data, true)
}

// Claim implements Medium. It renames a folder into place, which fails if one with a file is there. Unlike a link, that works on every file system.
func (f Folder) Claim(ctx context.Context, data []byte) ([]byte, error) {
	if had, err := f.Get(ctx, ownerKey); !errors.Is(err, bucket.ErrNotFound) {
		return had, err
	}
	draft := ".owner-" + rand.Text()
	defer os.RemoveAll(f.path(draft))
	if err := f.Put(ctx, path.Join(draft, path.Base(ownerKey)), data); err != nil {
		return nil, err
	}
	// Go renames nothing over a folder, even an empty one. One that has a claim cannot be removed.
	_ = os.Remove(f.path(path.Dir(ownerKey)))
	if err := os.Rename(f.path(draft), f.path(path.Dir(ownerKey))); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := atomicfile.SyncDir(string(f)); err != nil {
		return nil, err
	}
	return f.Get(ctx, ownerKey)
}

// makeDir is os.MkdirAll whose work survives a loss of power.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := makeDir(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return atomicfile.SyncDir(parent)
}

// List implements Medium.
func (f Folder) List(_ context.Context, folder string) (keys []string, _ error) {
	files, err := os.ReadDir(f.path(folder))
	for _, file := range files {
		keys = append(keys, folder+file.Name())
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return keys, err
}

// Bucket is a Medium on an object store. Only its claim is a conditional write.
type Bucket struct{ bucket.Bucket }

// Get implements Medium.
func (b Bucket) Get(ctx context.Context, key string) ([]byte, error) {
	object, err := bucket.InsistOnTransfer(ctx, func(ctx context.Context) (bucket.Object, error) { return b.Bucket.Get(ctx, key) })
	return object.Data, err
}

// Put implements Medium.
func (b Bucket) Put(ctx context.Context, key string, data []byte) error {
	_, err := bucket.InsistOnTransfer(ctx, func(ctx context.Context) (struct{}, error) {
		_, err := b.Bucket.Put(ctx, key, data, bucket.Condition{})
		// Some stores take one write a second of a key, and equal contents share theirs, as the indexes of empty ranges do.
		if errors.Is(err, bucket.ErrThrottled) {
			if found, unread := b.Bucket.Get(ctx, key); unread == nil && bytes.Equal(found.Data, data) {
				err = nil
			}
		}
		return struct{}{}, err
	})
	return err
}

// Claim implements Medium.
func (b Bucket) Claim(ctx context.Context, data []byte) ([]byte, error) {
	if had, err := b.Get(ctx, ownerKey); !errors.Is(err, bucket.ErrNotFound) {
		return had, err
	}
	_, err := bucket.InsistOnTransfer(ctx, func(ctx context.Context) (string, error) {
		return b.Bucket.Put(ctx, ownerKey, data, bucket.Condition{IfAbsent: true})
	})
	if err != nil && !errors.Is(err, bucket.ErrPrecondition) {
		return nil, err
	}
	return b.Get(ctx, ownerKey)
}

// List implements Medium.
func (b Bucket) List(ctx context.Context, folder string) (keys []string, _ error) {
	listed, err := bucket.InsistOnTransfer(ctx, func(ctx context.Context) ([]bucket.Info, error) { return b.Bucket.List(ctx, folder, "") })
	for _, object := range listed {
		keys = append(keys, object.Key)
	}
	return keys, err
}
