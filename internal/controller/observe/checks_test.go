package observe

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/monitor"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestChecksMustFailThreeTimesForAVerdict(t *testing.T) {
	// Each letter is a round, in which one of two URLs fails, is silent or passes.
	outcomes := map[rune]monitor.Outcome{'f': monitor.Failed, 's': monitor.Unknown, 'p': monitor.Passed}
	for rounds, want := range map[string]struct{ doubt, verdict bool }{
		"pppf": {doubt: true}, "fppp": {}, "ffpppff": {doubt: true}, "fppspp": {doubt: true}, "ssssss": {},
		"fff": {true, true}, "fpfppf": {true, true}, "fsfsf": {true, true}, "fffppp": {true, true},
	} {
		o, sound, fickle := Fleet{Checks: Checks{}}, fleet.Check{URL: "http://a"}, fleet.Check{URL: "http://b"}
		o.Record.Spec.Rollout.Checks = []fleet.Check{sound, fickle}
		for _, round := range rounds {
			o.Now += time.Second
			o.Checking(fickle)(monitor.Answer{Outcome: outcomes[round], Text: "503"})
			o.Checking(sound)(monitor.Answer{Outcome: monitor.Passed})
		}
		if c := o.Check(fickle); (c.Doubt.Failed > 0) != want.doubt || (o.FailedCheck() != "") != want.verdict {
			t.Errorf("after %s: %+v", rounds, c)
		}
	}
}

func TestAnAnswerAboutAnEarlierTrialCountsForNothing(t *testing.T) {
	o, check := Fleet{Checks: Checks{}}, fleet.Check{URL: "http://a", Failures: 1}
	o.Record.Spec.Rollout.Checks = []fleet.Check{check}
	answered := o.Checking(check)
	o.Checks = Checks{}
	if answered(monitor.Answer{Outcome: monitor.Failed, Text: "503"}); o.FailedCheck() != "" {
		t.Error("it is a verdict")
	}
}
