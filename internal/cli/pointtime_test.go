package cli

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

func TestADistanceIsNotTakenFromAClockThatNobodyBearsOut(t *testing.T) {
	cluster, f := clock.Reading{At: time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC), Unsure: true}, timeFlag{ago: 10 * time.Second}
	if _, err := f.on(cluster, cluster.At.Add(time.Second)); err != nil {
		t.Errorf("the caller's clock bears it out, and the error is %v", err)
	}
	if at, err := f.on(cluster, cluster.At.Add(40*time.Second)); err == nil {
		t.Errorf("got %v from a clock that is 40 s behind", at)
	}
}

func TestATimeIsPlacedOnTheClustersClock(t *testing.T) {
	noon := time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC)
	date := noon.Add(-time.Hour)
	for name, c := range map[string]struct {
		flag       string
		disputed   bool
		localAhead time.Duration
		want       time.Time
	}{
		"a distance, from a wrong machine":          {"10m", false, 24 * time.Hour, noon.Add(-10 * time.Minute)},
		"a distance, in a dispute":                  {"10m", true, 24 * time.Hour, noon.Add(-10 * time.Minute)},
		"a date, from a wrong machine":              {date.Format(time.RFC3339), false, 24 * time.Hour, date},
		"a date, in a dispute that the caller ends": {date.Format(time.RFC3339), true, 0, date},
		"a date, in a dispute":                      {date.Format(time.RFC3339), true, -24 * time.Hour, time.Time{}},
	} {
		var f timeFlag
		if err := f.Set(c.flag); err != nil {
			t.Fatal(err)
		}
		got, err := f.on(clock.Reading{At: noon, Dispute: map[bool]clock.Dispute{true: clock.Deserted}[c.disputed]}, noon.Add(c.localAhead))
		if !got.Equal(c.want) || (err != nil) != c.want.IsZero() {
			t.Errorf("%s: got %v and %v, want %v", name, got, err, c.want)
		}
	}
}
