package custody

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/bucket"
)

const (
	// An object of over inMemory goes through a file. Only those that never change are so large.
	inMemory = 16 << 20
	// Each object in flight counts for at least leastWeight of flightBytes.
	flightBytes, leastWeight = 256 << 20, 2 << 20
)

// unreadable takes the place of an object that the old store cannot read. It passes no check, whereas a missing object may pass for one that never was.
var unreadable = []byte("the store from which this object was moved could not read it")

// mirror makes one store's objects those of another.
type mirror struct {
	from *store
	to   *target
	// noteETag is that of the target's copiesNote, if it has one.
	noteETag string

	mu     sync.Mutex
	result *Moved
	copies map[string]copied
}

// copied is an object in the target.
type copied struct {
	// source is the ETag of what it was copied from, and target its own, if that is known.
	source, target string
	size           int64
}

// newMirror takes an object that the target has already for a copy if their ETags agree, or if an earlier run has noted it.
func newMirror(ctx context.Context, from *store, to *target, result *Moved) (*mirror, error) {
	m := &mirror{from: from, to: to, result: result, copies: map[string]copied{}}
	listed, err := listMovable(ctx, to.store)
	if err != nil {
		return nil, err
	}
	noted, err := m.readNote(ctx)
	for _, info := range listed {
		m.copies[info.Key] = copied{noted.sourceOf(info), info.ETag, info.Size}
	}
	return m, err
}

func listMovable(ctx context.Context, s *store) ([]bucket.Info, error) {
	listed, err := s.list(ctx, "")
	return slices.DeleteFunc(listed, func(info bucket.Info) bool { return isLocal(info.Key) }), err
}

// pass copies and deletes what differs, and returns those keys. With none, the source has stood still since the last pass listed it.
func (m *mirror) pass(ctx context.Context) (changed []string, _ error) {
	listed, err := listMovable(ctx, m.from)
	if err != nil {
		return nil, err
	}
	var harmless, others changes
	batchOf := func(isHarmless bool) *changes {
		if isHarmless {
			return &harmless
		}
		return &others
	}
	extra := maps.Clone(m.copies)
	for _, info := range listed {
		last, exists := extra[info.Key]
		if delete(extra, info.Key); !exists || last.source != info.ETag || info.ETag == "" {
			batch := batchOf(isLateCopyHarmless(info.Key))
			batch.copies, changed = append(batch.copies, info), append(changed, info.Key)
		}
	}
	for key := range extra {
		batch := batchOf(isLateDeleteHarmless(key))
		batch.deletes, changed = append(batch.deletes, key), append(changed, key)
	}
	if err := m.apply(ctx, harmless); err != nil {
		return nil, err
	}
	if len(others.copies)+len(others.deletes) > 0 {
		if err := m.to.carefully(ctx, func() error { return m.apply(ctx, others) }); err != nil {
			return nil, err
		}
	}
	m.result.Damaged = slices.DeleteFunc(m.result.Damaged, func(key string) bool { return m.copies[key].size != int64(len(unreadable)) })
	return changed, nil
}

// changes are some of those that the target needs.
type changes struct {
	copies  []bucket.Info
	deletes []string
}

func (m *mirror) apply(ctx context.Context, batch changes) error {
	room := semaphore.NewWeighted(flightBytes)
	group, copying := errgroup.WithContext(ctx)
	for _, info := range batch.copies {
		weight := min(max(info.Size, leastWeight), flightBytes/4)
		if room.Acquire(copying, weight) != nil {
			break
		}
		m.mu.Lock()
		last := m.copies[info.Key]
		m.mu.Unlock()
		group.Go(func() error {
			defer room.Release(weight)
			return m.copy(copying, info, last)
		})
	}
	if err := errors.Join(group.Wait(), context.Cause(ctx)); err != nil {
		return err
	}
	for keys := range slices.Chunk(batch.deletes, 1000) {
		if err := m.to.change(ctx, func(ctx context.Context) error { return m.to.objects.Delete(ctx, keys...) }); err != nil {
			return err
		}
		for _, key := range keys {
			delete(m.copies, key)
		}
	}
	return nil
}

func (m *mirror) copy(ctx context.Context, info bucket.Info, last copied) error {
	var err error
	next := copied{source: info.ETag, size: info.Size}
	if info.Size > inMemory {
		err = m.copyLarge(ctx, info)
	} else {
		var object bucket.Object
		if object, err = bucket.InsistOnTransfer(ctx, func(ctx context.Context) (bucket.Object, error) { return m.from.uncapped.Get(ctx, info.Key) }); err == nil {
			next.size = int64(len(object.Data))
			next.target, err = m.put(ctx, info.Key, object.Data, last.target)
		}
	}
	damaged := errors.Is(err, bucket.ErrDamaged)
	if damaged {
		next.size = int64(len(unreadable))
		next.target, err = m.put(ctx, info.Key, unreadable, last.target)
	}
	if errors.Is(err, bucket.ErrNotFound) { // It has been deleted since the listing.
		return nil
	} else if err != nil {
		return fmt.Errorf("copy %s: %w", info.Key, err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.copies[info.Key] = next
	m.result.Objects++
	if m.result.Bytes += next.size; damaged {
		m.result.Damaged = append(m.result.Damaged, info.Key)
	}
	return nil
}

// put writes on a condition, so that an attempt which lands late cannot replace a later version.
func (m *mirror) put(ctx context.Context, key string, data []byte, etag string) (written string, _ error) {
	err := m.to.change(ctx, func(ctx context.Context) (err error) {
		written, err = m.to.objects.Put(ctx, key, data, bucket.Condition{IfAbsent: etag == "", IfMatch: etag})
		if !errors.Is(err, bucket.ErrPrecondition) && !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		found, err := m.to.objects.Get(ctx, key)
		switch etag = found.ETag; {
		case err == nil && bytes.Equal(found.Data, data):
			written = etag
		case err == nil, errors.Is(err, bucket.ErrNotFound):
			err = fmt.Errorf("%s has changed in the new store", key)
		}
		return err
	})
	return written, err
}

func (m *mirror) copyLarge(ctx context.Context, info bucket.Info) error {
	file, err := os.CreateTemp("", "sluice-move-")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
	size, err := bucket.InsistOnTransfer(ctx, func(ctx context.Context) (int64, error) {
		body, err := m.from.uncapped.Open(ctx, info.Key, 0, -1)
		if err != nil {
			return 0, err
		}
		defer body.Close()
		return io.Copy(io.NewOffsetWriter(file, 0), body)
	})
	if err == nil {
		err = m.to.change(ctx, func(ctx context.Context) error { return m.to.objects.Upload(ctx, info.Key, file, size) })
	}
	return err
}

// verify fails unless the target lists just what was copied.
func (m *mirror) verify(ctx context.Context) error {
	listed, err := listMovable(ctx, m.to.store)
	if err != nil {
		return err
	}
	for _, info := range listed {
		if want, exists := m.copies[info.Key]; !exists || want.size != info.Size {
			return fmt.Errorf("%s in the new store is not what was copied", info.Key)
		}
	}
	if len(listed) != len(m.copies) {
		return fmt.Errorf("the new store lists %d of the %d objects that were copied", len(listed), len(m.copies))
	}
	return nil
}
