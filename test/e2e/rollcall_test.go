package e2e

import (
	"regexp"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// A rollout also ends if no roll call ever works, so only the leader's count shows that they do.
func TestNodesAnswerTheirHostsRollCall(t *testing.T) {
	c := testcluster.Start(t, rig.Options{Hosts: 2})
	c.ServeNotes(12)
	c.Run("deploy", fleet, testcluster.Notes(t, "v2"), "--wait")
	metrics := c.Run("cluster", "metrics", c.AwaitProcess(leader).Name)
	t.Log(regexp.MustCompile(`sluice_controller_roll_call_nodes_total\{.*`).FindAllString(metrics, -1))
	if !regexp.MustCompile(`sluice_controller_roll_call_nodes_total\{kind="present"\} [1-9]`).MatchString(metrics) {
		t.Error("no node was present at any roll call")
	}
}
