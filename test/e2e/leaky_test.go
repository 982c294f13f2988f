package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	protocol "sluice.dev/sluice/internal/protocol/fleet"
)

func startLeaky(t *testing.T, limits string) *testcluster.Cluster {
	t.Parallel()
	program := testcluster.Program(t, "./test/e2e/testdata/leaky", "")
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	c.Apply(fmt.Sprintf("name: %s\nnodes: 1\nlimits: {%s}\nrollout: {watch: 0s}\n", fleet, limits))
	c.Run("deploy", fleet, program, "--wait")
	return c
}

func TestANodeThatHasNoFileToSpareIsReplaced(t *testing.T) {
	c := startLeaky(t, "")
	first := c.Do(post("/a/leak", "", nil))
	if first.Status != http.StatusOK {
		t.Fatalf("the leak got %+v", first)
	}
	testcluster.Await(c, func() ([]byte, error) { return c.Rig.Run(c.Context(), "logs", fleet) }, func(logs []byte) bool {
		return strings.Contains(string(logs), "no file descriptor to spare")
	})
	if next := c.Do(post("/a/grow", "", nil)); next.Status != http.StatusOK || next.Header.Get("Sluice-Node") == first.Header.Get("Sluice-Node") {
		t.Errorf("afterwards, a request got %+v", next)
	}
}

func TestAFleetThatRefusesWritesForItsQuotaIsDegraded(t *testing.T) {
	c := startLeaky(t, "storage: 4MiB")
	s := awaitStatus(c, func(s protocol.Status) bool {
		for i := range 5 {
			c.Do(post(fmt.Sprintf("/c%d/grow", i), "", nil))
		}
		return strings.Contains(fmt.Sprint(s.Problems), "recent requests were refused")
	})
	if s.Health != protocol.Degraded {
		t.Errorf("the fleet is %s: %q", s.Health, s.Problems)
	}
}
