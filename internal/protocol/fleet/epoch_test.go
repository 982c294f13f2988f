package fleet

import (
	"encoding/json"
	"math"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestARecordOfAnyVersionTellsItsEpoch(t *testing.T) {
	own := string(testkit.Must(json.Marshal(Fleet{Progress: Progress{Epoch: 7}})))
	for version, stored := range map[string]string{
		"0.4.0": `{"progress": {"epoch": 7}}`,
		"0.5.0": `{"progress": {"epoch": 18446744073709551615, "leaderEpoch": 7}}`,
		"0.6.0": `{"progress": {"epoch": 18446744073709551615, "leaderEpoch": 18446744073709551615, "lastLeader": 7}}`,
		"this":  own,
	} {
		var f Fleet
		var last LastLeader
		for _, into := range []any{&f, &last} {
			if err := json.Unmarshal([]byte(stored), into); err != nil {
				t.Fatal(err)
			}
		}
		if f.Progress.Epoch != 7 || last.Epoch() != 7 || last.ShutsOutOlder() != (stored == own) {
			t.Errorf("a record of version %s has the epochs %d and %d, and shuts out older controllers: %v", version, f.Progress.Epoch, last.Epoch(), last.ShutsOutOlder())
		}
	}
}

// A controller that is deposed campaigns again, with the epoch after the one that it was shown.
func TestEarlierVersionsAreShownAnEpochThatHasNoNext(t *testing.T) {
	var seen struct {
		Progress struct{ Epoch, LeaderEpoch, LastLeader uint64 }
	}
	if err := json.Unmarshal(testkit.Must(json.Marshal(Fleet{Progress: Progress{Epoch: 7}})), &seen); err != nil {
		t.Fatal(err)
	}
	if seen.Progress.Epoch != math.MaxUint64 || seen.Progress.LeaderEpoch != math.MaxUint64 || seen.Progress.LastLeader != math.MaxUint64 {
		t.Errorf("they are shown %+v", seen.Progress)
	}
}
