package sealed

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/launch"
)

// maxCalls bounds what one trial notes.
const maxCalls = 8

// An event has afterCall from its first call on. One that does without the answer, as after a tracer's call, is compared to its end.
// One that waits to call again would only fail later.
const afterCall = 100 * time.Millisecond

var errUnanswered, errNoNetwork = errors.New("its call has had no answer"), errors.New("a replayed event has no network")

// Apps clone the default transport as they start, so this cannot wait for Serve.
func init() {
	if launch.Sealed() {
		WatchDefaultTransport()
	}
}

// WatchDefaultTransport shows trials the requests that go through http.DefaultTransport, or through a later clone of it. A transport asks
// its Proxy about each request before it connects. The seal does not rest on this: the supervisor refuses every connection.
func WatchDefaultTransport() {
	transport, ok := http.DefaultTransport.(*http.Transport)
	if !ok {
		return
	}
	transport.Proxy = func(r *http.Request) (*url.URL, error) {
		own, _ := r.Context().Value(outboundKey{}).(*outbound)
		o := cmp.Or(own, present.Load())
		if o != nil {
			o.note(r)
		}
		if own != nil {
			own.setOwnCall()
		}
		if o != nil && launch.Inspected() { // It has no supervisor to refuse the connection.
			o.withheld.Store(true)
			return nil, errNoNetwork
		}
		return http.ProxyFromEnvironment(r)
	}
}

// outbound has the calls of one trial.
type outbound struct {
	// called ends at the first call of any method.
	called    context.Context
	setCalled context.CancelFunc
	// ownCall ends at the first that is known to be the event's, and not made in the background.
	ownCall    context.Context
	setOwnCall context.CancelFunc
	// withheld says that a call has failed before it reached the supervisor, which counts all others.
	withheld atomic.Bool

	mu    sync.Mutex
	calls []compare.Call
}

type outboundKey struct{}

// present is that of the trial under way, for a request that lacks its context.
var present atomic.Pointer[outbound]

func noteCalls(ctx context.Context) (context.Context, *outbound) {
	o := new(outbound)
	o.called, o.setCalled = context.WithCancel(context.Background())
	o.ownCall, o.setOwnCall = context.WithCancel(context.Background())
	present.Store(o)
	return context.WithValue(ctx, outboundKey{}, o), o
}

// endAfterCall returns a context that ends with errUnanswered soon after the event's first call.
func (o *outbound) endAfterCall(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stopWaiting := context.AfterFunc(o.ownCall, func() {
		if clock.Sleep(ctx, clock.System(), afterCall) == nil {
			cancel(errUnanswered)
		}
	})
	return ctx, func() {
		stopWaiting()
		cancel(nil)
	}
}

func (o *outbound) note(r *http.Request) {
	defer o.setCalled()
	if r.Method == http.MethodGet || r.GetBody == nil {
		return
	}
	body, err := r.GetBody()
	if err != nil {
		return
	}
	defer body.Close()
	if data, err := io.ReadAll(io.LimitReader(body, compare.MaxBodyBytes)); err == nil {
		o.add(compare.Call{Method: r.Method, URL: r.URL.String(), ContentType: r.Header.Get("Content-Type"), Body: data})
	}
}

// NoteWithheld takes a call that the app would have made during the event of ctx, had its runtime not failed it.
func NoteWithheld(ctx context.Context, call compare.Call) {
	o, _ := ctx.Value(outboundKey{}).(*outbound)
	if o == nil {
		return
	}
	defer o.setCalled()
	defer o.setOwnCall()
	if o.withheld.Store(true); call.Method != http.MethodGet {
		o.add(call)
	}
}

func (o *outbound) add(call compare.Call) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.calls) < maxCalls {
		o.calls = append(o.calls, call)
	}
}

func (o *outbound) end() []compare.Call {
	present.CompareAndSwap(o, nil)
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.calls
}
