package rpc

import (
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestTheStreamOfACallerWithTheNewTokenOutlastsTheOld(t *testing.T) {
	var present atomic.Pointer[Credentials]
	present.Store(&Credentials{Token: "old"})
	c, renewed, rotated := Following(func() Credentials { return *present.Load() }), make(chan struct{}, 10), make(chan struct{})
	guarded := c.Guard(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-rotated
		_, _ = io.WriteString(w, "news")
	}))
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		_ = ServeOpen(t.Context(), listener, c, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if guarded.ServeHTTP(w, r); r.URL.Path == renewPath {
				renewed <- struct{}{}
			}
		}))
	}()
	streams := map[string]io.ReadCloser{}
	for want, caller := range map[string]Credentials{"news": c, "": {Token: "old"}} {
		streams[want] = testkit.Must(NewClient(caller).Stream(t.Context(), listener.Addr().String(), "/", nil))
	}
	present.Store(&Credentials{Token: "new", Others: []Key{{Token: "old"}}})
	<-renewed
	present.Store(&Credentials{Token: "new"})
	EndLapsedCalls()
	close(rotated)
	for want, body := range streams {
		if read, err := io.ReadAll(body); string(read) != want {
			t.Errorf("read %q, want %q: %v", read, want, err)
		}
		body.Close()
	}
}
