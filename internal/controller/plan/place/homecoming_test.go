package place

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/control"
)

func TestSilentHostsAreAwaitedOnlyIfAnotherHasComeBackWithoutItsNodes(t *testing.T) {
	const now = time.Hour
	for name, c := range map[string]struct {
		node    observe.Node
		awaited bool
	}{
		"its node has exited":                      {observe.Node{Exited: now}, true},
		"its replacement is older than its return": {observe.Node{For: "lost", Born: now - 2*time.Second, Report: &control.Report{Uptime: 2 * time.Second}}, true},
		"only the leader is new":                   {observe.Node{Born: now - time.Second, Report: &control.Report{Uptime: time.Minute}}, false},
	} {
		c.node.Host = "back"
		seen := &observe.Fleet{
			Moment: observe.Moment{Now: now}, Nodes: []*observe.Node{&c.node},
			Hosts: []observe.Host{{Name: "away", Silent: time.Second}, {Name: "back", Arrived: now - time.Second}},
		}
		if until := homecoming(diagnose.Of(seen, 0)); until > now != c.awaited {
			t.Errorf("if %s, the other host is awaited until %v", name, until)
		}
	}
}
