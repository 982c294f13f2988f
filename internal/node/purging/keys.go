package purging

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/purge"
)

// A file of keys is deleted once it is keyFileLifetime old.
const keyFileLifetime, keyTidyEvery = time.Hour, time.Minute

// keyShelf keeps the keys of purged cells in the store, once their names are gone.
//
// Only a cell's holder files any, and before it commits the end of the name. So a node knows all that matter to it
// if it has listed them since it last gained a range, and a request needs the store only for that one listing,
// and to read its own cell's file.
type keyShelf struct {
	kernel *kernel.Live
	store  *record.Store

	mu    sync.Mutex
	files map[purge.Digest][]purge.KeyFile
	// opened has those that have been read.
	opened map[purge.KeyFile]openedKeys
	// listing is the newest, which may be under way.
	listing *keyListing
	// tidying says that a goroutine runs until files is empty.
	tidying bool
}

type openedKeys struct {
	// keys is nil once they have been freed. until is when the last ends.
	keys  []purge.Key
	until time.Duration
	used  bool
}

func newKeyShelf(k *kernel.Live, store *record.Store) *keyShelf {
	return &keyShelf{kernel: k, store: store, files: map[purge.Digest][]purge.KeyFile{}, opened: map[purge.KeyFile]openedKeys{}}
}

type keyListing struct {
	// gains is the engine's count from before it began.
	gains uint64
	done  chan struct{}
	err   error // Set before done is closed.
}

// file stores the keys of a cell whose name is about to go.
func (s *keyShelf) file(c *kernel.Call, records []answerdb.Answer) error {
	if len(records) == 0 {
		return nil
	}
	keys := make([]purge.Key, len(records))
	for i, r := range records {
		keys[i] = purge.Key{Name: r.ID, Record: r.Record, Until: c.View.BeganAge + r.Left(c.View.BeganAge) + time.Second}
	}
	return c.View.AwaitStore(func(ctx context.Context) error {
		f := purge.KeyFile{Cell: cellops.IDOf(c.Cell).Check, Filed: c.Calendar.Now().Unix(), ID: purge.NewID()}
		if err := f.Write(ctx, *s.store, keys); err != nil {
			return err
		}
		s.learn(f)
		return nil
	})
}

