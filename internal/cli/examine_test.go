package cli

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestASharedNameNeedsItsRole(t *testing.T) {
	listed := []fleet.Process{{Role: "gateway", Name: "a", PID: 1}, {Role: "controller", Name: "a", PID: 2}, {Role: "store", Name: "b"}, {Role: "gateway", Name: "b", PID: 3}}
	for name, want := range map[string]int{"gateway/a": 1, "controller/a": 2, "b": 3, "a": 0, "store/b": 0, "c": 0} {
		if p, err := pickProcess(listed, name); (err != nil) != (want == 0) || err == nil && p.PID != want {
			t.Errorf("%s: got %+v, %v", name, p, err)
		}
	}
}
