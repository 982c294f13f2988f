package history

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/lease"
)

func TestReachFollowsWhatIsDeletedAndNotOnlyWhatHasExpired(t *testing.T) {
	for name, c := range map[string]struct {
		keep       time.Duration
		lost, want int64
	}{
		"expired, and still stored": {keep: 10 * time.Second, lost: 500, want: 480},
		"deleted for lack of room":  {keep: 900 * time.Second, lost: 500, want: 80},
		"none is kept":              {lost: 990, want: 970},
	} {
		r := Retention{Now: time.Unix(1000, 0), Keep: c.keep, Lag: 10 * time.Second}
		if got := r.Reach(lease.History{Lost: cellops.Stamp{At: c.lost}}); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
