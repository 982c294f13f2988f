package role

import (
	"errors"
	"io/fs"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/supervisor/collect"
	"sluice.dev/sluice/internal/testkit"
)

func TestADryRunsLogIsForwardedOnlyWithItsSecretsMasked(t *testing.T) {
	p := &process{cluster: cluster.Config{Secret: "a secret"}, store: record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}}
	testkit.Must(record.Swap(t.Context(), p.store, fleet.Key("notes"), record.Record[fleet.Fleet]{}, fleet.Fleet{ID: "id", Name: "notes"}))
	started := collect.Node{Fleet: "notes", FleetID: "id", Release: -1, Secrets: []string{"hunter22"}}
	if got := testkit.Must(p.maskOf(t.Context(), started)).Replace("the key hunter22"); got != "the key [secret]" {
		t.Errorf("got %q", got)
	}
	if _, err := p.maskOf(t.Context(), collect.Node{Fleet: "notes", FleetID: "id", Release: -1, Adopted: true}); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("after a restart of the supervisor: %v", err)
	}
}
