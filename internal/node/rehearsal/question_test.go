package rehearsal_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/link"
)

// asking fails on an answer that has a word. Its cells answer "usual".
func asking(failsOn string) App {
	app := Notebook(RouteTable{"GET /notes": func(w http.ResponseWriter, r *http.Request) {
		if answer, err := sluice.Ask(r.Context(), CellName(1), nil); err != nil || strings.Contains(string(answer), failsOn) {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}})
	app.OnAsk = func(context.Context, string, []byte) ([]byte, error) { return []byte("usual"), nil }
	return app
}

// rehearseAsking returns a successor whose own questions all get one response.
func rehearseAsking(t *testing.T, old, next App, response link.Response) (_ *Theatre, _ *Player, send func(int)) {
	th := NewTheatre(t, old)
	th.Fill(2)
	to := th.Start(2, next)
	to.Questions.Relay = func(context.Context, *link.Request, *engine.MovedError) *link.Response { return &response }
	return th, to, func(int) { th.Must(http.MethodGet, CellName(0), "/notes", "") }
}

// The new release fails on an odd answer. The old one can excuse that only if its run gets that answer too, and does not ask again.
func TestEachRunOfARehearsalGetsTheSameAnswer(t *testing.T) {
	for oldFailsOn, wantFailure := range map[string]bool{"odd": false, "nothing": true} {
		t.Run(oldFailsOn, func(t *testing.T) {
			th, to, send := rehearseAsking(t, asking(oldFailsOn), asking("odd"), link.Response{Outcome: link.Answered, Status: http.StatusOK, Body: []byte("odd")})
			defer th.Traffic(1, send)()
			found := th.Await(control.RehearsalOrder{To: to.Identity, Requests: time.Hour}, func(r *control.Rehearsal) bool {
				return len(r.Failures) > 0 || TallyOf(r, "GET /notes").Excused > 0 && !wantFailure
			})
			if len(found.Failures) > 0 != wantFailure {
				t.Errorf("the rehearsal found %+v", found)
			}
		})
	}
}

func TestATrialWhoseQuestionIsAnsweredPasses(t *testing.T) {
	th, to, send := rehearseAsking(t, asking("odd"), asking("odd"), link.Response{})
	to.Questions.Relay = func(ctx context.Context, r *link.Request, _ *engine.MovedError) *link.Response {
		if response, err := th.Old.Questions.Receive(ctx, r); err == nil {
			return response
		}
		return &link.Response{Outcome: link.Refused, Reason: "cut off"}
	}
	defer th.Traffic(1, send)()
	found := th.Await(control.RehearsalOrder{To: to.Identity, Requests: time.Hour}, func(r *control.Rehearsal) bool {
		return len(r.Failures) > 0 || TallyOf(r, "GET /notes").Tried > 0
	})
	if len(found.Failures) > 0 || TallyOf(found, "GET /notes").Excused > 0 {
		t.Errorf("the rehearsal found %+v", found)
	}
}

func TestATrialWhoseQuestionHasNoAnswerIsVoid(t *testing.T) {
	th, to, send := rehearseAsking(t, asking("odd"), asking("odd"), link.Response{Outcome: link.Refused, Reason: "cut off"})
	if found := th.Sample(to, false, 5, send); len(found.Failures) > 0 || TallyOf(found, "GET /notes").Tried > 0 {
		t.Errorf("the rehearsal found %+v", found)
	}
}
