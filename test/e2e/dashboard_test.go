package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/testkit/browser"
)

var picture = flag.String("dashboard-picture", "", "a `file` for the picture that the docs show")

func TestABadReleaseIsUndoneFromTheDashboardWhileTheLeaderIsFrozen(t *testing.T) {
	c, load := loadedFleet(t)
	b := browser.Start(t)
	b.Emulate(browser.Screen{Width: 1400, Height: 1000})
	c.Apply("name: notes\nnodes: {min: 3, max: 3}\nrollout: {stages: [{percent: 50, watch: 5m, manual: true}]}\n")
	b.Open(strings.TrimSpace(c.Run("dashboard")))
	b.AwaitText("#title", "Every cell is on release 1")

	c.Run("deploy", fleet, testcluster.Program(t, "sluice.dev/sluice/examples/notes", "-X main.fault=errors"))
	b.AwaitText("#verdict p", "rehearsal failed")
	b.AwaitText("#rehearsal .alarm", "GET")
	b.AwaitText("#stops [aria-current]", "Rehearsal")
	if *picture != "" {
		c.Must(os.WriteFile(*picture, b.Screenshot(), 0o644))
	}

	first := b.Evaluate("location.host")
	defer testcluster.Pause(c.AwaitProcess(leader))()
	b.Await(`location.host !== %s && !document.querySelector(".stale")`, first)
	b.Click("#rollback")
	b.Click("#yes")
	b.AwaitText("#title", "Every cell is on release 3")
	b.AwaitText("#verdict", "Release 2 was judged bad")
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
}

// Under TLS, Pause is pressed as the leader freezes, and Promote while the store is away.
func TestOrdersFromTheDashboardOutlastTheLeaderAndTheStore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 3, Args: []string{"--tls"}})
	b := browser.Start(t)
	b.AcceptCertificates()
	c.ServeNotes(nodes)
	load := c.StartLoad(fleet, cells, traffic.Load{Rate: rate, Writes: 0.5, Keyed: 0.5, Seed: 1})
	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 0s, stages: [{percent: 20, manual: true}, {percent: 60, manual: true}]}")
	c.Run("deploy", fleet, testcluster.Notes(t, "v2"))
	b.Open(strings.TrimSpace(c.Run("dashboard")))
	b.AwaitText("#promote", "20%")

	first := b.Evaluate("location.host")
	thaw := testcluster.Pause(c.AwaitProcess(leader))
	b.Click("#pause")
	b.Await(`location.protocol === "https:" && location.host !== %s`, first)
	b.AwaitText("#notice", "Paused notes")
	thaw()
	b.Click("#resume")
	b.Click("#yes")
	b.AwaitText("#notice", "Resumed notes")
	b.AwaitText(".reason", "The stage at 20% waits")

	b.Click("#promote")
	b.Await(`document.getElementById("yes").ariaDisabled === "false"`)
	thaw = testcluster.Pause(c.AwaitProcess(role("store")))
	b.Click("#yes")
	b.AwaitText("#notice", "not known yet")
	time.Sleep(12 * time.Second) // The leader's lease and the page's first call both end.
	b.AwaitText("#notice", "not known yet")
	thaw()
	b.AwaitText("#notice", "Promoted release 2 of notes past 20%")
	b.AwaitText("#promote", "60%")

	events := c.Run("events", fleet)
	for _, order := range []string{"pause", "resume", "promote"} {
		if count := strings.Count(events, "(dashboard): rollout "+order); count != 1 {
			t.Errorf("%d events tell of the order to %s", count, order)
		}
	}
	b.Click("#promote")
	b.Click("#yes")
	b.AwaitText("#title", "Every cell is on release 2")
	load.Verify() // Requests may be refused while the store is away, but none is answered wrongly.
}

var screenshots = flag.String("screenshots", "", "a `folder` for pictures of the dashboard")

func photograph(c *testcluster.Cluster, b *browser.Tab, name string) {
	if *screenshots == "" {
		return
	}
	for _, screen := range []browser.Screen{{Width: 375, Height: 740, Phone: true}, {Width: 1280, Height: 1100}} {
		b.Emulate(screen)
		b.Await("innerWidth === %d", screen.Width)
		c.Must(os.WriteFile(filepath.Join(*screenshots, fmt.Sprintf("%s-%d.png", name, screen.Width)), b.Screenshot(), 0o644))
	}
}

func TestTheDashboardLeadsFromARollbackToItsRestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{})
	b := browser.Start(t)
	c.ServeNotes(2)
	c.Run("deploy", fleet, testcluster.Notes(t, "v2"), "--wait")
	for cell := range 3 {
		wantAnswer(t, c, post(fmt.Sprintf("/cell-%d/notes", cell), "under release 2", nil), http.StatusCreated, "")
	}
	b.Open(strings.TrimSpace(c.Run("dashboard")))
	b.Click("#rollback")
	b.AwaitText("#question", "back to release 1")
	photograph(c, b, "question")
	b.Click("#yes")
	b.AwaitText("#left-writes", "The writes of release 2 remain in 3 cells")
	photograph(c, b, "left-writes")

	var command string
	c.Must(json.Unmarshal(b.Evaluate(`document.querySelector("#left-writes code").innerText`), &command))
	c.Run(append(strings.Fields(command)[1:], "--yes", "--wait")...)
	b.AwaitText("#restore", "Restored cells to before release 2 · restore 1")
	b.AwaitText("#restore", "sluice fleet restore notes --undo 1")
	b.Await(`!document.getElementById("left-writes").innerText`)
	photograph(c, b, "restored")
	c.Run("fleet", "restore", fleet, "--undo", "1", "--yes", "--wait")
	b.AwaitText("#left-writes", "remain in 3 cells")
}

func TestTheDashboardOffersForceOnceARollbackHasFailedItsTrial(t *testing.T) {
	s := startShelf(t, "")
	b := browser.Start(t)
	s.deploy("drops", "--wait")
	b.Open(strings.TrimSpace(s.Run("dashboard")))
	b.Click("#rollback")
	b.AwaitText("#question", "lacks 1 migration")
	b.Click("#yes")
	b.AwaitText("#notice", "has no column named legacy")
	photograph(s.Cluster, b, "refused")
	if release := s.status().Release; release != 2 {
		t.Fatalf("the newest release is %d", release)
	}
	b.Click("#notice [data-force]")
	b.AwaitText("#question", "failed its trial")
	b.Click("#yes")
	b.AwaitText("#events", "(dashboard): rollback --force, which made release 3")
}
