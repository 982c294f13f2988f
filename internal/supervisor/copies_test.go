package supervisor

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

func TestEachWayOfErasingReachesTheWarmCopiesOfAnEarlierLife(t *testing.T) {
	for name, erase := range map[string]func(*testHost) error{
		"a purge": func(h *testHost) error {
			return host.ScrubLogs(t.Context(), client, h.addr, host.ScrubOrder{Order: h.order, FleetID: notesID, Cells: []string{"x"}})
		},
		"a return after a purge": func(h *testHost) error {
			return host.ScrubLogs(t.Context(), client, h.addr, host.ScrubOrder{Order: h.order, FleetID: notesID})
		},
		"a return after being forgotten": func(h *testHost) error { return h.running.ScrubAll(t.Context()) },
		"the fleet's deletion":           func(h *testHost) error { return h.Remove(t.Context(), host.NodeOrder{Order: h.order, Purge: notesID}) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, Config{})
			look := host.CopyOrder{Order: h.order, FleetID: notesID, Look: true}
			dir := testkit.Must(h.KeepCopies(t.Context(), look)).Dir
			file := filepath.Join(dir, lease.Pack{Range: keyspace.Root}.FileName())
			h.restart(func() {
				testkit.Must(0, os.MkdirAll(dir, 0o700))
				testkit.Must(0, os.WriteFile(file, []byte("private"), 0o600))
			})
			if found := testkit.Must(h.KeepCopies(t.Context(), look)).Ranges; len(found) != 1 || found[0].Bytes == 0 {
				t.Fatalf("the host has %+v", found)
			}
			look.LeaderEpoch--
			wantStatus(t, "a deposed leader's order", failure(h.KeepCopies(t.Context(), look)), http.StatusConflict)
			testkit.Must(0, erase(h))
			if _, err := os.Stat(file); err == nil {
				t.Error("the copy is still there")
			}
		})
	}
}
