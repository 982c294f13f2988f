package link

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

type script func(context.Context, *Request) *Response

func (s script) Do(ctx context.Context, r *Request) *Response { return s(ctx, r) }

func echo(_ context.Context, r *Request) *Response {
	return &Response{Outcome: Answered, Status: http.StatusOK, Header: r.Header, Body: r.Body}
}

func granted(context.Context, int64) error { return nil }

var credentials = rpc.Credentials{Token: "token"}.WithTLS([]byte("seed"))

func serve(t testing.TB, s script) (*Server, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	mux := http.NewServeMux()
	server := Mount(mux, s, Limits{BodyBytes: 64 << 20, MemoryBytes: 256 << 20})
	go func() { _ = rpc.Serve(t.Context(), listener, credentials, mux) }()
	t.Cleanup(func() { server.Drain(t.Context()) })
	return server, listener.Addr().String()
}

func TestConcurrentCallsKeepTheirOwnBodies(t *testing.T) {
	_, addr := serve(t, echo)
	client := NewClient(credentials)
	var group sync.WaitGroup
	for i := range 200 {
		group.Go(func() {
			body := make([]byte, []int{0, 1, chunkBytes, chunkBytes + 1, 3 * chunkBytes, 1<<20 + 7}[i%6])
			rand.Read(body)
			if got := client.Do(t.Context(), addr, &Request{Body: body}, granted); got.Outcome != Answered || !bytes.Equal(got.Body, body) {
				t.Errorf("%d bytes came back as %d, with outcome %d: %s", len(body), len(got.Body), got.Outcome, got.Reason)
			}
		})
	}
	group.Wait()
}

func TestALongAnswerThatWaitsForMemoryBlocksNobody(t *testing.T) {
	_, addr := serve(t, echo)
	client := NewClient(credentials)
	got := client.Do(t.Context(), addr, &Request{Body: make([]byte, 1<<20)}, func(ctx context.Context, size int64) error {
		other := client.Do(ctx, addr, &Request{Body: []byte("passed")}, granted)
		return fmt.Errorf("%s %d", other.Body, size)
	})
	if got.Outcome != Unknown || !strings.HasSuffix(got.Reason, "passed 1048576") {
		t.Errorf("got %+v", got)
	}
}

