package bucket

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// Memory is a Bucket without a server. As on S3, its ETags are content hashes.
type Memory struct {
	mu      sync.Mutex
	objects map[string]Object
}

// NewMemory returns an empty bucket.
func NewMemory() *Memory { return &Memory{objects: map[string]Object{}} }

// Get implements Bucket.
func (m *Memory) Get(_ context.Context, key string) (Object, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	object, ok := m.objects[key]
	if !ok {
		return Object{}, ErrNotFound
	}
	return Object{bytes.Clone(object.Data), object.ETag}, nil
}

// Open implements Bucket.
func (m *Memory) Open(_ context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	object, ok := m.objects[key]
	if !ok {
		return nil, ErrNotFound
	}
	if length < 0 {
		length = int64(len(object.Data))
	}
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(object.Data), offset, length)), nil
}

// Put implements Bucket.
func (m *Memory) Put(_ context.Context, key string, data []byte, when Condition) (string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	old, exists := m.objects[key]
	switch {
	case when.IfMatch != "" && !exists:
		return "", ErrNotFound
	case when.IfMatch != "" && when.IfMatch != old.ETag, when.IfAbsent && exists:
		return "", ErrPrecondition
	}
	etag := strconv.Quote(strconv.FormatUint(xxhash.Sum64(data), 16))
	m.objects[key] = Object{bytes.Clone(data), etag}
	return etag, nil
}

// Upload implements Bucket.
func (m *Memory) Upload(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	data := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(body, 0, size), data); err != nil {
		return err
	}
	_, err := m.Put(ctx, key, data, Condition{})
	return err
}

// Delete implements Bucket.
func (m *Memory) Delete(_ context.Context, keys ...string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, key := range keys {
		delete(m.objects, key)
	}
	return nil
}

// List implements Bucket.
func (m *Memory) List(_ context.Context, prefix, after string) ([]Info, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var listed []Info
	for key, object := range m.objects {
		if key > after && strings.HasPrefix(key, prefix) {
			listed = append(listed, Info{key, int64(len(object.Data)), object.ETag})
		}
	}
	slices.SortFunc(listed, func(a, b Info) int { return strings.Compare(a.Key, b.Key) })
	return listed, nil
}

// Gauge implements Bucket.
func (*Memory) Gauge() *Gauge { return nil }
