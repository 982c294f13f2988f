package bucket

import (
	"context"
	"io"
	"strings"
)

type prefixed struct {
	parent Bucket
	prefix string
}

// Within returns the part of b whose keys begin with prefix, as a bucket of its own.
func Within(b Bucket, prefix string) Bucket { return prefixed{b, prefix} }

func (p prefixed) Get(ctx context.Context, key string) (Object, error) {
	return p.parent.Get(ctx, p.prefix+key)
}

func (p prefixed) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	return p.parent.Open(ctx, p.prefix+key, offset, length)
}

func (p prefixed) Put(ctx context.Context, key string, data []byte, when Condition) (string, error) {
	return p.parent.Put(ctx, p.prefix+key, data, when)
}

func (p prefixed) Upload(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	return p.parent.Upload(ctx, p.prefix+key, body, size)
}

func (p prefixed) Delete(ctx context.Context, keys ...string) error {
	full := make([]string, len(keys))
	for i, key := range keys {
		full[i] = p.prefix + key
	}
	return p.parent.Delete(ctx, full...)
}

func (p prefixed) List(ctx context.Context, prefix, after string) ([]Info, error) {
	if after != "" {
		after = p.prefix + after
	}
	listed, err := p.parent.List(ctx, p.prefix+prefix, after)
	for i := range listed {
		listed[i].Key = strings.TrimPrefix(listed[i].Key, p.prefix)
	}
	return listed, err
}

func (p prefixed) Gauge() *Gauge { return p.parent.Gauge() }
