package link

import (
	"context"
	"crypto/rand"
	"net"
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/testkit"
)

func TestANodeOfProtocol3WantsNoProofFromAGatewayThatItsLeaderHasHeard(t *testing.T) {
	slate := bucket.Slate(bucket.NewMemory())
	leader, gateway := rpc.Credentials{Token: "t", Place: rand.Text()}.On(slate), rpc.Credentials{Token: "t", Place: rand.Text()}.On(slate)
	serve := func(handler http.Handler) string {
		listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		go func() { _ = rpc.ServeOpen(t.Context(), listener, leader, handler) }() // It ends with the test.
		return listener.Addr().String()
	}
	mux := http.NewServeMux()
	Mount(mux, nil, Limits{})
	rpc.Handle(mux, "/echo", func(_ context.Context, in string) (string, error) { return in, nil })
	testkit.Must(rpc.Call[string](t.Context(), rpc.NewClient(gateway), serve(leader.Guard(mux)), "/echo", ""))

	guarded := leader.Guard(mux)
	node := serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Sluice-Shares")
		guarded.ServeHTTP(w, r)
	}))
	l := &link{}
	if err := l.connect(gateway, node, epoch{}); err != nil {
		t.Fatal(err)
	}
	l.close(errIdle)
}
