package admin

import (
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func newComparingWorld(t *testing.T) *world {
	w := newWorld(t)
	w.edit(func() {
		w.embellish = func(s *fleet.Status) {
			f := w.fleets["notes"]
			s.Rollout, s.AwaitsAcceptance = f.Progress.Rollout, f.AwaitsAcceptance()
		}
	})
	return w
}

// differ deploys a release that waits for a difference on a route. Another has been accepted beforehand.
func (w *world) differ(route string) {
	w.deploy(fleet.Options{})
	c := fleet.Comparison{
		With: 1, Samples: 52, More: 2, Omitted: "n3 did not finish", Gaps: []compare.Gap{{Route: "POST /pay", Why: compare.NeedsNetwork}},
		Differences: []compare.Difference{
			{Route: "GET /old", Spot: compare.Spot{Path: "body.total", Kind: compare.Value}, Samples: 12, Compared: 12},
			{Route: route, Spot: compare.Spot{Path: "body.lines", Kind: compare.Type}, Old: "a list", New: "null", Samples: 3, Compared: 40},
		},
	}.Accepting(fleet.Routes{"GET /old"})
	w.progress("notes", func(p *fleet.Progress, newest int) {
		*p = p.After(newest, fleet.Differed{})
		p.Rollout = fleet.Rollout{Release: newest, Comparison: &c}
	})
}

func TestADifferenceIsReviewedAndAcceptedOnTheDashboard(t *testing.T) {
	w := newComparingWorld(t)
	w.differ("GET /<b>cart</b>")
	b := w.openDashboard()
	b.AwaitText("#differences b", "Release 2 differs from release 1")
	const rows = `[...document.querySelectorAll("#differences tr")].slice(1).map((row) => [...row.cells].map((cell) => cell.textContent).join("|")).join("\n")`
	if got, want := value[string](w, b, rows), "GET /<b>cart</b>|body.lines|type|a list|null|3 of 40|no\nGET /old|body.total|value|||12 of 12|yes"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	for _, text := range []string{"No cell moves", "2 more differences", "Not compared: POST /pay, since it needs the network.", "n3 did not finish"} {
		b.AwaitText("#differences", text)
	}
	b.Emulate(phone)
	b.Await("innerWidth === %d && document.documentElement.scrollWidth <= innerWidth", phone.Width)

	// A question about one release accepts nothing of the next.
	b.Click("#accept")
	b.AwaitText("#question", "release 2")
	w.differ("GET /next")
	b.AwaitText("#differences", "GET /next")
	for _, text := range []string{"GET /<b>cart</b>", "body: the answer's body", "type: it has another type", "2 more differences"} {
		b.AwaitText("#confirm #evidence", text)
	}
	w.lookAt(b, "accept")
	b.Click("#yes")
	b.AwaitText("#notice", "Could not accept the differences of release 2")
	if !w.fleet("notes").AwaitsAcceptance() {
		t.Fatal("release 3 was accepted unseen")
	}

	b.Click("#accept")
	b.Click("#yes")
	b.AwaitText("#notice", "Accepted the differences of release 3 of notes")
	b.Await(`document.getElementById("accept").hidden && !(%s).includes("|no")`, rows)
	if w.fleet("notes").AwaitsAcceptance() {
		t.Error("release 3 still waits")
	}
}

func TestAWaitEndsAtADifference(t *testing.T) {
	w := newComparingWorld(t)
	w.differ("GET /cart")
	_, err := w.client.Await(t.Context(), Receipt{Fleet: "notes", ID: w.fleet("notes").ID, Release: 2}, func(fleet.Status) {})
	if EndingOf(err) != EndingDiffers {
		t.Errorf("got %v", err)
	}
}

func TestTheDashboardExplainsAChangeOfRoutes(t *testing.T) {
	w := newComparingWorld(t)
	w.deploy(fleet.Options{})
	moved := compare.Difference{Route: "/rooms/{id}/*", Spot: compare.Spot{Path: "cell", Kind: compare.OtherCell}, Old: "room.{id}", New: "hall.{id}"}
	w.progress("notes", func(p *fleet.Progress, newest int) {
		*p = p.After(newest, fleet.Differed{})
		p.Rollout = fleet.Rollout{Release: newest, Comparison: &fleet.Comparison{With: 1, Differences: []compare.Difference{moved}, Unaccepted: 1}}
	})
	b := w.openDashboard()
	b.AwaitText("#differences", "other cell: the route's paths go to another cell")
	if text := value[string](w, b, `document.getElementById("differences").textContent`); strings.Contains(text, "deletion") || strings.Contains(text, "0 of 0") {
		t.Errorf("it says %q", text)
	}
}
