package outflow_test

import (
	"net/http"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestAMovedCellsWaitingEntriesStayForItsOldFeed(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		east, west := MoveEnd{World: r.World, Name: "east", Cell: "a"}, MoveEnd{World: r.Elsewhere(), Name: "west", Cell: "a"}
		r.answer(http.StatusServiceUnavailable, "")
		r.run("a", "emit waiting")
		Check(east.MoveTo(west).Run(t.Context()))
		r.answer(0, "")
		r.expect(5*time.Minute, "a", "A1:waiting B1:delete")
		r.PurgeRound()
		time.Sleep(Forgotten)
		r.Expect(r.Request("a", "/"), "410")
		Check(west.MoveTo(east).Run(t.Context()))
		r.run("a", "emit back")
		r.expect(time.Minute, "a", "A1:waiting B1:delete C1:import C2:back")
	})
}
