package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// The app does nothing wrong under either limit. Sluice itself refuses the writes.
func TestALimitThatIsTooSmallIsStoppedAtTheCanary(t *testing.T) {
	t.Parallel()
	storage, body := lowering{"storage: 64KiB", "the storage quota is used up"}, lowering{"body: 4KiB", "over the fleet's limit of 4096 bytes"}
	t.Run("body", func(t *testing.T) { lowerLimits(t, false, body) })
	// The second canary has the cells that the first one refused.
	t.Run("storage and then body", func(t *testing.T) { lowerLimits(t, false, storage, body) })
	t.Run("with no call in between", func(t *testing.T) { lowerLimits(t, true, storage, body) })
}

// lowering is a limit of a fleet file, and what the verdict on it must quote.
type lowering struct{ limit, cause string }

// lowerLimits releases each limit in turn in one fleet, and rolls it back. If quietBetween is set, no client writes from a verdict until the next canary.
func lowerLimits(t *testing.T, quietBetween bool, lowerings ...lowering) {
	t.Parallel()
	const file = "name: notes\nnodes: 2\nrollout: {watch: 10m, canary: 20%, rehearse: 0s}\n"
	c := testcluster.Start(t, rig.Options{})
	c.Apply(file)
	c.Run("deploy", fleet, testcluster.Notes(t, "v1"), "--wait")

	var clients sync.WaitGroup
	var over, quiet atomic.Bool
	var written atomic.Int64
	defer clients.Wait()
	defer over.Store(true)
	note := strings.Repeat("x", 8<<10)
	for range 4 {
		clients.Go(func() {
			for ; !over.Load(); time.Sleep(20 * time.Millisecond) {
				if !quiet.Load() {
					c.Do(post(fmt.Sprint("/user-", written.Add(1)%100, "/notes"), note, http.Header{}))
				}
			}
		})
	}
	status := func() (record.Status, error) { return rig.JSON[record.Status](c.Context(), c.Rig.CLI, "status", fleet) }
	for _, l := range lowerings {
		before := written.Load() // Every cell is written to under the sound release.
		testcluster.Await(c, func() (int64, error) { return written.Load(), nil }, func(n int64) bool { return n > before+300 || quiet.Load() })
		c.Apply(file + "limits: {" + l.limit + "}")
		testcluster.Await(c, status, func(s record.Status) bool { return s.Moved > 0 && !s.Done })
		quiet.Store(false)
		judged := testcluster.Await(c, status, hasVerdict)
		quiet.Store(quietBetween)
		if !strings.HasPrefix(judged.Verdict, "refusals: ") || !strings.Contains(judged.Verdict, l.cause) || judged.Moved > 0.2 {
			t.Errorf("with %s, %.0f%% of the cells have moved, and the verdict is %q", l.limit, 100*judged.Moved, judged.Verdict)
		}
		c.Run("rollback", fleet, "--wait")
		if s := testkit.Must(status()); s.Verdict != "" {
			t.Errorf("the rollback from %s is judged bad: %s", l.limit, s.Verdict)
		}
	}
}

// The release keeps the quota, and users fill it while the release is on trial. Going back would cure nothing.
func TestUsersWhoFillAnUnchangedQuotaStopNoRelease(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{})
	c.Apply("name: notes\nnodes: 1\nlimits: {storage: 4MiB}\nrollout: {watch: 1s, rehearse: 0s, thresholds: {minRequests: 1, latencySlack: 1m}}\n")
	c.Run("deploy", fleet, testcluster.Notes(t, "v1"), "--wait")
	write := func(cell int, note string) int {
		return c.Do(post(fmt.Sprint("/user-", cell%20, "/notes"), note, http.Header{})).Status
	}
	for i := range 100 {
		write(i, "small")
	}
	c.Run("env", "set", fleet, "MODE=second", "--wait")
	// Each round of refusals lasts at least a quarter of a second. A fault needs 10 s for a verdict once the old release has gone.
	for round, refused := 0, 0; refused < 80; round++ {
		var status int
		for i := range 20 {
			status = write(i, strings.Repeat("x", 64<<10))
		}
		if status == http.StatusServiceUnavailable {
			refused++
			time.Sleep(250 * time.Millisecond)
		} else if round > 200 {
			t.Fatalf("the quota does not fill: a write got %d", status)
		}
	}
	if s := testkit.Must(rig.JSON[record.Status](c.Context(), c.Rig.CLI, "status", fleet)); s.Verdict != "" {
		t.Errorf("the verdict is %q", s.Verdict)
	}
}
