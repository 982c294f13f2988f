package link

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/testkit"
)

// holder starts a node whose range has an age, and whose wall clock is ahead by so much. It gives each attempt that it runs the outcome.
func holder(t *testing.T, age, ahead time.Duration, outcome Outcome) (addr string) {
	mux, listener := http.NewServeMux(), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	Mount(mux, script(func(_ context.Context, r *Request) *Response {
		if r.IsMisdated(age) {
			return TellAge(age)
		}
		return &Response{Outcome: outcome, Body: r.KeyRecords()}
	}), Limits{}).wall = func() time.Time { return time.Now().Add(ahead) }
	go func() { _ = rpc.Serve(t.Context(), listener, credentials, mux) }()
	return listener.Addr().String()
}

// The gateway's clocks stand still between two attempts, while the range ages.
func TestALateRetryDoesNotRun(t *testing.T) {
	const age, late = time.Hour, 2 * IDLifetime
	for name, c := range map[string]struct {
		paused, secondAhead time.Duration
		want                Outcome
	}{
		"at a host that is behind":           {paused: late, secondAhead: -time.Hour, want: Refused},
		"but one in time runs, on any clock": {paused: 20 * time.Second, secondAhead: time.Hour, want: Answered},
		"also after its age was set back":    {paused: -AgeSetback, want: Answered},
	} {
		client, request := NewClient(credentials), &Request{Window: left(RetryWindow)}
		request.Date(age)
		if got := client.Do(t.Context(), holder(t, age, 0, Unknown), request, granted); got.Outcome != Unknown {
			t.Fatalf("%s: the first attempt got %+v", name, got)
		}
		request.Retried = true
		second := holder(t, age+c.paused, c.paused+c.secondAhead, Answered)
		if got := client.Do(t.Context(), second, request, granted); got.Outcome != c.want {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestAWrongEstimateGetsTheAge(t *testing.T) {
	const age = time.Hour
	client := NewClient(credentials)
	addr := holder(t, age, 0, Answered)
	for wrongBy, refused := range map[time.Duration]bool{0: false, -20 * time.Second: true, 20 * time.Second: true, -age: true, 24 * time.Hour: true} {
		request := &Request{Window: left(RetryWindow)}
		request.Date(age + wrongBy)
		if told, ok := client.Do(t.Context(), addr, request, granted).ToldAge(); ok != refused || ok && told != age {
			t.Errorf("an estimate that is wrong by %v was told %v, %t", wrongBy, told, ok)
		}
	}
}

// Whichever attempt leaves a record, and however a crash then sets the age back, no attempt runs once the record may be gone.
func TestARecordOutlastsItsTerm(t *testing.T) {
	const dated = time.Hour
	for _, extended := range []bool{false, true} {
		r := &Request{Window: left(RetryWindow), Extended: extended, Retried: true}
		r.Date(dated)
		for age := dated - 2*retryTolerance; !r.HasEnded(age); age += time.Second {
			if forgotten := age + r.Lifetime(age); !r.HasEnded(forgotten - AgeSetback) {
				t.Fatalf("a record of age %v is forgotten at %v, within the term", age, forgotten)
			}
		}
	}
}

func TestAQuestionForTheAgeHasNoEffectThoughItIsLost(t *testing.T) {
	_, addr := serve(t, func(context.Context, *Request) *Response { return &Response{Outcome: Unknown} })
	request := &Request{Window: left(RetryWindow)}
	request.AskAge()
	if got := NewClient(credentials).Do(t.Context(), addr, request, granted); got.Outcome != Unreached {
		t.Errorf("got %+v", got)
	}
}
