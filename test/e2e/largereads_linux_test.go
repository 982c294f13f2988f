package e2e

import (
	"fmt"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// Only the first load runs without -large-mb.
func TestLargeReadsKeepToTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const limitMiB, readers = 512, 32
	loads := []struct {
		cells, bytes int
		path         string
	}{{readers, 20 << 20, "turn"}, {readers, 7 << 20, "turn"}, {1, 20 << 20, "snapshot"}, {1, 3 << 20, "snapshot"}}
	if *largeMB == 0 {
		loads = loads[:1]
	}
	for _, load := range loads {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			c := testcluster.Start(t, rig.Options{Hosts: 1})
			c.Apply(fmt.Sprintf("{name: %s, nodes: 1, limits: {memory: %dMiB, cores: 4}, rollout: {watch: 0s}}", fleet, limitMiB))
			c.Run("deploy", fleet, testcluster.Program(t, "./test/e2e/testdata/hoard", ""), "--wait")
			for i := range load.cells {
				awaitOK(c, post(fmt.Sprintf("/c%d/?%d", i, load.bytes), "", nil))
			}
			var all sync.WaitGroup
			for i := range readers {
				all.Go(func() {
					for range 3 {
						if got := len(awaitOK(c, get(fmt.Sprintf("/c%d/%s", i%load.cells, load.path)))); got != load.bytes {
							t.Errorf("read %d bytes", got)
						}
					}
				})
			}
			all.Wait()
			peak := peakMiB(c, c.AwaitProcess(func(p rig.Process) bool { return p.Role == "node" && p.Cells > 0 }))
			if t.Logf("the node has had %d MiB", peak); peak > limitMiB {
				t.Errorf("that is over its limit of %d", limitMiB)
			}
		})
	}
}
