package rpc_test

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/rpc"
)

// unreachable is a store that is away.
type unreachable struct{ rpc.Slate }

func (unreachable) Write(context.Context, string) error { return errors.New("away") }
func (unreachable) Erase(context.Context, string) error { return errors.New("away") }

func TestOnlyProcessesOfTheSameStoreAreHeard(t *testing.T) {
	original, copied := bucket.Slate(bucket.NewMemory()), bucket.Slate(bucket.NewMemory())
	at := func(place string, slate rpc.Slate) rpc.Credentials {
		return rpc.Credentials{Token: "the same", Place: place}.On(slate)
	}
	mux := http.NewServeMux()
	rpc.Handle(mux, "/echo", func(_ context.Context, in string) (string, error) { return in, nil })
	addr := serve(t, rpc.Serve, at("here", original), mux)
	for _, c := range []struct {
		who         string
		credentials rpc.Credentials
		heard       bool
	}{
		{"a process at the same place, while the store is away", at("here", unreachable{}), true},
		{"one that has the store by another address", at("there", original), true},
		{"that one again, while the store is away", at("there", unreachable{}), true},
		{"one that has a copy", at("elsewhere", copied), false},
		{"one that cannot write", at("nowhere", unreachable{}), false},
		{"an operator's tool", rpc.Credentials{Token: "the same"}, true},
	} {
		echo, err := rpc.Call[string](t.Context(), rpc.NewClient(c.credentials), addr, "/echo", "hello")
		refusal, refused := errors.AsType[*rpc.Error](err)
		if c.heard != (echo == "hello") || !c.heard && (!refused || refusal.Status != rpc.StatusUnproved) {
			t.Errorf("%s got %q, %v", c.who, echo, err)
		}
	}
}

func TestOneProofHoldsForEveryServerAtThatPlace(t *testing.T) {
	original, run := bucket.Slate(bucket.NewMemory()), rand.Text()
	at := func(place string, slate rpc.Slate) rpc.Credentials {
		return rpc.Credentials{Token: "the same", Place: place + run}.On(slate)
	}
	mux := http.NewServeMux()
	rpc.Handle(mux, "/echo", func(_ context.Context, in string) (string, error) { return in, nil })
	heard := func(caller, server rpc.Credentials) bool {
		_, err := rpc.Call[string](t.Context(), rpc.NewClient(caller), serve(t, rpc.Serve, server, mux), "/echo", "hello")
		return err == nil
	}
	if heard(at("copy", bucket.Slate(bucket.NewMemory())), at("leader", original)) || heard(at("copy", unreachable{}), at("leader", original)) {
		t.Error("a proof that failed has counted")
	}
	if !heard(at("gateway", original), at("leader", original)) || !heard(at("gateway", unreachable{}), at("leader", original)) {
		t.Error("a second server at the same place wanted a proof of its own")
	}
	if heard(at("gateway", unreachable{}), at("host", original)) {
		t.Error("a server at another place wanted no proof")
	}
}

func TestACallWithoutABodyIsSentAgainAfterItsProof(t *testing.T) {
	slate, run := bucket.Slate(bucket.NewMemory()), rand.Text()
	at := func(place string) rpc.Credentials {
		return rpc.Credentials{Token: "the same", Place: place + run}.On(slate)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/started", func(http.ResponseWriter, *http.Request) {})
	answer, err := rpc.NewClient(at("there")).Stream(t.Context(), serve(t, rpc.Serve, at("here"), mux), "/started", http.NoBody)
	if err != nil {
		t.Fatal(err)
	}
	answer.Close()
}
