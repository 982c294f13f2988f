package clock

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

const (
	ms  = time.Millisecond
	day = 24 * time.Hour
)

// noon is the true time. The tables give each clock by how far it is ahead of that.
var noon = time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC)

func reads(ahead time.Duration) dial { return dial{Reading: Reading{At: noon.Add(ahead)}} }

func deserted(d dial) dial {
	d.Dispute = Deserted
	return d
}

func losing(ahead, lead time.Duration) dial {
	d := reads(ahead)
	d.lead = lead
	return d
}

// dated is what a Date header says of a clock.
func dated(ahead time.Duration) Span {
	second := noon.Add(ahead).Truncate(time.Second)
	return Span{second, second.Add(time.Second)}
}

func TestTheLeadersRule(t *testing.T) {
	for name, c := range map[string]struct {
		was         dial
		store, wall time.Duration
		want        dial
	}{
		"the store jumps ahead":                          {reads(0), day, 0, reads(0)},
		"the store jumps back":                           {reads(0), -day, 0, reads(0)},
		"the leader jumps ahead":                         {reads(400 * ms), 0, day, reads(400 * ms)},
		"the leader jumps back":                          {reads(400 * ms), 0, -day, reads(400 * ms)},
		"they jump apart":                                {reads(0), day, -day, deserted(reads(0))},
		"both jump ahead, as after a pause":              {reads(0), day, day, reads(day)},
		"both jump ahead, but not alike":                 {reads(0), 2 * day, day, deserted(reads(0))},
		"both jump back":                                 {reads(0), -day, -day, deserted(losing(0, day))},
		"the monotonic clock has run fast":               {reads(5 * ms), 0, 0, losing(5*ms, 5*ms)},
		"it has run slow, beside a leader far behind":    {reads(-6 * time.Second), 0, -day, reads(0)},
		"it has run slow, beside a store far behind":     {reads(-6 * time.Second), -day, 0, reads(0)},
		"it has run fast, beside a leader far ahead":     {reads(6 * time.Second), 0, day, losing(6*time.Second, 5*time.Second)},
		"it has run fast, beside a store far ahead":      {reads(6 * time.Second), day, 0, losing(6*time.Second, 6*time.Second)},
		"it has run fast, beside a store a little ahead": {reads(time.Second), 30 * time.Second, 0, losing(time.Second, time.Second)},
		"both are set right again":                       {deserted(losing(0, day)), 0, 0, reads(0)},
		"a carried time that missed a pause":             {reads(-time.Hour), 0, 0, reads(0)},
		"one that is disputed, with one clock back":      {deserted(reads(0)), day, 0, deserted(reads(0))},
	} {
		if got := c.was.leading(dated(c.store), noon.Add(c.wall)); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
	if got := reads(0).leading(Span{}, noon.Add(time.Hour)); got != reads(time.Hour) {
		t.Errorf("beside a store that tells no time, got %+v", got)
	}
}

func TestAFollowersRule(t *testing.T) {
	for name, c := range map[string]struct {
		was        dial
		told, wall time.Duration
		want       dial
	}{
		"a right wall clock makes up for the transit": {dial{}, -3 * ms, 0, reads(0)},
		"a wall clock that is ahead":                  {dial{}, -3 * ms, day, reads(-3 * ms)},
		"a wall clock that is behind":                 {dial{}, -3 * ms, -day, reads(-3 * ms)},
		"a slower message changes nothing":            {reads(0), -500 * ms, day, reads(0)},
		"a very late one only slows the dial":         {reads(0), -time.Hour, 0, losing(0, time.Hour-transit)},
		"the next one ends that":                      {losing(-ms, time.Hour), 0, 0, reads(0)},
		"the leader has jumped":                       {reads(0), day, 0, reads(day)},
	} {
		if got := c.was.following(Reading{At: noon.Add(c.told)}, noon.Add(c.wall)); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestTimersGoByTheWallClockUnlessItIsFarAhead(t *testing.T) {
	for name, c := range map[string]struct {
		dial       dial
		wall, want time.Duration
	}{
		"a little ahead":       {reads(0), 30 * time.Second, 30 * time.Second},
		"far behind":           {reads(0), -day, -day},
		"far ahead":            {reads(0), day, 0},
		"before the first set": {dial{}, day, day},
	} {
		if got := c.dial.forTimers(noon.Add(c.wall)).Sub(noon); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestADialThatIsAheadRunsSlowUntilItIsRight(t *testing.T) {
	for passed, want := range map[time.Duration]time.Duration{50 * time.Second: 49 * time.Second, day: day - 2*time.Second} {
		if got := losing(0, 2*time.Second).at(passed).At.Sub(noon); got != want {
			t.Errorf("in %v it moved by %v, want %v", passed, got, want)
		}
	}
}

func TestOneClockThatJumpsAboutMovesNoCalendar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		const store, leaderHost, nodeHost = 0, 1, 2
		var off [3]time.Duration
		wall := func(i int) func() time.Time { return func() time.Time { return time.Now().Round(0).Add(off[i]) } }
		quiet := slog.New(slog.DiscardHandler)
		leader, node := NewCalendar(System(), wall(leaderHost), quiet), NewCalendar(System(), wall(nodeHost), quiet)
		var last time.Time
		leader.Resume(Reading{}, leader.Wall())
		for range 10_000 {
			date := wall(store)().Truncate(time.Second)
			leader.Lead(Span{date, date.Add(time.Second)})
			told := leader.Read()
			time.Sleep(time.Duration(random.Int64N(int64(transit))))
			node.Follow(told)
			now := node.Now()
			if now.Before(last) || time.Until(now).Abs() > transit || told.Dispute != Undisputed {
				t.Fatalf("with clocks off by %v, the node reads %v after %v, and was told %+v", off, now, last, told)
			}
			last, off = now, [3]time.Duration{}
			off[random.IntN(3)] = time.Duration(random.Int64N(int64(20*day))) - 10*day
		}
	})
}

func TestATimerThatIsSetFromAWrongClockKeepsItsDistance(t *testing.T) {
	c := Local()
	c.Follow(Reading{At: time.Now().Add(-day).Round(0)})
	due, err := c.Meant(t.Context(), time.Now().Add(time.Hour))
	if left := due.Round(0).Sub(c.ForTimers()); err != nil || left.Round(10*time.Minute) != time.Hour {
		t.Errorf("a timer for an hour from now has %v to wait", left)
	}
	if got, err := c.Meant(t.Context(), noon); err != nil || !got.Equal(noon) {
		t.Errorf("a timer for %v is set for %v", noon, got)
	}
}

func TestAHostThatIsAheadFiresNoTimerEarlyWhileTheClusterOutvotesTwoClocks(t *testing.T) {
	for name, wall := range map[string]time.Duration{"both went back": -day, "they went apart": day} {
		leader := reads(0)
		for range 3 {
			leader = leader.leading(dated(-day), noon.Add(wall))
			ahead := noon.Add(95 * time.Second)
			if got := reads(0).following(leader.Reading, ahead).forTimers(ahead); !got.Equal(noon) {
				t.Errorf("%s: timers are %v ahead", name, got.Sub(noon))
			}
		}
	}
}

func TestAStoreThatIsBehindFromTheStartHoldsUpNoTimer(t *testing.T) {
	c := Local()
	c.Resume(Reading{}, c.Wall())
	c.Lead(dateAhead(-day))
	due, err := c.Meant(t.Context(), time.Now().Add(time.Hour))
	if left := due.Round(0).Sub(c.ForTimers()); err != nil || left.Round(10*time.Minute) != time.Hour {
		t.Errorf("a timer for an hour from now has %v to wait: %v", left, err)
	}
}
