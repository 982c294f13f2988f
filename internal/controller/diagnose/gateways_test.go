package diagnose

import (
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
)

func TestGatewaysThatMayBeFailingAreNamed(t *testing.T) {
	d := &Fleet{Fleet: &observe.Fleet{}, Holders: Nodes{{}}}
	d.Now = time.Hour
	long := d.Now - timing.GatewayMissing
	d.Gateways = observe.Gateways{
		Missing: map[string]time.Duration{"silent": long, "restarting": d.Now - time.Second, "cut": long}, CutOff: []string{"cut"},
		Overloaded: map[string]string{"busy": "answers take up to 204ms"},
	}
	notes := d.otherSlowness()
	if len(notes) != 2 || !strings.HasPrefix(notes[0], "gateway busy is slow") || !strings.HasPrefix(notes[1], "gateway silent is not heard from") {
		t.Errorf("the notes are %q", notes)
	}
}
