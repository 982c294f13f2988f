package rehearsal_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/hostcpu"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/launch"
)

func TestReadsFromBeforeTheOrderAreRehearsedUnlessTheirCellIsPurged(t *testing.T) {
	t.Run("with its image", func(t *testing.T) { rehearsePast(t, "text") })
	t.Run("too large for that", func(t *testing.T) { rehearsePast(t, strings.Repeat("text", 1<<18)) })
}

func rehearsePast(t *testing.T, note string) {
	th := NewTheatre(t, Notebook(RouteTable{"GET /rare": ListNotes, "GET /secret": ListNotes}), func(l *launch.Limits) { l.SampleBytes = 8 << 20 })
	th.Old.Rehearsal.SetHostLoad(func() hostcpu.Load { return hostcpu.Idle })
	failing := func(w http.ResponseWriter, r *http.Request) {
		var notes int
		if Check(From(r.Context()).Tx.QueryRow(`SELECT count(*) FROM notes`).Scan(&notes)); notes > 0 {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}
	to := th.Start(2, Notebook(RouteTable{"GET /rare": failing, "GET /secret": failing}))
	for _, read := range [][2]string{{"ada", "/rare"}, {"bob", "/secret"}} {
		cell, path := read[0], read[1]
		th.Must("POST", cell, "/notes", note)
		th.Must("GET", cell, path, "")
		th.Old.Rehearsal.StretchPast()
	}
	th.Old.Rehearsal.Forget(func(cell string) bool { return cell == "bob" })
	order := control.RehearsalOrder{To: to.Identity, Requests: time.Second, Past: 750 * time.Millisecond}
	found := th.Await(order, func(r *control.Rehearsal) bool { return !r.Sampling })
	WantFailures(t, found, `error GET /rare in cell "ada": it answers 500 Internal Server Error`)
	if len(found.Routes) != 1 {
		t.Errorf("these were tried: %v", found.Routes)
	}
}
