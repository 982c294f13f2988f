package rehearsal_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/link"
)

// One answer in ten is odd. A release that fails on that is told from noise only if every run gets the odd one.
func TestEachRunOfARehearsalGetsTheSameAnswer(t *testing.T) {
	var asked atomic.Int64
	asking := func(failsOn string) App {
		app := Notebook(RouteTable{"GET /notes": func(w http.ResponseWriter, r *http.Request) {
			if answer, err := sluice.Ask(r.Context(), CellName(1), nil); err != nil || string(answer) == failsOn {
				w.WriteHeader(http.StatusInternalServerError)
			}
		}})
		app.OnAsk = func(context.Context, string, []byte) ([]byte, error) {
			if asked.Add(1)%10 == 0 {
				return []byte("odd"), nil
			}
			return []byte("usual"), nil
		}
		return app
	}
	th := NewTheatre(t, asking("nothing"))
	th.Fill(2)
	send := func(int) { th.Must(http.MethodGet, CellName(0), "/notes", "") }
	start := func(release int, app App, reaches bool) *Player {
		next := th.Start(release, app)
		next.Questions.Relay = func(ctx context.Context, r *link.Request, _ *engine.MovedError) *link.Response {
			if response, err := th.Old.Questions.Receive(ctx, r); reaches && err == nil {
				return response
			}
			return &link.Response{Outcome: link.Refused, Reason: "cut off"}
		}
		return next
	}
	for release, reaches := range []bool{false, true} {
		if found := th.Sample(start(2+release, asking("nothing"), reaches), false, 20, send); len(found.Failures) > 0 {
			t.Errorf("a good release fails with %+v", found.Failures)
		}
	}
	defer th.Traffic(1, send)()
	bad := start(4, asking("odd"), true)
	found := th.Await(control.RehearsalOrder{To: bad.Identity, Requests: time.Hour}, func(r *control.Rehearsal) bool { return len(r.Failures) > 0 })
	if !strings.Contains(found.Failures[0].String(), "500") {
		t.Errorf("the rehearsal found %+v", found.Failures)
	}
}
