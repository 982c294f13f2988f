package rpc

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
)

func TestAWidenedLineMakesTwoCallsAtOnceWithoutDialling(t *testing.T) {
	var arrived sync.WaitGroup
	mux := http.NewServeMux()
	HandleCommand(mux, "/meet", func(context.Context, struct{}) error {
		arrived.Done()
		arrived.Wait()
		return nil
	})
	server := httptest.NewUnstartedServer(mux)
	var connections atomic.Int32
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	line := NewClient(Credentials{}).Line(server.Listener.Addr().String())
	for range 3 {
		line.Widen(t.Context())
	}
	if len(line.idle) != 2 {
		t.Fatalf("%d connections are idle", len(line.idle))
	}
	var calls sync.WaitGroup
	arrived.Add(2)
	for range 2 {
		calls.Go(func() {
			if err := CommandOn(t.Context(), line, "/meet", struct{}{}); err != nil {
				t.Error(err)
			}
		})
	}
	if calls.Wait(); connections.Load() != 2 {
		t.Errorf("two calls took %d connections", connections.Load())
	}
}
