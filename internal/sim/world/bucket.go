package world

import (
	"context"
	"io"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
)

// RemoteBucket is a bucket in the process To, as the process From sees it.
type RemoteBucket struct {
	From, To *Process
	Bucket   bucket.Bucket
	// Unguarded is what it tells bucket.Unguarded.
	Unguarded bool
	// Date, unless nil, reads the store's clock, which dates its answers to Get and Put.
	Date func() time.Time
}

func (r RemoteBucket) message(verb, key string) Message { return Message{r.From, r.To, verb, key} }

func (r RemoteBucket) date(ctx context.Context) {
	if r.Date != nil {
		bucket.NoteDate(ctx, r.Date().Truncate(time.Second))
	}
}

// Get implements bucket.Bucket.
func (r RemoteBucket) Get(ctx context.Context, key string) (bucket.Object, error) {
	return Call(ctx, r.message("GET", key), func(there context.Context) (bucket.Object, error) {
		r.date(ctx)
		return r.Bucket.Get(there, key)
	})
}

// Open implements bucket.Bucket.
func (r RemoteBucket) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	return Call(ctx, r.message("GET", key), func(ctx context.Context) (io.ReadCloser, error) {
		return r.Bucket.Open(ctx, key, offset, length)
	})
}

// Put implements bucket.Bucket.
func (r RemoteBucket) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	if r.Unguarded {
		bucket.NoteUnguarded(ctx)
	}
	return Call(ctx, r.message("PUT", key), func(there context.Context) (string, error) {
		r.date(ctx)
		return r.Bucket.Put(there, key, data, when)
	})
}

// Upload implements bucket.Bucket.
func (r RemoteBucket) Upload(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	data, err := io.ReadAll(io.NewSectionReader(body, 0, size))
	if err == nil {
		_, err = r.Put(ctx, key, data, bucket.Condition{})
	}
	return err
}

// Delete implements bucket.Bucket.
func (r RemoteBucket) Delete(ctx context.Context, keys ...string) error {
	if len(keys) == 0 {
		return nil
	}
	return Command(ctx, r.message("DELETE", keys[0]), func(ctx context.Context) error { return r.Bucket.Delete(ctx, keys...) })
}

// List implements bucket.Bucket.
func (r RemoteBucket) List(ctx context.Context, prefix, after string) ([]bucket.Info, error) {
	return Call(ctx, r.message("LIST", prefix), func(ctx context.Context) ([]bucket.Info, error) {
		return r.Bucket.List(ctx, prefix, after)
	})
}

// Gauge implements bucket.Bucket.
func (RemoteBucket) Gauge() *bucket.Gauge { return nil }
