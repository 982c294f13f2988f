package clock

import (
	"testing"
	"time"
)

func TestJumpsCountTowardsNoLifetime(t *testing.T) {
	jumps := &Jumps{[][2]int64{{100, 1000}, {1010, 2000}}}
	for name, c := range map[string]struct{ start, lasts, end int64 }{
		"before them":  {10, 50, 60},
		"across one":   {90, 15, 1005},
		"across both":  {90, 50, 2030},
		"between them": {1002, 5, 1007},
		"after them":   {2001, 50, 2051},
		"none, in one": {500, 0, 500},
	} {
		lasts := time.Duration(c.lasts) * time.Second
		end, start := jumps.After(time.Unix(c.start, 0), lasts), jumps.Before(time.Unix(c.end, 0), lasts)
		if start.Unix() != c.start || end.Unix() != c.end {
			t.Errorf("%s: it lasts from %d to %d", name, start.Unix(), end.Unix())
		}
	}
}

func TestANodeKeepsItsJumpsAfterTheLeadersClockIsReset(t *testing.T) {
	node, now := Local(), time.Now().Round(0)
	node.Follow(Reading{At: now.Add(day), Jumps: jump(now, now.Add(day))})
	node.Follow(Reading{At: now})
	if horizon := node.Present().Ago(time.Hour); horizon.After(now) {
		t.Errorf("at %v, all before %v counts as an hour old", now, horizon)
	}
}

func TestOnlyTheLatestJumpsAreKept(t *testing.T) {
	var all, last *Jumps
	for i := range 2 * mostJumps {
		last = jump(noon.AddDate(0, 0, i), noon.AddDate(0, 0, i).Add(time.Hour))
		all = all.with(last).with(all)
	}
	if len(all.Seconds) != mostJumps || all.Seconds[mostJumps-1] != last.Seconds[0] {
		t.Errorf("they are %v", all)
	}
}
