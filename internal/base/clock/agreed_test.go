package clock

import (
	"testing"
	"time"
)

func TestTwoClocksSetTheClustersOnlyIfTheyAgree(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		recorded    dial
		store, wall time.Duration
		want        time.Time
	}{
		"the first start":                       {dial{}, 300 * ms, 300 * ms, noon.Add(300 * ms)},
		"a controller that is a little behind":  {dial{}, 0, -2 * s, noon.Add(-2 * s)},
		"one that is a little ahead":            {dial{}, 0, 3 * s, noon},
		"one that is further behind":            {dial{}, 0, -3 * s, time.Time{}},
		"a store that is behind, but not of it": {reads(-40 * s), -30 * s, 0, time.Time{}},
		"a store that is behind the record":     {reads(-time.Hour), -day, 0, time.Time{}},
		"both are far behind the record":        {reads(0), -day, -day, time.Time{}},
		"its leader knew that":                  {deserted(reads(0)), -day, -day, noon.Add(-day)},
	} {
		if got, ok := Agreed(c.recorded.Reading, dated(c.store), noon.Add(c.wall)); !got.Equal(c.want) || ok == c.want.IsZero() {
			t.Errorf("%s: got %v and %t, want %v", name, got, ok, c.want)
		}
	}
}

func TestAResumedCalendarGoesOnFromTheRecord(t *testing.T) {
	recorded := Reading{At: noon, Origin: 7}
	for _, after := range []time.Duration{-time.Hour, time.Hour} {
		c := Local()
		c.Resume(recorded, noon.Add(after))
		got := c.Read()
		if got.At.Sub(noon).Round(time.Hour) != max(after, 0) || got.Origin != recorded.Origin || (got.Jumps != nil) != (after > 0) {
			t.Errorf("resumed %v after the record, it reads %+v", after, got)
		}
	}
}
