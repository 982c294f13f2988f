package courier_test

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/testkit"
)

func TestAnHeirIsDialledBeforeItHasCellsUnlessAPreviewNamesIt(t *testing.T) {
	w := newWorld(t)
	heirs := map[string]*couriertest.Node{}
	for _, fleet := range []string{"draft.notes", "notes"} {
		w.AddFleet(fleet)
		heirs[fleet] = w.Node(fleet, "heir", couriertest.Says("heir"))
	}
	w.Lead()
	w.follow()
	for _, fleet := range []string{"draft.notes", "notes"} {
		giver := w.Node(fleet, "giver", couriertest.Says("giver"))
		w.Publisher.SetRoutes(fleet, couriertest.Route(1, giver))
		before := w.post(fleet, "cell", "")
		giver.Server.Announce(heirs[fleet].Addr)
		if after := w.post(fleet, "cell", ""); string(before.Body) != "giver" || string(after.Body) != "giver" || giver.Used() != 1 {
			t.Errorf("%s answered %+v and then %+v, on %d connections", fleet, before, after, giver.Used())
		}
	}
	testkit.Eventually(t, "the heir is dialled", func() bool { return heirs["notes"].Used() == 1 })
	w.Publisher.SetRoutes("notes", couriertest.Route(2, heirs["notes"]))
	testkit.Eventually(t, "the heir answers", func() bool { return string(w.post("notes", "cell", "").Body) == "heir" })
	if own, named := heirs["notes"].Used(), heirs["draft.notes"].Accepted(); own != 1 || named != 0 {
		t.Errorf("the heir took %d connections, and the address that the preview named %d", own, named)
	}
}
