package custody

import (
	"bytes"
	"debug/elf"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/frames"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
	_ "sluice.dev/sluice/sluicegcs"
)

func TestAMoveToAnotherCloudWaitsForProgramsThatCanReachIt(t *testing.T) {
	t.Parallel()
	to := place{Config: cluster.Config{Secret: "ours", Store: storetest.FakeGCS(t).Config}}
	notes := fleet.Fleet{ID: "1", Name: "notes", Releases: []fleet.Release{{Number: 1, Digest: "app"}}}
	from := placeOf(t, "ours", storetest.Start(t), "").inUse(t).put(t, fleet.Key("notes"), testkit.Must(record.Encode(1, notes)))
	moveWith := func(driver bucket.Service) error {
		var compressed bytes.Buffer
		executable := strings.NewReader(elf.ELFMAG + "sluice.dev/sluice/internal/base/bucket/" + string(driver) + ".open")
		testkit.Must(0, frames.Compress(&compressed, executable, executable.Size()))
		_, err := moveTo(t.Context(), from.put(t, cluster.ProgramKey("app"), compressed.Bytes()), to, t.Logf)
		return err
	}
	if err := moveWith(bucket.Azure); !errors.Is(err, ErrUnfit) || !strings.Contains(err.Error(), bucket.Google.Package()) {
		t.Errorf("with another cloud's driver, the move ends with %v", err)
	}
	if err := moveWith(bucket.Google); err != nil {
		t.Error(err)
	}
}

func TestTheProgramOfAHeldGroupMustReachTheNewStoreToo(t *testing.T) {
	notes := fleet.Fleet{Releases: []fleet.Release{{Number: 1, Digest: "gone"}, {Number: 2, Digest: "held"}, {Number: 3, Digest: "newest"}}}
	notes.Progress.Rollout, notes.Progress.Kept = fleet.Rollout{Release: 3, Ended: time.Unix(1, 0)}, []fleet.Kept{{Group: "acme", Release: 2}}
	notes.Progress.States = []fleet.State{{Release: 3, Standing: fleet.Settled}}
	if got := programsToRun(notes); !slices.Equal(got, []string{"held", "newest"}) {
		t.Errorf("the programs that are checked are %v", got)
	}
}
