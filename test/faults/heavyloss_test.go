//go:build linux

package faults

import (
	"testing"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestAHostThatLosesManyPacketsEachWayIsEmptiedForThatAlone(t *testing.T) {
	needLoss(t)
	expectEmptied(t, fleet.SlowNetwork, func(m *testcluster.Machine) func() { return m.LosePacketsEachWay(25) }, nil)
}
