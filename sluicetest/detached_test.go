package sluicetest_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/sluicetest"
)

func TestADetachedAnswerOutlastsItsNodesRetirement(t *testing.T) {
	deployed := make(chan struct{})
	save := func(ctx context.Context) error {
		return sluice.Transact(ctx, func(ctx context.Context) error { return note(ctx, "saved") })
	}
	app := sluice.App{
		Migrations: notes, Handler: http.NotFoundHandler(), Detached: func(*http.Request) bool { return true },
		OnAsk: func(context.Context, string, []byte) ([]byte, error) { return []byte("an answer"), nil },
		Serve: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprint(w, save(r.Context()))
			w.(http.Flusher).Flush()
			<-deployed
			answer, err := sluice.Ask(r.Context(), "ada", nil)
			fmt.Fprintf(w, "%t, %s, %v", errors.Is(save(r.Context()), sluice.ErrMoved), answer, err)
		}),
	}
	fleet := sluicetest.New(t, app)
	response := testkit.Must(http.Get(fleet.URL + "/ada/"))
	defer response.Body.Close()
	first := testkit.Must(io.ReadAll(io.LimitReader(response.Body, 5)))
	testkit.Must(0, fleet.Deploy(app))
	close(deployed)
	if rest, err := io.ReadAll(response.Body); string(first) != "<nil>" || string(rest) != "true, an answer, <nil>" || err != nil {
		t.Errorf("got %q, then %q and %v", first, rest, err)
	}
}
