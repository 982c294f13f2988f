package admin

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/chart"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/browser"
)

// lookAt checks that the page fits and can be read on a desktop and on a phone.
func (w *world) lookAt(b *browser.Tab, name string) {
	for kind, screen := range map[string]browser.Screen{"desktop": {Width: 1400, Height: 1500}, "phone": {Width: 375, Height: 1900, Phone: true, Dark: true}} {
		b.Emulate(screen)
		b.Await(`!document.getElementById("injected") && innerWidth === %d && document.documentElement.scrollWidth <= innerWidth`, screen.Width)
		b.Await("%s >= 4.5", leastContrast)
		if *screenshots != "" {
			w.must(os.WriteFile(filepath.Join(*screenshots, name+"-"+kind+".png"), b.Screenshot(), 0o644))
		}
	}
}

func TestTheDashboardSaysWhetherADeployMadeThingsWorse(t *testing.T) {
	const ms = time.Millisecond
	w, now := newWorld(t), time.Now().Unix()
	from := fleet.Provenance{Commit: "0123456789abcdef0123", Link: "https://example.test/pull/7"}
	testkit.Must(Deploy.Call(t.Context(), w.client, NewChange("notes", Program{Digest: w.program, Provenance: from})))
	total := func(release int, f chart.Figures) chart.Total {
		return chart.Total{Release: release, From: now - 600, Until: now, Figures: f, Waits: f.Requests, P90: 2 * f.P50}
	}
	b := w.openDashboard()
	for _, c := range []struct {
		next chart.Figures
		want string
	}{
		{chart.Figures{}, "Release 2 has had no requests."},
		{chart.Figures{Requests: 20, Errors: 1, P50: 90 * ms, P99: 90 * ms}, "too few requests to compare release 2 with release 1"},
		{chart.Figures{Requests: 2000, Errors: 1, P50: 11 * ms, P99: 40 * ms}, "Release 2 shows no sign of being worse than release 1."},
		{chart.Figures{Requests: 2000, P50: 15 * ms, P99: 40 * ms}, "Release 2 is worse than release 1: wait at p50, wait at p90."},
		{chart.Figures{Requests: 2000, Errors: 100, Refused: 100, P50: 10 * ms, P99: 60 * ms}, "worse than release 1: failed, refused by Sluice, wait at p99."},
	} {
		w.edit(func() {
			w.traffic.Releases = []chart.Total{total(1, chart.Figures{Requests: 90_000, Errors: 9, P50: 10 * ms, P99: 40 * ms}), total(2, c.next)}
		})
		b.AwaitText("#effect", c.want)
	}
	b.AwaitText("#effect table", "+50%, worse")
	b.AwaitText("#releases", "10 / 40 ms") // Release 1 has no node left.
	b.AwaitText("#releases", "5%")
	b.Await(`document.querySelector("#releases a").href === %q && document.querySelector("#effect a").innerText === "0123456789ab"`, from.Link)
	w.lookAt(b, "effect")
}

func TestTheDashboardShowsWhatATeamHasArranged(t *testing.T) {
	w := newWorld(t)
	w.deploy(fleet.Options{})
	w.complete("notes")
	w.edit(func() {
		w.embellish = func(s *fleet.Status) {
			s.AwaitsPromotion, s.Seen.Group = true, "staff"
			s.Groups = []fleet.GroupStatus{
				{Name: "staff", Cells: 2, Releases: []int{2}, Staged: true},
				{Name: "bank", Cells: 1, Followers: 1, Releases: []int{1}, Hold: &fleet.Hold{Until: time.Now(), By: "bob"}, Misses: []string{"the program"}},
			}
			s.Queued = &fleet.QueueStatus{Cause: troubledCell, By: "eve", Since: time.Now(), Provenance: fleet.Provenance{Commit: "9f2c1e7"}, Reason: "the fleet is frozen"}
			s.Freeze = &fleet.Freeze{Reason: troubledCell, By: "ada"}
			s.Checks = []fleet.CheckStatus{
				{Name: "errors", State: fleet.CheckFailing, Detail: "errors is 0.4, above its max of 0.1", Failed: 1, Failures: 3},
				{Name: troubledCell, State: fleet.CheckUnknown, Detail: troubledCell + " has no data", Failures: 3},
			}
		}
	})
	b := w.openDashboard()
	b.AwaitText("#freeze", "Releases are frozen by ada, until an admin lifts that")
	b.AwaitText("#freeze", troubledCell)
	b.AwaitText("#checks", "It is 0.4, above its max of 0.1")
	b.AwaitText("#checks", "It has no data")
	b.AwaitText("#queue", "A deploy is queued by eve")
	b.AwaitText("#queue", "9f2c1e7")
	b.AwaitText("#queue", "It waits because the fleet is frozen.")
	b.AwaitText("#groups", "2 cells · on release 2 · goes first")
	b.AwaitText("#groups", "Held by bob until")
	b.AwaitText("#groups", "It misses the program")
	b.AwaitText("#title", "Every cell is on release 2, except those of bank.")
	b.AwaitText("#promote", "Promote past the group staff")
	w.lookAt(b, "team")
}
