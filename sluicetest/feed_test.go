package sluicetest_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/sluicetest"
)

func TestAnswersReachTheFeedThroughADeployAndACrash(t *testing.T) {
	testkit.Slow(t)
	app := sluice.App{
		Migrations: []string{`CREATE TABLE t (n)`},
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			answer, err := sluice.Ask(r.Context(), "a", nil)
			testkit.Must(0, sluice.Emit(r.Context(), fmt.Appendf(nil, "%s, %v", answer, err)))
		}),
		OnAsk: func(_ context.Context, from string, _ []byte) ([]byte, error) { return []byte("hello " + from), nil },
	}
	fleet := sluicetest.New(t, app)
	for _, then := range []func() error{func() error { return fleet.Deploy(app) }, fleet.Crash} {
		testkit.Must(http.Post(fleet.URL+"/a/", "", nil)).Body.Close()
		testkit.Must(0, then())
	}
	testkit.Eventually(t, "both entries have come", func() bool { return len(fleet.Entries()) == 2 })
	for i, want := range []string{", the cell does not exist", "hello a, <nil>"} {
		if e := fleet.Entries()[i]; e.Cell != "a" || e.Seq != int64(i+1) || string(e.Payload) != want {
			t.Errorf("entry %d is %+v, with %q", i, e, e.Payload)
		}
	}
}
