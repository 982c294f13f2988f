package bucket_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

func TestAbandonedRequestsDoNotEachCostAConnection(t *testing.T) {
	arrived := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Upgrade", wire.Multiplexing)
		if strings.HasSuffix(r.URL.Path, "/late") {
			arrived <- struct{}{}
			<-r.Context().Done()
		}
	}))
	var connections atomic.Int32
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	_, config := storetest.Config("", server.Listener.Addr().String())
	b := testkit.Must(bucket.Open(config))
	testkit.Must(b.Put(t.Context(), "prompt", nil, bucket.Condition{}))

	const abandoned = 50
	for range abandoned {
		ctx, abandon := context.WithCancel(t.Context())
		go func() {
			<-arrived
			abandon()
		}()
		if _, err := b.Put(ctx, "late", nil, bucket.Condition{}); err == nil {
			t.Fatal("a request that was never answered succeeded")
		}
	}
	// One of each protocol, and another if the first was not yet idle again.
	if n := connections.Load(); n > 3 {
		t.Fatalf("%d abandoned requests took %d connections", abandoned, n)
	}
}

func TestACheckDoesNotWaitBehindOtherReads(t *testing.T) {
	const pool = 128
	arrived := make(chan struct{}, pool)
	b := storetest.Open(t, serve(t, func(_ http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/slow") {
			arrived <- struct{}{}
			<-r.Context().Done()
		}
	}))
	for range pool {
		go func() { _, _ = b.Get(t.Context(), "slow") }() // It ends with the test.
		<-arrived
	}
	ctx, cancel := context.WithTimeout(bucket.Checking(t.Context()), time.Minute)
	defer cancel()
	if _, err := b.Get(ctx, "record"); err != nil {
		t.Error(err)
	}
}
