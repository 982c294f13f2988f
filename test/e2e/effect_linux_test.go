package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	stored "sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/controller/chart"
	"sluice.dev/sluice/internal/protocol/cluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/browser"
)

// Release 2 has room for one socket, so Sluice refuses the others. No handler fails.
func TestTheDashboardShowsAReleasesRefusalsAfterItsLeaderHasDied(t *testing.T) {
	t.Parallel()
	const requests, refusals = 200, 20
	c := testcluster.Start(t, rig.Options{})
	b := browser.Start(t)
	visit := func() {
		for i := range requests {
			wantAnswer(t, c, get(fmt.Sprintf("/cell-%d/notes", i%10)), http.StatusOK, "")
		}
	}
	c.ServeNotes(1)
	b.Open(strings.TrimSpace(c.Run("dashboard")))
	visit()
	b.AwaitText("#traffic .legend", "release 1: 200 requests")
	c.Apply("name: notes\nrollout: {watch: 0s}\nlimits: {sockets: 1}")
	b.AwaitText("#title", "Every cell is on release 2")
	visit()
	var dials sync.WaitGroup
	for range 1 + refusals {
		dials.Go(func() {
			//nolint:bodyclose // The connection owns it.
			if conn, _, err := websocket.Dial(c.Context(), "ws://"+c.Rig.Gateway+"/cell-0/live", &websocket.DialOptions{Host: fleet + ".localhost"}); err == nil {
				t.Cleanup(func() { _ = conn.CloseNow() })
			}
		})
	}
	dials.Wait()
	b.AwaitText("#effect", "Release 2 is worse than release 1: failed, refused by Sluice")
	awaitSavedTraffic(c, requests, refusals)

	dead := c.AwaitProcess(leader)
	c.Must(rig.KillAndWipe(c.Context(), dead))
	c.AwaitProcess(func(p rig.Process) bool { return p.Leader && p.PID != dead.PID })
	b = b.NewTab() // It has seen nothing of the last leader.
	b.Open(strings.TrimSpace(c.Run("dashboard")))
	b.AwaitText("#effect", "Release 2 is worse than release 1: failed, refused by Sluice")
	b.AwaitText("#effect table", "(20)")
	b.AwaitText("#traffic .legend", "release 1: 200 requests")
	photograph(c, b, "effect")
}

// awaitSavedTraffic returns once the store has so many of release 2's.
func awaitSavedTraffic(c *testcluster.Cluster, requests, refusals uint64) {
	store := stored.Store{Bucket: testkit.Must(bucket.Open(clusterFileOf(c).Store)), Clock: clock.System()}
	key := cluster.DataPrefix(testkit.Must(record.ReadNewest(c.Context(), store, fleet)).Value.ID) + "traffic"
	testcluster.Await(c, func() (stored.Record[chart.Saved], error) { return stored.Read[chart.Saved](c.Context(), store, key) },
		func(found stored.Record[chart.Saved]) bool {
			total := found.Value.Totals[2]
			return total.Served.Of >= requests && total.Met.Refused == refusals
		})
}
