package bucket

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// meter counts the bytes that the requests of one attempt have sent and received. It travels in the attempt's context.
type meter struct {
	bytes atomic.Int64
	// call is the last that the attempt has made of a gauged bucket, or nil.
	call atomic.Pointer[flight]
	// outer is that of an attempt which this one is part of, or nil.
	outer *meter
}

type meterKey struct{}

func meterOf(ctx context.Context) *meter {
	m, _ := ctx.Value(meterKey{}).(*meter)
	return m
}

// count returns a body whose bytes are added to the meter as they are read.
func (m *meter) count(body io.ReadCloser) io.ReadCloser { return countedBody{body, m} }

// countUpload counts a request's body, also when the transport has to send it again.
func (m *meter) countUpload(request *http.Request) {
	request.Body = m.count(request.Body)
	if again := request.GetBody; again != nil {
		request.GetBody = func() (io.ReadCloser, error) {
			body, err := again()
			return m.count(body), err
		}
	}
}

type countedBody struct {
	io.ReadCloser
	meter *meter
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.meter.add(n)
	return n, err
}

// add does nothing to a nil meter.
func (m *meter) add(bytes int) {
	for ; m != nil; m = m.outer {
		m.bytes.Add(int64(bytes))
	}
}

type patientKey struct{}

// Patiently returns a context under which no attempt is given up sooner than the slowest store answers.
// It is for a caller that makes new calls meanwhile, and so does not depend on the repeats.
func Patiently(ctx context.Context) context.Context {
	return context.WithValue(ctx, patientKey{}, true)
}

// lookAgain is how often a hung attempt asks whether it is still worth waiting for.
const lookAgain = 250 * time.Millisecond

// WithPatience returns a context that ends, with the cause context.DeadlineExceeded, after the first period of the given
// length in which its requests have moved no bytes. It lasts longer while the store's Gauge shows the store to be slow or to have a queue.
func WithPatience(ctx context.Context, c clock.Clock, period time.Duration) (context.Context, context.CancelFunc) {
	if ctx.Value(patientKey{}) != nil {
		period = max(period, SlowestStore)
	}
	m := &meter{outer: meterOf(ctx)}
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, meterKey{}, m))
	var (
		mu    sync.Mutex
		seen  int64
		stop  func() bool
		check func()
	)
	check = func() {
		mu.Lock()
		defer mu.Unlock()
		switch moved, call := m.bytes.Load(), m.call.Load(); {
		case ctx.Err() != nil:
		case moved != seen:
			seen, stop = moved, c.AfterFunc(period, check)
		case call != nil && call.worthWaiting():
			stop = c.AfterFunc(lookAgain, check)
		default:
			cancel(context.DeadlineExceeded)
		}
	}
	mu.Lock()
	defer mu.Unlock()
	stop = c.AfterFunc(period, check)
	return ctx, func() {
		mu.Lock()
		defer mu.Unlock()
		stop()
		cancel(context.Canceled)
	}
}
