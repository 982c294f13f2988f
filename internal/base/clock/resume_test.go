package clock

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

// restart gives each clock by how far it is ahead.
type restart struct {
	away, store, leader time.Duration
	hosts               []time.Duration
}

// run returns how far the cluster's clock is ahead after a time without a leader. With takeOver, the standby leads before any host has been heard.
func (r restart) run(takeOver bool) time.Duration {
	open := func(recorded Reading) *Calendar {
		c := NewCalendar(System(), func() time.Time { return time.Now().Add(r.leader) }, slog.New(slog.DiscardHandler))
		c.Resume(recorded)
		return c
	}
	c := open(Reading{At: time.Now().Add(-r.away)})
	c.Lead(dateAhead(r.store))
	if told := c.Read(); takeOver {
		c = open(told)
		c.Follow(told)
	}
	for range 5 {
		time.Sleep(time.Second)
		for i, ahead := range r.hosts {
			c.Witness(fmt.Sprint(i), time.Now().Add(ahead))
		}
		c.Lead(dateAhead(r.store))
	}
	return time.Until(c.Now())
}

func TestOneWrongClockDoesNotSetTheClustersAtARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const s = time.Second
		for _, away := range []time.Duration{4 * s, 40 * s, 70 * s, 100 * s, time.Hour} {
			for _, wrong := range []time.Duration{-day, -90 * s, -55 * s, -10 * s, 10 * s, 90 * s, day} {
				for _, hosts := range [][]time.Duration{{0, 0}, {wrong, 0, 0}} {
					for _, r := range []restart{{away, wrong, 0, hosts}, {away, 0, wrong, hosts}} {
						for _, takeOver := range []bool{false, true} {
							if off := r.run(takeOver); off.Abs() > transit {
								t.Errorf("after %+v, the cluster's clock is %v ahead", r, off)
							}
						}
					}
				}
			}
		}
	})
}

func TestHostsThatAreNoMajorityTakeNoRestartedClockAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, hosts := range [][]time.Duration{nil, {day}, {day, 0}, {day, day, 0, 0}} {
			for _, r := range []restart{{5 * time.Second, day, 0, hosts}, {5 * time.Second, 0, day, hosts}} {
				if off := r.run(false); off.Abs() > transit {
					t.Errorf("after %+v, the cluster's clock is %v ahead", r, off)
				}
			}
		}
	})
}

func TestDATA50OneHostCannotTellWhichClockIsWrongAtARestart(t *testing.T) {
	var off time.Duration
	synctest.Test(t, func(*testing.T) {
		off = restart{40 * time.Second, -90 * time.Second, 0, []time.Duration{0}}.run(false)
	})
	testkit.KnownIssue(t, off < -transit, "the cluster's clock is %v behind", -off)
}
