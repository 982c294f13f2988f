package observe

import (
	"testing"
	"time"
)

func TestChecksMustFailThreeTimesForAVerdict(t *testing.T) {
	// Each letter is a round, in which one of two URLs fails, is silent or passes.
	for rounds, want := range map[string]struct{ doubt, verdict bool }{
		"pppf": {doubt: true}, "fppp": {}, "ffpppff": {doubt: true}, "fppspp": {doubt: true}, "ssssss": {},
		"fff": {true, true}, "fpfppf": {true, true}, "fsfsf": {true, true},
	} {
		var o Fleet
		for _, round := range rounds {
			o.Now += time.Second
			o.Checking(2)
			o.Checked(o.Now, map[rune]string{'f': "503"}[round], map[rune]string{'s': "silent"}[round])
			o.Checked(o.Now, "", "")
		}
		if c := o.Checks; (c.Doubt != "") != want.doubt || (c.Failure != "") != want.verdict {
			t.Errorf("after %s: %+v", rounds, c)
		}
	}
}
