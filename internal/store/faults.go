package store

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// Faults makes the store behave like a distant or troubled one. The zero value injects nothing.
// Rates are shares of requests, from 0 to 1, and a request meets at most one of them.
type Faults struct {
	// Prefix confines everything but Latency and S3Like to the keys that begin with it.
	Prefix string `json:"prefix,omitempty"`
	// Latency is the least time from a request to its reply. The request takes
	// effect halfway, and the store's real work counts towards the second half.
	Latency time.Duration `json:"latency,omitempty"`
	// LongTail makes Latency about the median, with p99 at 2.7 times that and p99.9 at 8.5 times.
	LongTail bool `json:"longTail,omitempty"`
	// S3Like takes the place of Latency. Requests take as long as S3 Standard's do, neither HTTP/2 nor the store's position is offered,
	// and the bucket answers 503 SlowDown beyond 5,500 reads or 3,500 writes a second, deleted keys included.
	S3Like bool `json:"s3Like,omitempty"`
	// S3Share, unless zero, multiplies both limits. With 0.18, a fleet of 180 nodes stands for one of 1,000.
	S3Share float64 `json:"s3Share,omitempty"`
	// SlowDownReads and SlowDownWrites answer every such request with 503 SlowDown.
	SlowDownReads  bool `json:"slowDownReads,omitempty"`
	SlowDownWrites bool `json:"slowDownWrites,omitempty"`
	// Outage leaves requests unanswered. When it ends, they are cut off, and they have had no effect.
	Outage bool `json:"outage,omitempty"`
	// RequestsPerSecond, unless zero, answers the excess with 503 SlowDown.
	RequestsPerSecond float64 `json:"requestsPerSecond,omitempty"`
	// KeyRest, unless zero, answers 429 to a PUT that comes sooner than this after the last
	// one that was let through to its key, whatever came of that. Cloudflare R2's is a second.
	KeyRest time.Duration `json:"keyRest,omitempty"`
	// ErrorRate answers 503 and does nothing.
	ErrorRate float64 `json:"errorRate,omitempty"`
	// ConflictRate answers a conditional PUT with 409 and does nothing.
	ConflictRate float64 `json:"conflictRate,omitempty"`
	// LostReplyRate carries out a request and cuts off its reply.
	LostReplyRate float64 `json:"lostReplyRate,omitempty"`
	// LateReplyRate carries out a request and replies LateBy later.
	LateReplyRate float64 `json:"lateReplyRate,omitempty"`
	// LateWriteRate cuts off a PUT or DELETE, and carries it out LateBy later.
	LateWriteRate float64 `json:"lateWriteRate,omitempty"`
	// LateBy is 3 s if zero.
	LateBy time.Duration `json:"lateBy,omitempty"`
}

const defaultLateBy = 3 * time.Second

const leastS3Share, mostS3Share = 0.001, 1000.0

// mishap is what happens to one request.
type mishap int

const (
	unharmed mishap = iota
	failed
	conflicted
	replyLost
	replyLate
	writeLate
)

// rates is in the order of the mishaps, from failed on.
func (f Faults) rates() []float64 {
	return []float64{f.ErrorRate, f.ConflictRate, f.LostReplyRate, f.LateReplyRate, f.LateWriteRate}
}

func (f Faults) validate() error {
	total := 0.0
	for _, rate := range f.rates() {
		if total += rate; !(rate >= 0) || total > 1+1e-9 {
			return errors.New("fault rates must not be negative, and may add up to 1 at most")
		}
	}
	if f.Latency < 0 || f.LateBy < 0 || f.KeyRest < 0 || !(f.RequestsPerSecond >= 0) {
		return errors.New("injected delays and limits must not be negative")
	}
	if f.S3Like && (f.Latency != 0 || f.LongTail) {
		return errors.New("an S3-like store has latencies of its own, and takes no other")
	}
	return f.CheckS3Share()
}

// CheckS3Share reports what is wrong with S3Share.
func (f Faults) CheckS3Share() error {
	if f.S3Share != 0 && !(f.S3Like && leastS3Share <= f.S3Share && f.S3Share <= mostS3Share) {
		return fmt.Errorf("a share of S3's limits needs an S3-like store, and must be from %v to %v", leastS3Share, mostS3Share)
	}
	return nil
}

// mishapAt maps a uniform draw from [0, 1) to a mishap.
func (f Faults) mishapAt(draw float64) mishap {
	for i, rate := range f.rates() {
		if draw -= rate; draw < 0 {
			return failed + mishap(i)
		}
	}
	return unharmed
}

// LatencyOf returns a quantile of the latency of a request that moves so many bytes.
func (f Faults) LatencyOf(op Op, bytes int64, quantile float64) time.Duration {
	if f.S3Like {
		return s3LatencyAt(op, bytes, quantile)
	}
	return f.latencyAt(quantile)
}

// latencyAt returns a quantile of the latency. A long tail spreads 95% of
// requests evenly within a fifth of Latency, and the rest by Pareto's law.
func (f Faults) latencyAt(quantile float64) time.Duration {
	const body, spread, longest = 0.95, 0.2, 30
	factor := 1.0
	switch {
	case !f.LongTail:
	case quantile < body:
		factor = 1 - spread + 2*spread*quantile/body
	default:
		factor = min((1+spread)*math.Sqrt((1-body)/(1-quantile)), longest)
	}
	return time.Duration(factor * float64(f.Latency))
}
