package bucket_test

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

func TestAWarmingReadLeavesItsConnectionToTheNextWrite(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}
	}))
	var connections atomic.Int32
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	_, config := storetest.Config("", server.Listener.Addr().String())
	b := testkit.Must(bucket.Open(config))
	if _, err := b.Open(bucket.WarmingWrites(t.Context()), "slot", 0, 0); !errors.Is(err, bucket.ErrNotFound) {
		t.Fatal(err)
	}
	testkit.Must(b.Put(t.Context(), "slot", nil, bucket.Condition{}))
	if n := connections.Load(); n != 1 {
		t.Errorf("the read and the write took %d connections", n)
	}
}
