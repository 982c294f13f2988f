package rivals

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/testkit"
)

// start lists a controller that follows some term, and serves it.
func start(t *testing.T, s record.Store, name string, epoch uint64) *Rivals {
	listener, mux, credentials := testkit.Must(net.Listen("tcp", "127.0.0.1:0")), http.NewServeMux(), rpc.Credentials{Token: "peers"}
	self := cluster.Member{Name: name, Addr: listener.Addr().String()}
	r := &Rivals{Self: self, Epoch: func() uint64 { return epoch }, Peers: rpc.NewClient(credentials)}
	t.Cleanup(r.Peers.Close)
	r.Mount(mux)
	go func() { _ = rpc.Serve(t.Context(), listener, credentials, mux) }() // It ends with the test.
	testkit.Must(record.Swap(t.Context(), s, cluster.ControllersPrefix+name, record.Record[cluster.Member]{}, self))
	return r
}

// An operator starts another controller, since the only one has lost the store.
func TestALeaderWithoutTheStoreLearnsOfANewControllerThatCanReachIt(t *testing.T) {
	s := record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
	old := start(t, s, "old", 1)
	connected, cut := context.WithCancel(t.Context())
	followed := make(chan struct{})
	go func() { old.Follow(connected, s); close(followed) }()
	testkit.Eventually(t, "it has no rival", func() bool { return old.ask(t.Context()) == nil })
	cut()
	<-followed

	go start(t, s, "new", 2).Follow(t.Context(), s)
	testkit.Eventually(t, "it asks the new one", func() bool {
		err := old.Check(t.Context())
		return err != nil && strings.Contains(err.Error(), "controller new may have replaced it")
	})
}
