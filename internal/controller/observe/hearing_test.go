package observe

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestANewLeaderJudgesForWhatIsLeftOfTheMinute(t *testing.T) {
	for name, c := range map[string]struct {
		saved fleet.Hearing
		left  time.Duration
	}{
		"nothing was saved":      {fleet.Hearing{}, timing.Aftercare},
		"a third was judged":     {fleet.Hearing{Release: 2, Against: 1, Judged: 20 * time.Second}, 40 * time.Second},
		"nearly all was judged":  {fleet.Hearing{Release: 2, Against: 1, Judged: 59 * time.Second}, timing.OwnLook},
		"it was another hearing": {fleet.Hearing{Release: 2, Against: 1, Pardons: 1, Judged: 20 * time.Second}, timing.Aftercare},
	} {
		o := newFleet()
		o.Wall = time.Unix(1e9, 0)
		f := o.Record
		f.Progress = fleet.Progress{
			States:   []fleet.State{{Release: 1, Standing: fleet.Settled}, {Release: 2, Standing: fleet.OnTrial}},
			Rollout:  fleet.Rollout{Release: 2, Ended: o.Wall.Add(-time.Hour)},
			Baseline: &fleet.Baseline{Release: 1}, Hearings: []fleet.Hearing{c.saved},
		}
		o.Recorded(f)
		if o.Survey(nil, true); o.JudgedUntil().Sub(o.Wall) != c.left {
			t.Errorf("%s: %s is left, want %s", name, o.JudgedUntil().Sub(o.Wall), c.left)
		}
	}
}
