package store

import (
	"cmp"
	"math"
	"sync"
	"time"
)

// timing is the mean and the p99 of a request of some size to S3 Standard, in milliseconds.
type timing struct{ bytes, mean, p99 float64 }

// Published measurements, by rising size. journal/s3-like-store.md has their source and the fit.
var (
	writeTimings = []timing{{4e3, 31, 102}, {128e3, 53, 199}, {512e3, 83, 233}}
	readTimings  = []timing{{4e3, 19, 42}}
)

const (
	// streamBytesPerSecond is what one connection carries, beyond the largest size that was measured.
	streamBytesPerSecond = 85e6
	writesPerSecond      = 3500
	readsPerSecond       = 5500
)

func (op Op) writes() bool { return op == Put || op == Delete }

// s3LatencyAt returns a quantile of the time that S3 takes over a request that moves so many bytes.
func s3LatencyAt(op Op, bytes int64, quantile float64) time.Duration {
	timings := readTimings
	if op.writes() {
		timings = writeTimings
	}
	size, below := float64(bytes), timings[0]
	for _, above := range timings[1:] {
		if share := min((size-below.bytes)/(above.bytes-below.bytes), 1); share > 0 {
			below = timing{min(size, above.bytes), below.mean + share*(above.mean-below.mean), below.p99 + share*(above.p99-below.p99)}
		}
	}
	streaming := max(size-below.bytes, 0) / streamBytesPerSecond
	return time.Duration(below.at(quantile)*float64(time.Millisecond) + streaming*float64(time.Second))
}

// at returns a quantile of the one distribution with t's mean and p99 that is half the mean plus a lognormal.
func (t timing) at(quantile float64) float64 {
	normal := func(quantile float64) float64 { return math.Sqrt2 * math.Erfinv(2*quantile-1) }
	half, z99 := t.mean/2, normal(0.99)
	sigma := z99 - math.Sqrt(z99*z99-2*math.Log((t.p99-half)/half))
	return half + half*math.Exp(sigma*normal(quantile)-sigma*sigma/2)
}

// limit holds the writes to the bucket, or its reads, to a rate. One that has been idle may take a second's worth at once.
//
// S3 has the limits for each partition, and makes partitions only under lasting load. So a burst meets them for the whole bucket.
type limit struct {
	// cost is the time that one call uses up.
	cost time.Duration

	mu sync.Mutex
	// busyUntil is when the calls that were taken will have been paid for.
	busyUntil time.Time
}

// limits are one process's. Keys are spread evenly over the processes, by their hashes.
type limits struct {
	reads, writes limit
	processes     int
}

// newLimits returns those of a bucket that has some share of S3's.
func newLimits(share float64, processes int) *limits {
	processes = max(processes, 1)
	cost := func(rate float64) time.Duration {
		return time.Duration(float64(processes) * float64(time.Second) / (rate * cmp.Or(share, 1)))
	}
	return &limits{limit{cost: cost(readsPerSecond)}, limit{cost: cost(writesPerSecond)}, processes}
}

// admit takes a request that writes so many keys, or refuses it.
func (l *limits) admit(now time.Time, op Op, keys int) bool {
	switch {
	case op.writes():
		return keys == 0 || l.writes.admit(now, float64(keys))
	case op == List: // It is one call to S3, and here one to each process.
		return l.reads.admit(now, 1/float64(l.processes))
	}
	return l.reads.admit(now, 1)
}

// admit takes some calls, or none. A batch may overdraw the limit, so that none is too large ever to pass.
func (l *limit) admit(now time.Time, calls float64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	owed := max(l.busyUntil.Sub(now), 0)
	if owed > max(time.Second-l.cost, 0) {
		return false
	}
	l.busyUntil = now.Add(owed + time.Duration(calls*float64(l.cost)))
	return true
}
