package comparison_test

import (
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/launch"
)

func TestDetachingARequestIsADifferenceAndRunsNothing(t *testing.T) {
	plain, detaching := Notebook(nil), Notebook(nil)
	detaching.Detached = func(r *http.Request) bool { return r.Method == http.MethodPost }
	detaching.Serve = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a detached request was compared") })
	for name, c := range map[string]struct {
		old   App
		spots int
	}{"newly": {plain, 1}, "as before": {detaching, 0}} {
		t.Run(name, func(t *testing.T) {
			th := NewTheatre(t, plain, func(l *launch.Limits) { l.SampleBytes = 32 << 20 })
			th.Must(http.MethodPost, "ada", "/notes", "hello")
			start := func(app App) string {
				listener := Must(net.Listen("tcp", "127.0.0.1:0"))
				go func() { Check(sealed.Serve(t.Context(), app, launch.Config{Limits: th.Limits}, listener)) }()
				return listener.Addr().String()
			}
			set := control.SealedSet{Old: start(c.old), New: start(detaching), Again: start(c.old)}
			found := await(th, control.ComparisonOrder{For: time.Nanosecond, Extra: time.Hour, Set: set}, func(found *control.Comparison) bool { return !found.Comparing })
			if got := spots(found); len(got) != c.spots || c.spots > 0 && !strings.Contains(got[0], "detached") || !found.Findings.HasTried("POST /notes") {
				t.Errorf("it found %q in %+v", got, found.Findings)
			}
		})
	}
}
