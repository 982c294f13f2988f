package judge

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// A node of the old release has a cell that many others send mail to, some of which are on the new release.
func TestMailThatTheOldReleaseCannotReadCountsAgainstItsSender(t *testing.T) {
	for name, c := range map[string]struct {
		sentBy           int
		oldMail, newMail evidence.Ending
		want             string
	}{
		"only the new mail fails":         {newRelease, evidence.Success, evidence.Failure, "mail deliveries in cells that release 2 has yet to reach failed"},
		"all mail is read":                {newRelease, evidence.Success, evidence.Success, ""},
		"the recipient fails on any mail": {newRelease, evidence.Failure, evidence.Failure, ""},
		"another release has sent it":     {newRelease + 1, evidence.Success, evidence.Failure, ""},
	} {
		tally, trial := evidence.NewTally(), NewTrial(newRelease, oldRelease)
		for now, sender := slice, 0; now < 10*time.Second; now += slice {
			for range 5 {
				sender++
				tally.Add(&evidence.Call{Work: evidence.Mail, Cell: "hub", At: now, Ending: c.oldMail})
				tally.Add(&evidence.Call{Work: evidence.Mail, Cell: "hub", At: now, Ending: c.newMail, SentBy: c.sentBy, Sender: fmt.Sprint(sender % 40)})
			}
			trial.Add("old", oldRelease, &control.Report{Evidence: new(tally.Report(trial.Known("old"), nil))}, now, limits)
		}
		found := Case{Ready: true, Trial: trial}
		if verdict := Judge(found, limits).Verdict(); !strings.Contains(verdict, c.want) || c.want == "" && verdict != "" {
			t.Errorf("%s: the verdict is %q", name, verdict)
		}
		if unseen := found.Unseen(); len(unseen) > 1 {
			t.Errorf("%s: the new release is to run %+v", name, unseen)
		}
	}
}

func TestMailThatHasOnlyFailedIsADoubtUntilALetterIsRead(t *testing.T) {
	c, tallies := Case{Ready: true, Trial: NewTrial(newRelease, oldRelease)}, [...]*evidence.Tally{oldRelease: evidence.NewTally(), newRelease: evidence.NewTally()}
	var now time.Duration
	deliver := func(release int, ending evidence.Ending) {
		now += time.Second
		name := fmt.Sprint(release)
		tallies[release].Add(&evidence.Call{Work: evidence.Mail, Cell: fmt.Sprint(now), At: now, Ending: ending})
		c.Trial.Add(name, release, &control.Report{Evidence: new(tallies[release].Report(c.Trial.Known(name), nil))}, now, limits)
	}
	for range 20 {
		deliver(oldRelease, evidence.Success)
	}
	deliver(newRelease, evidence.Failure)
	if found := c.series(limits); found.Outcome != Doubtful {
		t.Errorf("its only letter failed, and the finding is %+v", found)
	}
	deliver(newRelease, evidence.Success)
	if found := c.series(limits); found.Outcome != Good {
		t.Errorf("a letter was read, and the finding is %+v", found)
	}
}
