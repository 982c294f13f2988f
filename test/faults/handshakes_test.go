//go:build linux

package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/testkit"
)

// It has a network of its own, and is not parallel, so every caller of a port is of this cluster.
func TestNoHandshakeFailsInTheRolloutsOfASoundCluster(t *testing.T) {
	if testcluster.NotIsolated != nil {
		t.Skipf("other clusters may call this one's ports: %v", testcluster.NotIsolated)
	}
	const rate = 100
	c := testcluster.Start(t, rig.Options{Args: []string{"--tls"}})
	c.Apply("name: notes\nnodes: {min: 4, max: 4}\nrollout: {watch: 0s, compare: report}\n")
	c.Run("deploy", notes, testcluster.Notes(t, "v1"), "--wait")
	load := c.StartLoad(notes, 40, traffic.Load{Rate: rate, Writes: 0.5, Seed: 1})
	for round := range 3 {
		load.AwaitAnswers(rate / 2)
		c.Run("env", "set", notes, fmt.Sprint("ROUND=", round), "--wait")
	}
	load.Stop()

	files := append(testkit.Must(filepath.Glob(c.Rig.Dir+"/logs/*.log")), testkit.Must(filepath.Glob(c.Rig.Dir+"/host-*/nodes/*/output.log"))...)
	if len(files) < 16 {
		t.Fatalf("only these logs were found: %v", files)
	}
	for _, file := range files {
		for line := range strings.Lines(string(testkit.Must(os.ReadFile(file)))) {
			if strings.Contains(line, "TLS handshake error") {
				t.Errorf("%s has: %s", file, line)
			}
		}
	}
}
