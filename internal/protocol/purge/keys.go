package purge

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

// Idempotency keys are rows of their cell, and a purge erases its name before they end. So their hashes are filed under the name's digest.
const keysPrefix = "purged-keys/"

// Nothing else names a file of keys, so its loss would look like none. An empty object beside it, whose key has this added, does.
const signSuffix = ".sign"

// Key is the hashed name of a record that a purged cell had.
type Key struct {
	Name []byte `json:"name"`
	// Record says only whether its request failed, and with which status.
	Record []byte `json:"record"`
	// Until is the age of the cell's range at which it ends.
	Until time.Duration `json:"until"`
}

// KeyFile names one object of keys. It never changes.
type KeyFile struct {
	Cell Digest
	// Filed is a Unix second.
	Filed int64
	ID    ID
}

func (f KeyFile) key() string { return fmt.Sprintf("%s%x-%d-%s", keysPrefix, f.Cell, f.Filed, f.ID) }

// parseKeyFile takes the key of a file, or of its sign.
func parseKeyFile(key string) (f KeyFile, ok bool) {
	key = strings.TrimSuffix(key, signSuffix)
	cell, rest, _ := strings.Cut(strings.TrimPrefix(key, keysPrefix), "-")
	second, id, _ := strings.Cut(rest, "-")
	digest, _ := hex.DecodeString(cell) // The comparison below finds any fault.
	copy(f.Cell[:], digest)
	f.Filed, _ = strconv.ParseInt(second, 10, 64)
	f.ID = ID(id)
	return f, f.key() == key
}

// Write stores the file, and then its sign.
func (f KeyFile) Write(ctx context.Context, s record.Store, keys []Key) error {
	if _, err := record.Swap(ctx, s, f.key(), record.Record[[]Key]{}, keys); err != nil {
		return err
	}
	_, err := bucket.Retry(ctx, s.Clock, func(ctx context.Context) (string, error) {
		return s.Bucket.Put(ctx, f.key()+signSuffix, nil, bucket.Condition{})
	})
	return err
}

// Read fails with bucket.ErrNotFound if the file has been deleted.
func (f KeyFile) Read(ctx context.Context, s record.Store) ([]Key, error) {
	stored, err := record.Read[[]Key](ctx, s, f.key())
	return stored.Value, err
}

// DeleteKeyFiles removes files. Missing ones are no error.
func DeleteKeyFiles(ctx context.Context, s record.Store, files []KeyFile) error {
	var keys []string
	for _, f := range files {
		keys = append(keys, f.key()+signSuffix, f.key())
	}
	return s.Delete(ctx, keys)
}

// KeyFiles lists all of a fleet's, also those that are lost and have their signs.
func KeyFiles(ctx context.Context, s record.Store) (files []KeyFile, _ error) {
	for after := ""; ; {
		listed, err := s.List(ctx, keysPrefix, after)
		for _, info := range listed {
			after = info.Key
			if f, ok := parseKeyFile(info.Key); ok {
				files = append(files, f)
			}
		}
		if !errors.Is(err, bucket.ErrTooLarge) || len(listed) == 0 {
			return slices.Compact(files), err
		}
	}
}
