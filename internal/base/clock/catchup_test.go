package clock

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

// stepping is a clock whose machine's wall clock a test can step.
type stepping struct {
	origin time.Time
	step   time.Duration
}

func (s *stepping) Now() time.Duration  { return time.Since(s.origin) }
func (s *stepping) Wary() time.Duration { return s.Now() + s.step }
func (s *stepping) wall() time.Time     { return time.Now().Round(0).Add(s.step) }

func (*stepping) AfterFunc(d time.Duration, f func()) func() bool { return time.AfterFunc(d, f).Stop }

// dateAhead is what a store says whose clock is so far ahead of the test's.
func dateAhead(by time.Duration) Span {
	date := time.Now().Round(0).Add(by).Truncate(time.Second)
	return Span{date, date.Add(time.Second)}
}

func TestAStepOfTheWallClockMovesACalendarOnlyIfItWasAPause(t *testing.T) {
	for name, c := range map[string]struct {
		wall, store time.Duration
		// leader is how far ahead the leader's clock is, unless there is none.
		leader *time.Duration
		// stale says that a word from before the step comes first.
		stale bool
		want  time.Duration
		waits bool
	}{
		"no step":                              {store: day},
		"the host's clock alone":               {wall: day},
		"a pause, with a leader":               {wall: day, store: day, leader: new(day), want: day},
		"a pause, with no leader":              {wall: day, store: day, want: day, waits: true},
		"a pause, and a store that is ahead":   {wall: time.Hour, store: day, want: time.Hour, waits: true},
		"a machine that has the store as well": {wall: day, store: day, leader: new(time.Duration(0)), waits: true},
		"a pause, an old order, and a new one": {wall: day, store: day, stale: true, leader: new(day), want: day},
		"a pause, an old order, and no leader": {wall: day, store: day, stale: true, want: day, waits: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			machine := &stepping{origin: time.Now()}
			calendar := NewCalendar(machine, machine.wall, slog.New(slog.DiscardHandler))
			calendar.Follow(Reading{At: machine.wall()})
			machine.step = c.wall
			if c.stale {
				time.AfterFunc(50*ms, func() { calendar.Follow(Reading{At: time.Now().Round(0)}) })
			}
			for at := 100 * ms; c.leader != nil && at < 4*time.Second; at += time.Second {
				defer time.AfterFunc(at, func() { calendar.Follow(Reading{At: time.Now().Round(0).Add(*c.leader)}) }).Stop()
			}
			asked := 0
			calendar.AskStoreBy(func(context.Context) (Span, error) {
				asked++
				return dateAhead(c.store), nil
			})
			for range 2 {
				if err := calendar.CatchUp(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			got, waited := calendar.Now().Sub(time.Now().Round(0)), machine.Now() >= leaderSpeaksWithin
			if got != c.want || waited != c.waits || (asked == 1) != (c.wall != 0) {
				t.Errorf("%s: it is %v ahead, after %v and %d calls to the store", name, got, machine.Now(), asked)
			}
		})
	}
}

func TestALeaderDeniesNoPauseUntilItHasReadTheStoresClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := &stepping{origin: time.Now()}
		leader := NewCalendar(machine, machine.wall, slog.New(slog.DiscardHandler))
		node := NewCalendar(machine, machine.wall, slog.New(slog.DiscardHandler))
		node.AskStoreBy(func(context.Context) (Span, error) { return dateAhead(day), nil })
		leader.Resume(Reading{}, machine.wall())
		leader.Lead(dateAhead(0))
		node.Follow(leader.Tell())
		machine.step = day
		for at := 100 * ms; at < 5*time.Second; at += time.Second {
			defer time.AfterFunc(at, func() { node.Follow(leader.Tell()) }).Stop()
		}
		if err := node.CatchUp(t.Context()); err != nil || !node.Now().Equal(machine.wall()) {
			t.Errorf("the node is %v behind: %v", machine.wall().Sub(node.Now()), err)
		}
		leader.Lead(dateAhead(day))
		leader.Lead(dateAhead(day))
		if leader.Tell().Unsure {
			t.Error("the leader stays unsure")
		}
	})
}

