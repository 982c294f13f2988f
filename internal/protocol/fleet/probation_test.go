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
