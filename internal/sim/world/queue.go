package world

import (
	"bytes"
	"context"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
)

// Queue is a bucket that serves one request at a time, in order of arrival. Like a real
// store, it spends its time on a request whether or not the caller is still waiting. It can also throttle, and have a part that is starved.
type Queue struct {
	bucket.Bucket
	Clock clock.Clock

	mu                  sync.Mutex
	perRequest, perByte time.Duration
	served, bytes       int
	// free is when all that has arrived will have been served.
	free time.Duration
	// One in parts of the keys has a further queue, in which a request costs partCost. It is empty at partFree.
	parts              uint64
	partCost, partFree time.Duration
	// rations has those of reads and of writes. Nil is no limit.
	rations [2]*rate.Limiter
	// resting, unless nil, has when each key may be written again.
	resting map[string]time.Duration
}

// The indexes of rations.
const reading, writing = 0, 1

// NoLimit is a rate that Ration does not hold anything to.
const NoLimit = float64(rate.Inf)

// Ration has the store throttle what exceeds so many reads and writes a second, as S3 does. After a rest it takes a second's worth at once.
func (q *Queue) Ration(reads, writes float64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for i, most := range [...]float64{reading: reads, writing: writes} {
		q.rations[i] = rate.NewLimiter(rate.Limit(most), int(min(most, math.MaxInt32)))
	}
}

// RestKeys has the store throttle a write within a second of the last to the same key, as R2 and Google do.
func (q *Queue) RestKeys() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.resting = map[string]time.Duration{}
}

// Starve has one of the store's processes, which has one in parts of the keys, take so long over each request. Zero ends that.
func (q *Queue) Starve(parts uint64, perRequest time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.parts, q.partCost = parts, perRequest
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

// wait takes a request for some keys. A listing has none, and waits for every part.
func (q *Queue) wait(ctx context.Context, direction, size int, keys ...string) error {
	q.mu.Lock()
	now := q.Clock.Now()
	q.served, q.bytes = q.served+1, q.bytes+size
	if r := q.rations[direction]; r != nil && !r.AllowN(time.Time{}.Add(now), min(max(len(keys), 1), max(r.Burst(), 1))) {
		q.mu.Unlock()
		return bucket.ErrThrottled
	}
	due := now
	if q.perRequest > 0 {
		q.free = max(q.free, now) + q.perRequest + time.Duration(size)*q.perByte
		due = q.free
	}
	starved := func(key string) bool { return xxhash.Sum64String(key)%q.parts == 0 }
	if q.parts > 0 && (len(keys) == 0 || slices.ContainsFunc(keys, starved)) {
		q.partFree = max(q.partFree, now) + q.partCost
		due = max(due, q.partFree)
	}
	q.mu.Unlock()
	if due == now {
		return nil
	}
	return clock.Sleep(ctx, q.Clock, due-now)
}

// Get implements bucket.Bucket.
func (q *Queue) Get(ctx context.Context, key string) (bucket.Object, error) {
	object, err := q.Bucket.Get(ctx, key)
	if err := q.wait(ctx, reading, len(object.Data), key); err != nil {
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
	if err := q.wait(ctx, reading, len(data), key); err != nil {
		return nil, err
	}
	if err != nil {
		return nil, err
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

// Put implements bucket.Bucket.
func (q *Queue) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	if err := q.wait(ctx, writing, len(data), key); err != nil {
		return "", err
	}
	q.mu.Lock()
	if q.resting == nil { // The bucket may then take time, which cannot pass while a goroutine waits for mu.
		q.mu.Unlock()
		return q.Bucket.Put(ctx, key, data, when)
	}
	defer q.mu.Unlock()
	if q.Clock.Now() < q.resting[key] {
		return "", bucket.ErrThrottled
	}
	etag, err := q.Bucket.Put(ctx, key, data, when)
	if err == nil {
		q.resting[key] = q.Clock.Now() + time.Second
	}
	return etag, err
}

// Delete implements bucket.Bucket.
func (q *Queue) Delete(ctx context.Context, keys ...string) error {
	if err := q.wait(ctx, writing, 0, keys...); err != nil {
		return err
	}
	return q.Bucket.Delete(ctx, keys...)
}

// List implements bucket.Bucket.
func (q *Queue) List(ctx context.Context, prefix, after string) ([]bucket.Info, error) {
	if err := q.wait(ctx, reading, 0); err != nil {
		return nil, err
	}
	return q.Bucket.List(ctx, prefix, after)
}