func TestATimerThatIsSetJustAfterAStepKeepsItsDistance(t *testing.T) {
	const step = 5 * time.Minute
	withMonotonic := time.Now() // In a bubble it has no such reading.
	for name, store := range map[string]time.Duration{"a pause": step, "a wrong clock": 0} {
		synctest.Test(t, func(t *testing.T) {
			machine := &stepping{origin: time.Now()}
			calendar := NewCalendar(machine, machine.wall, slog.New(slog.DiscardHandler))
			calendar.AskStoreBy(func(context.Context) (Span, error) { return dateAhead(store), nil })
			calendar.Follow(Reading{At: machine.wall()})
			machine.step = step
			appsNow := withMonotonic.Add(machine.wall().Sub(withMonotonic))
			due, err := calendar.Meant(t.Context(), appsNow.Add(time.Hour))
			err = errors.Join(err, calendar.CatchUp(t.Context()))
			if left := due.Sub(calendar.ForTimers()); err != nil || left.Round(10*time.Second) != time.Hour {
				t.Errorf("after %s, a timer for an hour from now has %v to wait: %v", name, left, err)
			}
		})
	}
}

func TestAStoreThatTellsNoTimeConfirmsNoPause(t *testing.T) {
	if got := reads(0).afterStep(Span{}, day); got != reads(0) {
		t.Errorf("got %+v", got)
	}
}

func TestASlowAnswerOfTheStoreConfirmsNoPause(t *testing.T) {
	if got := reads(0).afterStep(Span{noon, noon.Add(25 * time.Second)}, 20*time.Second); got != reads(0) {
		t.Errorf("got %+v", got)
	}
}

func TestALeaderMakesUpForAPauseAndForNothingElse(t *testing.T) {
	const pause, little = 5 * time.Minute, 20 * time.Second
	// Each pair has how far the store's clock and the wall clock are ahead of the monotonic one at a renewal. At the first, both were right.
	for name, c := range map[string]struct {
		renewals [][2]time.Duration
		want     time.Duration
	}{
		"a pause, with the leader behind":          {[][2]time.Duration{{0, -day}, {pause, pause - day}}, pause},
		"a pause, with the store behind":           {[][2]time.Duration{{-day, 0}, {pause - day, pause}}, pause},
		"a pause, with the store ahead":            {[][2]time.Duration{{day, 0}, {pause + day, pause}}, pause},
		"a pause, with the leader a little behind": {[][2]time.Duration{{0, -little}, {little / 2, -little / 2}}, little / 2},
		"a pause as long as the leader is behind":  {[][2]time.Duration{{0, -pause}, {pause, 0}}, pause},
		"a pause after the store has answered":     {[][2]time.Duration{{0, -day}, {0, pause - day}, {pause, pause - day}}, pause},
		"the leader steps a little":                {[][2]time.Duration{{0, 900 * ms}, {0, 1800 * ms}, {0, 2700 * ms}}, 0},
		"it is set right, with the store ahead":    {[][2]time.Duration{{day, -day}, {day, 0}}, 0},
		"it steps ahead, with the store ahead":     {[][2]time.Duration{{day, -day}, {day, -pause}}, 0},
		"both are set right at once":               {[][2]time.Duration{{-day, -day}, {0, 0}}, 0},
		"one is set right as the other goes wrong": {[][2]time.Duration{{-pause, 0}, {0, day}}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			machine := &stepping{origin: time.Now()}
			calendar := NewCalendar(machine, machine.wall, slog.New(slog.DiscardHandler))
			calendar.Resume(Reading{}, machine.wall())
			for _, ahead := range append([][2]time.Duration{{}}, c.renewals...) {
				time.Sleep(500 * ms)
				machine.step = ahead[1]
				calendar.Lead(dateAhead(ahead[0]))
			}
			told := calendar.Read()
			if got := told.At.Sub(time.Now().Round(0)); (got-c.want).Abs() >= time.Second || c.want != 0 && told.Dispute != Undisputed {
				t.Errorf("%s: it has moved by %v, want %v; the dispute is %q", name, got, c.want, told.Dispute)
			}
		})
	}
}

