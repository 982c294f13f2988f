package rehearsal_test

import (
	"net/http"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestARequestThatTheNewReleaseDetachesIsNotTried(t *testing.T) {
	next := Notebook(RouteTable{"GET /notes": Answering(http.StatusNotFound)})
	next.Detached = func(r *http.Request) bool { return r.URL.Path == "/notes" }
	next.Serve = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a detached request was rehearsed") })
	th := NewTheatre(t, Notebook(nil))
	th.Fill(1)
	found := th.Sample(th.Start(2, next), false, 5, func(int) { th.Must(http.MethodGet, CellName(0), "/notes", "") })
	if len(found.Failures) > 0 || TallyOf(found, "GET /notes").Tried > 0 {
		t.Errorf("the rehearsal found %+v", found)
	}
}
