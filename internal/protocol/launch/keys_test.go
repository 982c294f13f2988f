package launch

import (
	"context"
	"net"
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/testkit"
)

func TestANodeWithItsSupervisorsKeysWantsNoProofFromItsLeader(t *testing.T) {
	ordered := Config{Credentials: rpc.Credentials{Token: "old", Place: "leader"}}
	started := ordered.With(Keys{Credentials: rpc.Credentials{Token: "new", Place: "host"}}).Following()
	mux, listener := http.NewServeMux(), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	rpc.HandleCommand(mux, "/order", func(context.Context, struct{}) error { return nil })
	go func() {
		_ = rpc.Serve(t.Context(), listener, started.Credentials.On(bucket.Slate(bucket.NewMemory())), mux)
	}() // It ends with the test.
	// Neither caller has a store to prove anything through.
	for place, wanted := range map[string]bool{"leader": true, "copy": false} {
		err := rpc.Command(t.Context(), rpc.NewClient(rpc.Credentials{Token: "new", Place: place}), listener.Addr().String(), "/order", struct{}{})
		if (err == nil) != wanted {
			t.Errorf("a call from the place %q gave %v", place, err)
		}
	}
}
