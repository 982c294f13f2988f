package outflow_test

import (
	"net/http"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/testkit/markers"
)

func TestAMovedCellsWaitingEntriesStayForItsOldFeed(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		east, west := MoveEnd{World: r.World, Name: "east", Cell: "a"}, MoveEnd{World: r.Elsewhere(), Name: "west", Cell: "a"}
		r.answer(http.StatusServiceUnavailable, "")
		secret := markers.New()
		r.run("a", "emit waiting:"+markers.Row(secret))
		Check(east.MoveTo(west).Run(t.Context()))
		time.Sleep(time.Second)
		r.PurgeRound()
		r.answer(0, "")
		r.expect(5*time.Minute, "a", "A1:waiting: B1:delete C1:delete")
		r.PurgeRound()
		r.ExpectGone(secret)
		time.Sleep(Forgotten)
		r.Expect(r.Request("a", "/"), "410")
		Check(west.MoveTo(east).Run(t.Context()))
		r.run("a", "emit back")
		r.expect(time.Minute, "a", "A1:waiting: B1:delete C1:delete D1:import D2:back")
	})
}

func TestAfterAnAcceptedLossACellsNextEntryBeginsAnEpochWithAGap(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.run("a", "emit before")
		time.Sleep(time.Second)
		Must(r.Report(t.Context(), control.ReportOrder{Order: control.Order{Target: r.Kernel.Name}, FeedURL: new("http://localhost/feed"), LeastEpoch: time.Now().UnixMilli()}))
		r.run("a", "emit after", "emit later")
		r.run("new", "emit first")
		r.expect(time.Minute, "a", "A1:before B1:gap B2:after B3:later")
		r.expect(0, "new", "A1:first")
	})
}
