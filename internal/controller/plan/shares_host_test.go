package plan

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestTheNodesOfOneHostShareItsBudgetUnderTheStores(t *testing.T) {
	for _, c := range []struct {
		ofStore  fleet.Bytes
		together bool
		want     int64
	}{{100e6, true, 50e6}, {10e9, false, 1e9}, {10e9, true, 500e6}, {0, true, 500e6}} {
		s := rolling()
		s.Record.Spec.Rollout.BytesPerSecond = c.ofStore
		s.node("a2").Report.Storage.Restoring, s.node("a3").Report.Storage.Restoring = 1, 1
		if c.together {
			s.node("a3").Host = s.node("a2").Host
		}
		if head := s.plan().Head; head.BytesPerSecond != c.want || head.PeerFactor != 1 {
			t.Errorf("%+v: each node gets %d bytes a second, and %d times that from a peer", c, head.BytesPerSecond, head.PeerFactor)
		}
	}
}
