package bucket

import (
	"context"
	"io"
)

type wholeKey struct{}

// Whole returns b with reads that are spared the client's Cap.Bytes. It is for a part of the store that only trusted code writes.
func Whole(b Bucket) Bucket { return whole{b} }

type whole struct{ Bucket }

func (w whole) Get(ctx context.Context, key string) (Object, error) {
	return w.Bucket.Get(context.WithValue(ctx, wholeKey{}, true), key)
}

func (w whole) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	return w.Bucket.Open(context.WithValue(ctx, wholeKey{}, true), key, offset, length)
}
