package rehearsal

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/lease"
)

// The pulse and the trials share a context, so whichever fails first gives the others its error.
func TestADeathIsBlamedOnATrialThatWasSentWhateverEndedTheCall(t *testing.T) {
	ctx, pulseFails := context.WithCancelCause(t.Context())
	server := httptest.NewUnstartedServer(nil)
	server.Config.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_ = server.Listener.Close()
		pulseFails(syscall.ECONNREFUSED)
		<-r.Context().Done()
	})
	server.Start()
	defer server.Close()
	if _, err := successorAt(server).try(ctx, trial{}); !errors.Is(err, errDied) {
		t.Errorf("the call ended with %v", err)
	}
}

func TestADeathIsNotBlamedOnATrialThatWasNeverSent(t *testing.T) {
	server := httptest.NewServer(nil)
	server.Close()
	ended, pulseFails := context.WithCancelCause(t.Context())
	pulseFails(syscall.ECONNRESET)
	for _, ctx := range []context.Context{t.Context(), ended} {
		if _, err := successorAt(server).try(ctx, trial{}); err == nil || errors.Is(err, errDied) {
			t.Errorf("the call ended with %v", err)
		}
	}
}

func successorAt(server *httptest.Server) successor {
	return successor{lease.Node{Name: "next", Addr: server.Listener.Addr().String()}, rpc.NewClient(rpc.Credentials{})}
}