// find implements kernel.Program.FindPurged.
func (s *keyShelf) find(c *kernel.Call, stem []byte) (found []answerdb.Answer, _ error) {
	if s.store.Bucket == nil {
		return nil, nil
	}
	err := c.View.AwaitStore(func(ctx context.Context) error {
		l := s.currentListing()
		select {
		case <-l.done:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		for _, f := range s.filesOf(c.Cell) {
			keys, err := s.keysOf(ctx, f, c.View.BeganAge)
			if err != nil {
				return err
			}
			i, _ := slices.BinarySearchFunc(keys, purge.Key{Name: stem}, byName)
			for ; i < len(keys) && bytes.HasPrefix(keys[i].Name, stem); i++ {
				if keys[i].Until > c.View.BeganAge {
					found = append(found, answerdb.Answer{ID: keys[i].Name, Record: keys[i].Record})
				}
			}
		}
		return l.err
	})
	return found, err
}

// keysOf returns a file's keys in order, or none if all have ended at an age. A busy cell may have very many, so it seldom reads them.
func (s *keyShelf) keysOf(ctx context.Context, f purge.KeyFile, age time.Duration) ([]purge.Key, error) {
	s.mu.Lock()
	opened, known := s.opened[f]
	s.mu.Unlock()
	switch {
	case known && opened.until <= age:
		return nil, nil
	case opened.keys == nil:
		keys, err := s.read(ctx, f, age)
		if err != nil {
			return nil, err
		}
		slices.SortFunc(keys, byName)
		opened = openedKeys{keys: keys}
		for _, key := range keys {
			opened.until = max(opened.until, key.Until)
		}
	}
	opened.used = true
	s.mu.Lock()
	defer s.mu.Unlock()
	s.opened[f] = opened
	return opened.keys, nil
}

// read returns a file's keys. If it is corrupt or missing, they are the fence that stands for lost ones, for as long as any could have lasted.
func (s *keyShelf) read(ctx context.Context, f purge.KeyFile, age time.Duration) ([]purge.Key, error) {
	keys, err := f.Read(ctx, *s.store)
	if !errors.Is(err, record.ErrDamaged) && !errors.Is(err, bucket.ErrNotFound) {
		return keys, err
	}
	left := reply.KeyLifetime - max(s.kernel.Calendar.Now().Sub(time.Unix(f.Filed, 0)), 0)
	if left > 0 {
		slog.Error("the idempotency keys of a purged cell are damaged, so its keyed writes are refused until they would have ended", "error", err)
	}
	return []purge.Key{{Name: reply.LostKeys, Record: reply.Overwritten, Until: age + left}}, nil
}

func byName(a, b purge.Key) int { return bytes.Compare(a.Name, b.Name) }

// closeUnused frees the keys that nobody has looked at since its last call. It needs mu.
func (s *keyShelf) closeUnused() {
	for f, opened := range s.opened {
		switch {
		case !slices.Contains(s.files[f.Cell], f):
			delete(s.opened, f)
		case opened.used:
			s.opened[f] = openedKeys{keys: opened.keys, until: opened.until}
		default:
			s.opened[f] = openedKeys{until: opened.until}
		}
	}
}

// currentListing returns one that began after the node had gained all its ranges.
func (s *keyShelf) currentListing() *keyListing {
	gains := s.kernel.Engine.Gains()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.listing == nil || s.listing.gains < gains {
		s.listing = &keyListing{gains: gains, done: make(chan struct{})}
		go s.list(s.listing)
	}
	return s.listing
}

func (s *keyShelf) list(l *keyListing) {
	defer close(l.done)
	var files []purge.KeyFile
	files, l.err = purge.KeyFiles(s.kernel.Context(), *s.store)
	s.learn(files...)
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.err != nil && s.listing == l {
		s.listing = nil
	}
}

func (s *keyShelf) filesOf(cell string) []purge.KeyFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.files) == 0 {
		return nil
	}
	return slices.Clone(s.files[cellops.IDOf(cell).Check])
}

func (s *keyShelf) learn(files ...purge.KeyFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range files {
		if !slices.Contains(s.files[f.Cell], f) {
			s.files[f.Cell] = append(s.files[f.Cell], f)
		}
	}
	if len(s.files) > 0 && !s.tidying {
		s.tidying = true
		go s.keepTidy()
	}
}

func (s *keyShelf) keepTidy() {
	ctx := s.kernel.Context()
	for more := true; more && clock.Sleep(ctx, s.kernel.Clock, keyTidyEvery) == nil; {
		if err := s.tidy(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("could not delete the expired keys of purged cells", "error", err)
		}
		s.mu.Lock()
		s.closeUnused()
		s.tidying = len(s.files) > 0
		more = s.tidying
		s.mu.Unlock()
	}
}

func (s *keyShelf) tidy(ctx context.Context) error {
	expired := s.filedBefore(s.kernel.Calendar.Present().Ago(keyFileLifetime))
	if len(expired) == 0 {
		return nil
	}
	if err := purge.DeleteKeyFiles(ctx, *s.store, expired); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, gone := range expired {
		s.files[gone.Cell] = slices.DeleteFunc(s.files[gone.Cell], func(f purge.KeyFile) bool { return f == gone })
		if len(s.files[gone.Cell]) == 0 {
			delete(s.files, gone.Cell)
		}
	}
	return nil
}

func (s *keyShelf) filedBefore(horizon time.Time) (expired []purge.KeyFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, files := range s.files {
		for _, f := range files {
			if time.Unix(f.Filed, 0).Before(horizon) {
				expired = append(expired, f)
			}
		}
	}
	return expired
}
