package e2e

import (
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// Every pair of versions has attempts lost with a node.
func TestGatewaysAndNodesOfBothProtocolsRunNoWriteTwice(t *testing.T) {
	t.Parallel()
	released, ours := buildOfVersion(t, lastRelease), thisBuild(t)
	s := serveSite(t, released)
	s.restart(ours.sluice, slices.Concat(s.Of("store"), s.Of("supervisor"), s.controllers())...)
	upgraded := s.Of("gateway")[0]
	s.balancer.takeOut(upgraded)
	s.restart(ours.sluice, upgraded)
	s.balancer.putIn(upgraded)
	s.Rig.Sluice = ours.sluice

	s.Apply("name: notes\nnodes: 4\nrollout: {watch: 0s, stages: [{percent: 50, watch: 0s, manual: true}]}\n")
	s.Await(fleet, func(status rig.Status) bool { return status.Ready() && status.Nodes == 4 })
	s.Run("deploy", fleet, ours.notes)
	testcluster.Await(s.Cluster, func() (string, error) { return s.Run("status", fleet), nil }, func(status string) bool {
		return strings.Contains(status, "waits for an operator to promote")
	})
	for _, release := range []int{1, 2} {
		killNodeOf(s.Cluster, release)
		readAll(s.Context(), t, s.load)
		s.load.AwaitAnswers(rate)
	}
	s.Run("rollback", fleet, "--wait")
	s.wantVersion(released.name)
	s.wantNoFailure()
}