// afterALeader returns a node's calendar that last heard a leader while the store's clock was so far ahead.
func afterALeader(machine *stepping, storeAhead time.Duration) *Calendar {
	quiet := slog.New(slog.DiscardHandler)
	leader, node := NewCalendar(machine, machine.wall, quiet), NewCalendar(machine, machine.wall, quiet)
	leader.Resume(Reading{}, machine.wall())
	leader.Lead(dateAhead(0))
	leader.Lead(dateAhead(storeAhead))
	node.Follow(leader.Tell())
	return node
}

func TestAStoreThatWasAheadAlreadyBearsOutNoStep(t *testing.T) {
	for name, c := range map[string]struct{ store, want time.Duration }{
		"the host's clock steps":           {day, 0},
		"a pause":                          {day + time.Hour, time.Hour},
		"a pause, and the store set right": {time.Hour, time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			machine := &stepping{origin: time.Now()}
			node := afterALeader(machine, day)
			node.AskStoreBy(func(context.Context) (Span, error) { return dateAhead(c.store), nil })
			machine.step = time.Hour
			err := node.CatchUp(t.Context())
			if got := node.Now().Sub(time.Now().Round(0)); err != nil || got > c.want || got < c.want-2*time.Second {
				t.Errorf("%s: it is %v ahead: %v", name, got, err)
			}
		})
	}
}

func TestTimeThatAGatewaySawLostIsMadeUpAsFarAsTheStoreShowsIt(t *testing.T) {
	for name, c := range map[string]struct{ lost, store, want time.Duration }{
		"a pause that stopped all the node's clocks": {time.Hour, time.Hour, time.Hour},
		"a gateway whose clock has run ahead":        {time.Hour, 0, 0},
		"a pause, and a store that has gone ahead":   {time.Hour, day, time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			node, asked := afterALeader(&stepping{origin: time.Now()}, 0), 0
			node.AskStoreBy(func(context.Context) (Span, error) {
				asked++
				return dateAhead(c.store), nil
			})
			node.Lost(c.lost)
			node.Lost(c.lost) // Each gateway tells of the same pause.
			err := errors.Join(node.CatchUp(t.Context()), node.CatchUp(t.Context()))
			if got := node.Now().Sub(time.Now().Round(0)); err != nil || got != c.want || asked != 1 {
				t.Errorf("%s: it is %v ahead, after %d calls to the store: %v", name, got, asked, err)
			}
		})
	}
}

func TestANodeThatIsCutOffFromTheStoreGoesByTheLeaderAfterASignOfAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := afterALeader(&stepping{origin: time.Now()}, 0)
		node.AskStoreBy(func(ctx context.Context) (Span, error) {
			<-ctx.Done()
			return Span{}, ctx.Err()
		})
		node.Lost(time.Hour)
		catchUp := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			return node.CatchUp(ctx)
		}
		if catchUp() == nil {
			t.Error("it goes on with neither the store nor a leader")
		}
		defer time.AfterFunc(3*time.Second, func() { node.Follow(Reading{At: time.Now().Add(time.Hour)}) }).Stop()
		if err := catchUp(); err != nil || time.Until(node.Now()) != time.Hour {
			t.Errorf("with a leader, it reads %v: %v", node.Now(), err)
		}
	})
}

func TestANodeWaitsForATimeOnlyIfTheStoresClockHasReachedIt(t *testing.T) {
	for name, c := range map[string]struct {
		store time.Duration
		comes bool
	}{"a pause that stopped all its clocks": {time.Hour, true}, "a time in the future": {0, false}} {
		synctest.Test(t, func(t *testing.T) {
			machine := &stepping{origin: time.Now()}
			node, at := afterALeader(machine, 0), time.Now().Add(time.Minute)
			node.AskStoreBy(func(context.Context) (Span, error) { return dateAhead(c.store), nil })
			defer time.AfterFunc(time.Second, func() { node.Follow(Reading{At: time.Now().Add(c.store)}) }).Stop()
			err := node.Await(t.Context(), at)
			if came := node.Now().After(at); err != nil || came != c.comes || !came && machine.Now() != 0 {
				t.Errorf("%s: after %v the node reads %v: %v", name, machine.Now(), node.Now(), err)
			}
		})
	}
}
