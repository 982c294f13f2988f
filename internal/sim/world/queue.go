package world

import (
	"bytes"
	"context"
	"io"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
)

// Queue is a bucket that serves one request at a time, in order of arrival. Like a real
// store, it spends its time on a request whether or not the caller is still waiting.
type Queue struct {
	bucket.Bucket
	Clock clock.Clock

	mu                  sync.Mutex
	perRequest, perByte time.Duration
	served, bytes       int
	// free is when all that has arrived will have been served.
	free time.Duration
}

// Limit sets what each request and each byte cost. Until then the queue takes no time.
func (q *Queue) Limit(perRequest, perByte time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.perRequest, q.perByte = perRequest, perByte
}

// Served counts the requests so far.
func (q *Queue) Served() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.served
}

// Bytes adds up the objects that those have read and written.
func (q *Queue) Bytes() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes
}

// Backlog is how long a request that arrives now waits for those before it.
func (q *Queue) Backlog() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return max(q.free-q.Clock.Now(), 0)
}

func (q *Queue) wait(ctx context.Context, size int) error {
	q.mu.Lock()
	q.served, q.bytes = q.served+1, q.bytes+size
	if q.perRequest == 0 {
		q.mu.Unlock()
		return nil
	}
	now := q.Clock.Now()
	q.free = max(q.free, now) + q.perRequest + time.Duration(size)*q.perByte
	wait := q.free - now
	q.mu.Unlock()
	return clock.Sleep(ctx, q.Clock, wait)
}

// Get implements bucket.Bucket.
func (q *Queue) Get(ctx context.Context, key string) (bucket.Object, error) {
	object, err := q.Bucket.Get(ctx, key)
	if err := q.wait(ctx, len(object.Data)); err != nil {
		return bucket.Object{}, err
	}
	return object, err
}

// Open implements bucket.Bucket.
func (q *Queue) Open(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	var data []byte
	body, err := q.Bucket.Open(ctx, key, offset, length)
	if err == nil {
		defer body.Close()
		data, err = io.ReadAll(body)
	}
	if err := q.wait(ctx, len(data)); err != nil {
		return nil, err
	}
	if err != nil {
		return nil, err
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

// Put implements bucket.Bucket.
func (q *Queue) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	if err := q.wait(ctx, len(data)); err != nil {
		return "", err
	}
	return q.Bucket.Put(ctx, key, data, when)
}

// Delete implements bucket.Bucket.
func (q *Queue) Delete(ctx context.Context, keys ...string) error {
	if err := q.wait(ctx, 0); err != nil {
		return err
	}
	return q.Bucket.Delete(ctx, keys...)
}

// List implements bucket.Bucket.
func (q *Queue) List(ctx context.Context, prefix, after string) ([]bucket.Info, error) {
	if err := q.wait(ctx, 0); err != nil {
		return nil, err
	}
	return q.Bucket.List(ctx, prefix, after)
}
