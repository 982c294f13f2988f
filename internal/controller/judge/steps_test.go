package judge

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// The old release's runs go well, and it reports no step. Another leader takes over halfway, and no longer hears from it.
func TestStepsAreComparedOnlyWithAReleaseThatCountsThem(t *testing.T) {
	const ok, failed = evidence.Success, evidence.Failure
	for name, c := range map[string]struct {
		oldProtocol int
		steps       []evidence.Ending
		run         evidence.Ending
		want        string
	}{
		"steps are retried after 0.6.0": {7, []evidence.Ending{failed, failed, ok}, ok, ""},
		"no step works after 0.6.0":     {7, []evidence.Ending{failed}, ok, "tasks in Step of order failed"},
		"runs fail after 0.6.0":         {7, []evidence.Ending{ok}, failed, "tasks in Run failed"},
		"failing steps are new":         {8, []evidence.Ending{failed, failed, ok}, ok, "tasks in Step of order failed"},
	} {
		before, after, trial := evidence.NewTally(), evidence.NewTally(), NewTrial(newRelease, oldRelease)
		const halfway = time.Minute
		for now, cell := slice, 0; now < 2*halfway; now += slice {
			for range 5 {
				cell++
				before.Add(&evidence.Call{Work: evidence.Tasks, Route: "Run", Cell: fmt.Sprint("old", cell), At: now})
				after.Add(&evidence.Call{Work: evidence.Tasks, Route: "Run", Cell: fmt.Sprint(cell), At: now, Ending: c.run})
				for _, ending := range c.steps {
					after.Add(&evidence.Call{Work: evidence.Tasks, Route: evidence.StepsOf("order"), Cell: fmt.Sprint(cell), At: now, Ending: ending})
				}
			}
			if now < halfway {
				trial.Add("old", oldRelease, &control.Report{Protocol: c.oldProtocol, Evidence: new(before.Report(trial.Known("old"), nil))}, now, limits)
			} else if now == halfway {
				saved := trial.Baseline()
				trial = NewTrial(newRelease, oldRelease)
				trial.Inherit(saved)
			}
			trial.Add("new", newRelease, &control.Report{Protocol: 8, Evidence: new(after.Report(trial.Known("new"), nil))}, now, limits)
			if now != halfway-slice && now != 2*halfway-slice {
				continue
			}
			if verdict := Judge(Case{Ready: true, Trial: trial}, limits).Verdict(); !strings.Contains(verdict, c.want) || c.want == "" && verdict != "" {
				t.Errorf("%s: after %v, the verdict is %q", name, now, verdict)
			}
		}
	}
}
