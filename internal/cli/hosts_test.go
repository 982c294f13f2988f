package cli

import (
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestAHostIsNotCalledDrainedWhileItsNodeCannotBeKilled(t *testing.T) {
	h := fleet.HostStatus{Name: "h1", Reachable: true, Drained: true}
	if state, err := hostState(h), unkillable(h); state != "Drained" || err != nil {
		t.Errorf("an empty host is %s: %v", state, err)
	}
	h.Unkillable = []string{"notes-1"}
	if state, err := hostState(h), unkillable(h); state != "Draining" || err == nil || !strings.Contains(err.Error(), "notes-1") {
		t.Errorf("one with a stuck process is %s: %v", state, err)
	}
}
