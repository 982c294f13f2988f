package fleet

import "testing"

func TestAVerdictFallsOnTheReleasesThatItsOwnRepeats(t *testing.T) {
	colour := func(value string) Config { return Config{Env: map[string]string{"COLOUR": value}} }
	for name, c := range map[string]struct {
		// third and fourth follow release 2, which brought the program with red. Release 3 has reached every cell.
		third, fourth Release
		want          int
	}{
		"another setting":             {Release{Config: colour("blue")}, Release{Config: colour("green")}, 4},
		"the same, deployed twice":    {Release{Config: colour("red")}, Release{Config: colour("red")}, 2},
		"a setting that was mended":   {Release{Config: colour("blue")}, Release{Config: colour("red")}, 4},
		"a bad setting that is unset": {Release{Config: colour("blue"), Verdict: "errors"}, Release{Config: colour("red")}, 2},
		"a rollback":                  {Release{Config: colour("blue")}, Release{Config: colour("red"), RollbackTo: 2}, 2},
	} {
		c.third.Number, c.third.Continues, c.fourth.Number, c.fourth.Continues = 3, 2, 4, 2
		f := Fleet{
			Releases: []Release{{Number: 1, Config: colour("red")}, {Number: 2, Config: colour("red")}, c.third, c.fourth},
			Progress: Progress{Completed: []int{1, 2, 3}},
		}
		if got := f.FirstAlike(4); got != c.want {
			t.Errorf("%s: it reaches back to release %d, want %d", name, got, c.want)
		}
	}
}

func TestOnlyANewProgramIsComparedWithTheReleaseBeforeOneThatLookedBad(t *testing.T) {
	for name, c := range map[string]struct {
		third            Release
		doubted, pardons int
		want             bool
	}{
		"a new program":            {Release{Digest: "c"}, 2, 0, true},
		"after one that did well":  {Release{Digest: "c"}, 0, 0, false},
		"one that has a pardon":    {Release{Digest: "c"}, 2, 1, false},
		"one that has served once": {Release{Digest: "a"}, 2, 0, false},
	} {
		c.third.Number = 3
		f := Fleet{Releases: []Release{{Number: 1, Digest: "a"}, {Number: 2, Digest: "b"}, c.third}}
		p := f.WithIncumbent(Progress{
			Completed: []int{1, 2, 3}, Rollout: Rollout{Release: 3, Pardons: c.pardons},
			Probation: &Probation{Digest: "b", Release: 2, Against: 1, Baseline: &Baseline{}, Doubted: c.doubted},
		})
		if p.Probation.Open() != c.want || len(p.Suspended) != 1 || p.Suspended[0].Digest != "b" {
			t.Errorf("%s: the probation is %+v, and %+v are suspended", name, p.Probation, p.Suspended)
		}
	}
}

func TestAPardonForAnHeirLeavesTheVerdictOnTheProgramBeforeIt(t *testing.T) {
	f := Fleet{Releases: []Release{{Number: 1, Digest: "a"}, {Number: 2, Digest: "b"}, {Number: 3, Digest: "c"}}}
	f.Progress = f.WithIncumbent(Progress{
		Completed: []int{1, 2, 3}, Rollout: Rollout{Release: 3, Verdict: "errors too"},
		Probation: &Probation{Digest: "b", Release: 2, Against: 1, Baseline: &Baseline{}, Doubted: 2, Verdict: "errors", Blames: 2, Judged: 2},
	})
	f, err := f.Resume(true)
	if second, third := f.Verdict(f.Releases[1]), f.Verdict(f.Releases[2]); err != nil || second != "errors" || third != "" || f.Probation().Open() {
		t.Errorf("got %v, the verdicts %q and %q, and the probation %+v", err, second, third, f.Probation())
	}
}
