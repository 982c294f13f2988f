package rolling

import (
	"testing"
	"time"
)

func TestWhichStepsMayRoll(t *testing.T) {
	for step, want := range map[Step]bool{
		{OfRollout: true}:                   true,
		{}:                                  false,
		{OfRollout: true, InCanary: true}:   false,
		{OfRollout: true, LeavesStop: true}: false,
	} {
		if step.Allowed() != want {
			t.Errorf("%+v: got %v", step, !want)
		}
	}
}

func TestWhichReportsAreEnough(t *testing.T) {
	for name, c := range map[string]struct {
		report Report
		nodes  int
		want   Flaw
	}{
		"at both limits":              {Report{Holds: true, Age: 250 * time.Millisecond, Moves: 9}, 180, None},
		"just too old":                {Report{Holds: true, Age: 250*time.Millisecond + 1}, 180, TooOld},
		"one move too many":           {Report{Holds: true, Moves: 10}, 199, TooManyMoves},
		"one move of 20 nodes":        {Report{Holds: true, Moves: 1}, 20, None},
		"one move of 19 nodes":        {Report{Holds: true, Moves: 1}, 19, TooManyMoves},
		"from before an exit":         {Report{Holds: true, BeforeExit: true}, 180, BeforeExit},
		"an old one of a spare":       {Report{Age: time.Second, Moves: 40}, 180, None},
		"a bad one of a spare":        {Report{Bad: true}, 180, Bad},
		"an emptied node's last word": {Report{BeforeOwnOrder: true}, 180, BeforeOwnOrder},
	} {
		if got := c.report.Flaw(c.nodes); got != c.want {
			t.Errorf("%s: got flaw %d, want %d", name, got, c.want)
		}
	}
}
