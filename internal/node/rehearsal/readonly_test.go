package rehearsal_test

import (
	"net/http"
	"strings"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestARehearsalFindsAWriteInAReadOnlyRequest(t *testing.T) {
	old, next := Notebook(nil), Notebook(RouteTable{"GET /notes": AddNote})
	old.ReadOnly = func(r *http.Request) bool { return r.Method == http.MethodGet }
	next.ReadOnly = old.ReadOnly
	th := NewTheatre(t, old)
	th.Fill(1)
	found := th.Sample(th.Start(2, next), false, 5, func(int) { th.Must(http.MethodGet, CellName(0), "/notes", "") })
	if len(found.Failures) == 0 || !strings.Contains(found.Failures[0].String(), "App.ReadOnly") {
		t.Errorf("the rehearsal found %+v", found.Failures)
	}
}
