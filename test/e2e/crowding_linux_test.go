package e2e

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// withAlbums returns a cluster whose nodes have one core each, and so many cells with a picture of 2.5 MB.
func withAlbums(t *testing.T, nodes, albums int) *testcluster.Cluster {
	program := album(t, "")
	c := testcluster.Start(t, rig.Options{Hosts: 2})
	c.Apply(fmt.Sprintf("name: %s\nnodes: %d\nlimits: {cores: 1}\nrollout: {watch: 0s, rehearse: 0s}\n", fleet, nodes))
	c.Run("deploy", fleet, program, "--wait")
	var uploaders sync.WaitGroup
	for first := range nodes {
		uploaders.Go(func() {
			for i := first; i < albums; i += nodes {
				awaitOK(c, post(fmt.Sprintf("/album-%d/pictures", i), noise(2.5e6), nil))
			}
		})
	}
	uploaders.Wait()
	return c
}

func wantNoneFailed(t *testing.T, c *testcluster.Cluster, traffic *counters) {
	t.Helper()
	failed := traffic.failed.Load()
	t.Logf("%d requests of tiny cells failed, and %d took over a second", failed, traffic.slow.Load())
	if failed > 0 {
		t.Errorf("none may fail:\n%s", c.Run("events", fleet))
	}
	traffic.verify(t, c)
}

// A cell's first request sets off its migration, which counts as part of that request. So when all come at once, the test
// does not pass yet: see journal/requests-first.md.
func TestABackfillOfManyCellsFailsNoRequestOfOthers(t *testing.T) {
	for name, gap := range map[string]time.Duration{"steadily": 20 * time.Millisecond, "at once": 0} {
		t.Run(name, func(t *testing.T) {
			backfills, albums := album(t, "yes"), *largeMB
			c := withAlbums(t, 4, albums)
			traffic := countAt(c, 400)
			defer traffic.stop()
			c.Run("deploy", fleet, backfills, "--wait")
			t.Logf("%d requests failed before the first album was read", traffic.failed.Load())
			var readers sync.WaitGroup
			for i := range albums {
				readers.Go(func() {
					if edits := awaitOK(c, get(fmt.Sprintf("/album-%d/edits", i))); edits != "1" {
						t.Errorf("album %d has had %s edits", i, edits)
					}
				})
				time.Sleep(gap)
			}
			readers.Wait()
			wantNoneFailed(t, c, traffic)
		})
	}
}

func TestRestoringABackupIntoANodeOfOneCoreFailsNoRequestOfOthers(t *testing.T) {
	albums, dir := *largeMB/2, t.TempDir()
	withAlbums(t, 4, albums).Run("backup", "create", fleet, dir)
	c := withAlbums(t, 1, 0)
	traffic := countAt(c, 200)
	defer traffic.stop()
	c.Run("backup", "restore", fleet, dir, "--replace")
	wantNoneFailed(t, c, traffic)
	for i := range albums {
		if picture := awaitOK(c, get(fmt.Sprintf("/album-%d/pictures/1", i))); len(picture) != 2.5e6 {
			t.Errorf("album %d has a picture of %d bytes", i, len(picture))
		}
	}
}
