package fleet

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
)

type plainFleet Fleet

// storedFleet has the checks outside of the spec, unless all are plain URLs. A gateway or a supervisor of 0.5.0 could not otherwise read the record.
type storedFleet struct {
	*plainFleet
	Checks []Check `json:"checks,omitempty"`
}

// MarshalJSON writes a storedFleet.
func (f Fleet) MarshalJSON() ([]byte, error) {
	stored := storedFleet{plainFleet: (*plainFleet)(&f)}
	if slices.ContainsFunc(f.Spec.Rollout.Checks, func(c Check) bool { return c != Check{URL: c.URL} }) {
		stored.Checks, f.Spec.Rollout.Checks = f.Spec.Rollout.Checks, nil
	}
	return json.Marshal(stored)
}

// UnmarshalJSON converts the records of earlier versions. One of format 1 has no history, and up to version 0.3.0 none has Progress.States.
func (f *Fleet) UnmarshalJSON(data []byte) error {
	const unset = -1
	*f = Fleet{Spec: Spec{History: unset}}
	stored := storedFleet{plainFleet: (*plainFleet)(f)}
	err := json.Unmarshal(data, &stored)
	if stored.Checks != nil {
		f.Spec.Rollout.Checks = stored.Checks
	}
	// Up to 0.5.0 a record does not say who gave its pause, and to take that for a deployer could undo an admin's.
	if old := f.Progress; f.Paused && old.EpochOf4 != 0 && old.EpochOf5 != lastEpoch {
		f.PausedByAdmin = true
	}
	f.Progress.takeOldEpoch()
	if f.Spec.History == unset {
		if f.Spec.History = 0; f.Spec.Nodes != (Nodes{}) {
			f.Spec.History = defaultHistory
		}
	}
	if err != nil || f.Progress.States != nil {
		return err
	}
	var old oldRecord
	if err := json.Unmarshal(data, &old); err != nil {
		return err
	}
	f.Progress = old.convert(*f)
	return nil
}

// isAboutFormat reports whether a verdict of 0.4.0 or 0.5.0 says only that a program's format did not fit the fleet.
func isAboutFormat(verdict string) bool { return strings.HasPrefix(verdict, "format: ") }

// oldRecord has the fields in which version 0.3.0 kept the states of releases.
type oldRecord struct {
	Releases []struct{ Verdict string }
	Progress struct {
		Completed  []int
		Superseded map[int]int
		Rollout    oldVerdict
		// Probation was the trial of a program whose minute another release had cut short.
		Probation struct {
			oldVerdict
			Release, Against, Judged int
			Baseline                 *Baseline
		}
	}
}

// oldVerdict is on one release, and on those of its program since Blames.
type oldVerdict struct {
	Verdict string
	Blames  int
}

func (v oldVerdict) on(r Release, judged int, f Fleet) string {
	if last, _ := f.Release(judged); r.Digest == last.Digest && cmp.Or(v.Blames, judged) <= r.Number && r.Number <= judged {
		return v.Verdict
	}
	return ""
}

func (old oldRecord) convert(f Fleet) Progress {
	p, was, probation := f.Progress, old.Progress, old.Progress.Probation
	for i, r := range f.Releases {
		if slices.Contains(was.Completed, r.Number) {
			p = p.After(r.Number, Completed{})
		}
		if verdict := cmp.Or(old.Releases[i].Verdict, was.Rollout.on(r, p.Rollout.Release, f), probation.on(r, probation.Judged, f)); verdict != "" {
			p = p.After(r.Number, Judged{verdict})
		}
		if r.Number == p.Rollout.Release && r.Number < f.Newest().Number {
			p = p.After(r.Number, Replaced{p.Rollout.Passed})
		} else if r.Number < f.Newest().Number {
			p = p.After(r.Number, Replaced{was.Superseded[r.Number]})
		}
	}
	switch {
	case probation.Baseline != nil:
		p.Baseline = probation.Baseline
		p.Baseline.Release = probation.Against
	case p.Baseline != nil:
		p.Baseline.Release = p.CompletedBefore(p.Rollout.Release)
	default:
		return p.EndTrial()
	}
	for _, r := range f.Releases {
		if r.Number <= p.Baseline.Release {
			p = p.After(r.Number, Cleared{})
		}
	}
	return p
}
