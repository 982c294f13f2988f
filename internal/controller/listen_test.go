package controller

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/restorer"
	"sluice.dev/sluice/internal/protocol/fleet"
)

type emptyFleet struct{ restorer.Fleet }

func (emptyFleet) Record() (fleet.Fleet, uint64) { return fleet.Fleet{}, 1 }

func TestNodesAreOrderedToKeepHistoryWhileARestoreMayRun(t *testing.T) {
	unread := restorer.New(t.Context(), restorer.Config{Fleet: emptyFleet{}})
	r := &runner{term: &term{config: Config{Calendar: clock.Local()}}, restorer: unread}
	r.decision.Head.History = new(time.Minute)
	if kept := *r.order(&observe.Node{}).History; kept < 24*time.Hour || *r.decision.Head.History != time.Minute {
		t.Errorf("nodes are to keep %v, and the fleet's own minute has become %v", kept, *r.decision.Head.History)
	}
}
