package owner

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/codec"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/testkit"
)

func TestOnlyAClosedPortOrAnAnswerShowsThatANodeIsGone(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	mux := http.NewServeMux()
	mountPeer(mux, testkit.Must(Standalone(ctx, t.TempDir())))
	server := httptest.NewUnstartedServer(mux)
	defer server.Close()
	peer := remotePeer{rpc.NewClient(rpc.Credentials{}), server.Listener.Addr().String()}
	expect := func(what, name string, want bool) {
		if serving, err := peer.Serving(t.Context(), name); err != nil || serving != want {
			t.Errorf("%s: serving is %v (%v)", what, serving, err)
		}
	}

	// The kernel accepts connections for a process that is paused.
	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := peer.Serving(brief, StandaloneName); err == nil {
		t.Error("silence was taken for an answer")
	}
	server.Start()
	expect("a live node", StandaloneName, true)
	expect("a node whose port another has taken", "earlier", false)
	stop()
	expect("a node that has stopped", StandaloneName, false)
	server.Close()
	peer.client.Close()
	expect("a closed port", StandaloneName, false)
}

func TestAMessagesBulkArrivesWholeOrNotAtAll(t *testing.T) {
	got := make(chan Bequest, 2)
	mux := http.NewServeMux()
	handleBulky(mux, "/peer/bequeath", func(_ context.Context, b Bequest) error { got <- b; return nil })
	server := httptest.NewServer(mux)
	defer server.Close()
	peer := remotePeer{rpc.NewClient(rpc.Credentials{}), server.Listener.Addr().String()}
	sent := Bequest{Stretches: []Stretch{{Skip: 3, Commits: []byte("abc")}, {Commits: []byte{}}, {Commits: make([]byte, 1<<20)}}}
	if err := peer.Bequeath(t.Context(), sent); err != nil || !reflect.DeepEqual(<-got, sent) {
		t.Errorf("the message changed on its way (%v)", err)
	}
	whole := codec.AppendBytes(codec.AppendBytes(nil, `{"stretches":[{}]}`), "abc")
	if _, err := peer.client.Stream(t.Context(), peer.addr, "/peer/bequeath", io.MultiReader(bytes.NewReader(whole))); err != nil || string((<-got).Stretches[0].Commits) != "abc" {
		t.Errorf("a message of no stated length changed on its way (%v)", err)
	}
	if readBulky(bytes.NewReader(whole[:len(whole)-1]), int64(len(whole)), new(Bequest)) == nil {
		t.Error("a message that was shorter than its stated length was taken")
	}
	cut := append(codec.AppendBytes(nil, `{"stretches":[{}]}`), 5, 'a')
	if _, err := peer.client.Stream(t.Context(), peer.addr, "/peer/bequeath", bytes.NewReader(cut)); err == nil || len(got) > 0 {
		t.Error("a message that was cut short was taken")
	}
}
