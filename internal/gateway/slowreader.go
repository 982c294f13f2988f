package gateway

import "time"

const (
	// slowestByte is the pace that a stream's client must keep: 1 kB/s.
	slowestByte = time.Millisecond
	// mostUnreadTime bounds what buffers are taken to hide. Linux opens a full window once a sixteenth of its buffer is free, and that may have 32 MiB.
	mostUnreadTime = time.Hour
)

// slowestReader is a client that reads at the least pace, from buffers without end. A stream has no pongs, and a full
// window opens only in large steps. So until that reader would have had all, a client that seems to take nothing may be reading.
type slowestReader struct {
	// done is when it has read all that was written.
	done time.Time
}

// take adds bytes, and returns how long their write may last.
func (r *slowestReader) take(bytes int, now time.Time) time.Duration {
	left := min(max(r.done.Sub(now), 0)+time.Duration(bytes)*slowestByte, mostUnreadTime)
	r.done = now.Add(left)
	return left + deadTime
}