func TestWhatHadNoEffectSaysSo(t *testing.T) {
	_, addr := serve(t, func(context.Context, *Request) *Response {
		t.Error("the backend was called")
		return &Response{Outcome: Unknown}
	})
	stranger := credentials
	stranger.Token = "wrong"
	for name, c := range map[string]struct {
		credentials rpc.Credentials
		request     Request
		want        Outcome
	}{
		"a wrong token":          {stranger, Request{}, Unreached},
		"another fleet's node":   {credentials.WithTLS([]byte("other")), Request{}, Unreached},
		"an attempt that's late": {credentials, Request{Window: left(-time.Millisecond)}, Refused},
		"too long a body":        {credentials, Request{Body: make([]byte, 64<<20+1)}, Refused},
	} {
		if got := NewClient(c.credentials).Do(t.Context(), addr, &c.request, granted); got.Outcome != c.want {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestAnExpiryIsNeverLateOnTheNodesClock(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Hour, 0, time.Hour} {
		var l link
		for _, delay := range []time.Duration{time.Second, time.Millisecond, time.Minute} {
			l.note(frame{kind: kindPing, stamp: uptime.Now() + ahead - delay})
		}
		if lead := time.Duration(l.lead.Load()); lead > ahead || lead <= ahead-time.Minute {
			t.Errorf("a clock that is %v ahead was taken to be %v ahead", ahead, lead)
		}
	}
}

func TestGivingUpCancelsTheAttempt(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	cancelled := make(chan struct{})
	_, addr := serve(t, func(ctx context.Context, _ *Request) *Response {
		giveUp()
		<-ctx.Done()
		close(cancelled)
		return &Response{Outcome: Unknown}
	})
	defer func() { <-cancelled }()
	if got := NewClient(credentials).Do(ctx, addr, &Request{}, granted); got.Outcome != Unknown {
		t.Errorf("got %+v", got)
	}
}

func TestDrainLeavesNoAttemptUnknown(t *testing.T) {
	var ran sync.Map
	busy := make(chan struct{}, 1000)
	server, addr := serve(t, func(ctx context.Context, r *Request) *Response {
		ran.Store(r.ID, true)
		select {
		case busy <- struct{}{}:
		default:
		}
		return echo(ctx, r)
	})
	client := NewClient(credentials)
	var group sync.WaitGroup
	for range 16 {
		group.Go(func() {
			for outcome := Answered; outcome == Answered; {
				id := rand.Text()
				outcome = client.Do(t.Context(), addr, &Request{ID: id}, granted).Outcome
				if _, did := ran.Load(id); outcome == Unknown || did != (outcome == Answered) {
					t.Errorf("an attempt ended with outcome %d; it ran: %t", outcome, did)
				}
			}
		})
	}
	for range cap(busy) {
		<-busy
	}
	server.Drain(t.Context())
	group.Wait()
}

func TestALongListOfRoutesKeepsTheCells(t *testing.T) {
	var routes []lease.Route
	for _, r := range keyspace.Level(16) {
		routes = append(routes, lease.Route{Range: r, Epoch: 1})
	}
	_, addr := serve(t, func(context.Context, *Request) *Response { return &Response{Outcome: Moved, Routes: routes} })
	got := NewClient(credentials).Do(t.Context(), addr, &Request{Cell: "a"}, granted)
	for _, route := range got.Routes {
		if route.Range.Contains(keyspace.HashOf("a")) {
			return
		}
	}
	t.Errorf("none of %d routes covers the cell: %s", len(got.Routes), got.Reason)
}

var (
	sampleRequest = Request{
		term: term{true, time.Hour}, keyRecords: []byte("records"),
		Node: "n", Cell: "c", ID: "i", Retried: true, Socket: Socket{SocketSend, "s", 7, true, 1000, 9, true, Crowding{true, "crowd", Seat{1, 2, 3}, 4}},
		Inbound: Inbound{After: 5, Caller: "ada", Following: []Message{{Binary: true, Data: []byte("one")}, {Data: []byte("two")}}},
		Method:  "GET", URI: "/c", Routed: true, Mount: "/{id}", Host: "h", RemoteAddr: "r", Header: http.Header{"A": {"1", "2"}, "B": {""}},
	}
	sampleResponse = Response{
		age:     time.Hour,
		Outcome: Moved, Status: 201, Header: http.Header{"A": {"1"}}, Body: []byte("body"), Reason: "why", Taken: Taken{9, 8}, Seat: Seat{1, 2, 3},
		Routes:   []lease.Route{{Range: 2, Epoch: 3, Node: lease.Node{Name: "n", Addr: "a", Release: 4}}, {Range: 3, Epoch: 1}},
		Messages: []Message{{Seq: 1, Binary: true, More: true, Data: []byte("one")}, {Seq: 5, Close: 1000, To: "s", Data: []byte("two")}},
	}
)

func framed(m message) []byte {
	w := &wire{messages: lane{limit: 1}}
	_, _ = w.send(context.Background(), &call{}, 0, m) // An empty wire has room.
	return w.out
}

// reread decodes a frame as both kinds of message. Either is nil if it is not one.
func reread(data []byte) (*Request, *Response) {
	f, err := (&frameReader{in: bytes.NewReader(data)}).read()
	if f.size > chunkBytes {
		f.body = []byte{} // It would be pulled. Empty and nil must not count as different.
	}
	request, notRequest := decodeRequest(f.head)
	response, notResponse := decodeResponse(f.head, f.body)
	if errors.Join(err, notRequest) != nil {
		request = nil
	}
	if errors.Join(err, notResponse) != nil || f.kind != kindMessage {
		response = nil
	}
	return request, response
}

func TestEveryFieldCrosses(t *testing.T) {
	if got, _ := reread(framed(&sampleRequest)); !reflect.DeepEqual(got, &sampleRequest) {
		t.Errorf("got %+v", got)
	}
	if _, got := reread(framed(&sampleResponse)); !reflect.DeepEqual(got, &sampleResponse) {
		t.Errorf("got %+v", got)
	}
}

func FuzzFrame(f *testing.F) {
	f.Add(framed(&sampleRequest))
	f.Add(framed(&sampleResponse))
	f.Fuzz(func(t *testing.T, data []byte) {
		request, response := reread(data)
		if request != nil && HeaderFits(request.Header) {
			if again, _ := reread(framed(request)); !reflect.DeepEqual(again, request) {
				t.Errorf("%+v became %+v", request, again)
			}
		}
		if response != nil && HeaderFits(response.Header) && len(response.Reason) <= maxReasonBytes {
			if _, again := reread(framed(response)); !reflect.DeepEqual(again, response) {
				t.Errorf("%+v became %+v", response, again)
			}
		}
	})
}

func TestANodeOfAnotherProtocolIsRefusedAtOnce(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "this node speaks 99", http.StatusUpgradeRequired)
	}))
	defer node.Close()
	got := NewClient(rpc.Credentials{}).Do(t.Context(), node.Listener.Addr().String(), &Request{}, granted)
	if got.Outcome != Refused || !strings.HasSuffix(got.Reason, "no protocol in common: this node speaks 99") {
		t.Errorf("got %+v", got)
	}
}

// left is a window that always has the same time left.
type left time.Duration

func (l left) Left() time.Duration { return time.Duration(l) }

func TestAHeaderAtItsLimitsHasRoomForTheNodesOwnFields(t *testing.T) {
	_, addr := serve(t, func(_ context.Context, r *Request) *Response {
		r.Header["Sluice-Node"], r.Header["Sluice-Release"] = []string{"notes-r1-e1-1"}, []string{"1"}
		return echo(t.Context(), r)
	})
	for name, values := range map[string][]string{"bytes": {strings.Repeat("x", MaxHeaderBytes-1)}, "fields": slices.Repeat([]string{"x"}, maxItems)} {
		got := NewClient(credentials).Do(t.Context(), addr, &Request{Header: http.Header{"X": values}}, granted)
		if got.Outcome != Answered || !slices.Equal(got.Header["X"], values) {
			t.Errorf("at the limit of %s, the outcome is %v: %s", name, got.Outcome, got.Reason)
		}
	}
}
