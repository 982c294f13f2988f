package guest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/app"
)

func TestWhatBecomesOfALanesGuests(t *testing.T) {
	var (
		free     = sighting{Ready: true}
		loading  = sighting{}
		unused   = sighting{Ready: true, Unused: time.Hour}
		busy     = sighting{Ready: true, Events: 1, Awaited: true, Held: 20 * time.Millisecond}
		fetching = sighting{Ready: true, Events: 1, Awaited: true, Fetching: true}
		stalled  = sighting{Ready: true, Events: 1, Awaited: true, Held: time.Second, Own: time.Second}
		hogged   = sighting{Ready: true, Events: 1, Awaited: true, Held: time.Hour, Own: time.Hour}
	)
	for name, c := range map[string]struct {
		guests []sighting
		waited time.Duration
		want   []verdict
		starts bool
	}{
		"a spare is started":                        {[]sighting{free}, 0, []verdict{keep}, true},
		"one that loads counts as the spare":        {[]sighting{free, loading}, 0, []verdict{keep, keep}, false},
		"a short queue starts none":                 {[]sighting{busy, busy}, busyTick, []verdict{keep, keep}, false},
		"a lasting queue starts one":                {[]sighting{busy, busy}, time.Second, []verdict{keep, keep}, true},
		"but not more than there are cores":         {[]sighting{busy, busy, busy}, time.Second, []verdict{keep, keep, keep}, false},
		"unused ones go, but for two":               {[]sighting{free, unused, unused}, 0, []verdict{keep, keep, dismiss}, false},
		"a stalled one is emptied and made up for":  {[]sighting{stalled, free}, 0, []verdict{evacuate, keep}, true},
		"a long computation is left alone":          {[]sighting{hogged, hogged, hogged, free}, busyTick, []verdict{evacuate, evacuate, evacuate, keep}, false},
		"unless such have every guest":              {[]sighting{hogged, hogged, hogged, stalled}, busyTick, []verdict{evacuate, evacuate, killHog, evacuate}, true},
		"or it holds up events that cannot move":    {[]sighting{{Ready: true, Events: 2, Awaited: true, Held: time.Hour, Own: time.Hour}, free}, 0, []verdict{killHog, keep}, true},
		"a loop that nobody waits for is ended":     {[]sighting{{Ready: true, Held: hoggedAfter, Own: hoggedAfter}, free}, 0, []verdict{killStray, keep}, true},
		"a task's loop is stopped by itself":        {[]sighting{{Ready: true, Events: 2, Bystanders: 1, Awaited: true, Held: time.Hour, Own: time.Hour}, free}, 0, []verdict{interrupt, keep}, true},
		"or with its guest, if that fails":          {[]sighting{{Ready: true, Events: 1, Bystanders: 1, Held: time.Hour, Own: time.Hour, Resisted: time.Minute}, free}, 0, []verdict{killStray, keep}, true},
		"no task waits for ever on stopped code":    {[]sighting{{Ready: true, Retired: true, Events: 1, SinceInterrupt: time.Hour}, free}, 0, []verdict{killInterrupted, keep}, true},
		"code that has just got the thread is left": {[]sighting{{Ready: true, Events: 2, Bystanders: 2, Held: time.Hour, Own: busyTick}, free}, 0, []verdict{evacuate, keep}, true},
		"a task that was given up keeps its time":   {[]sighting{{Ready: true, Events: 1, Bystanders: 1, Held: hoggedAfter, Own: hoggedAfter}, free}, 0, []verdict{evacuate, keep}, true},
		"waits for the store are no loop":           {[]sighting{stalled, stalled, stalled, {Ready: true, Events: 1, Awaited: true, Held: time.Hour}}, busyTick, []verdict{evacuate, evacuate, evacuate, evacuate}, false},
		"a long pause is no task's fault":           {[]sighting{{Ready: true, Events: 2, Bystanders: 1, Awaited: true, Held: time.Hour, Paused: true}, free}, 0, []verdict{dismiss, keep}, true},
		"a paused one is ended without blame":       {[]sighting{{Ready: true, Held: hoggedAfter, Paused: true}, free}, 0, []verdict{dismiss, keep}, true},
		"a fetch that holds up nobody stays":        {[]sighting{fetching, free}, 0, []verdict{keep, keep}, false},
		"one that does is broken off":               {[]sighting{fetching, busy}, busyTick, []verdict{eject, keep}, false},
		"a retired one first finishes its events":   {[]sighting{{Ready: true, Retired: true, Events: 1}, {Ready: true, Retired: true}}, 0, []verdict{keep, dismiss}, true},
		"one that never finishes loading is ended":  {[]sighting{{Unused: loadTime}, free}, 0, []verdict{killLoading, keep}, false},
	} {
		lane := laneSighting{Guests: c.guests, Least: 2, Cores: 3, Most: 4, Wanted: c.waited > 0, Backlogged: c.waited, HogTime: time.Minute, Grace: time.Minute}
		if got, starts := judgeLane(lane); !slices.Equal(got, c.want) || starts != c.starts {
			t.Errorf("%s: got %v and %v, want %v and %v", name, got, starts, c.want, c.starts)
		}
	}
}

func TestALongQueueStartsGuestsSideBySideUnlessTheHostIsBusy(t *testing.T) {
	busy, loading := sighting{Ready: true, Events: 1, Awaited: true}, sighting{}
	for _, hostBusy := range []bool{false, true} {
		lane := laneSighting{Guests: []sighting{busy, busy, loading}, Least: 2, Cores: 8, Most: 12, Wanted: true, Backlogged: growAfter, Waiting: 16, HostBusy: hostBusy}
		if _, starts := judgeLane(lane); starts == hostBusy {
			t.Errorf("busy host: %v, and a guest is started: %v", hostBusy, starts)
		}
	}
}

func TestWhichGuestGoesForItsMemory(t *testing.T) {
	for name, c := range map[string]struct {
		guests []memorySighting
		which  int
		kill   bool
	}{
		"garbage within the limit":        {[]memorySighting{{Private: 600}, {Private: 100}}, -1, false},
		"a heap that is nearly full":      {[]memorySighting{{Private: 400}, {Private: 350, Grown: 310}}, 1, false},
		"all together over the limit":     {[]memorySighting{{Private: 400}, {Private: 500}}, 1, false},
		"one is on its way out already":   {[]memorySighting{{Private: 400}, {Private: 500, Retired: true}}, -1, false},
		"far over the limit, even so one": {[]memorySighting{{Private: 400}, {Private: 900, Retired: true}}, 1, true},
	} {
		if which, kill := judgeMemory(c.guests, 800); which != c.which || kill != c.kill {
			t.Errorf("%s: got %d and %v", name, which, kill)
		}
	}
}

func TestALateLookDoesNotChargeOneEventsTimeToTheNext(t *testing.T) {
	var s shares
	s.add(1, busyTick)
	s.add(1, time.Second)
	s.add(2, time.Minute)
	s.add(1, busyTick)
	if s.of[1] != time.Second+2*busyTick || s.of[2] != busyTick {
		t.Errorf("the shares are %v", s.of)
	}
}

func TestANodeWithABusyGuestOutlivesItsSupervisor(t *testing.T) {
	var stopped error
	r := &Runtime{ctx: t.Context(), stop: func(cause error) { stopped = cause }, manifest: app.Manifest{Kinds: app.OnRequest}}
	l := &lane{guests: []*guest{{ready: true, held: time.Second}}, waiting: []*event{{}}, failures: mostFailures}
	if r.failedToStart(l, errors.New("no supervisor")); stopped != nil {
		t.Error("the node has stopped")
	}
	l.guests = nil
	if r.failedToStart(l, errors.New("no supervisor")); stopped == nil {
		t.Error("the node goes on without a guest")
	}
}

func TestWaitsForAProcessorDoNotCountAgainstALoad(t *testing.T) {
	for name, c := range map[string]struct {
		state   string
		percent int64
		want    time.Duration
	}{
		"it hangs":                {"S", 0, loadTime},
		"it spins":                {runnable, 100, loadTime},
		"it has a quarter core":   {runnable, 25, 4 * loadTime},
		"it gets next to nothing": {runnable, 1, loadStretch * loadTime},
	} {
		var waits starvation
		var age time.Duration
		for verdicts := []verdict{keep}; verdicts[0] != killLoading; {
			age += memoryTick
			waits.note(age, time.Duration(int64(age)*c.percent/100), c.state)
			verdicts, _ = judgeLane(laneSighting{Guests: []sighting{{Unused: age, Starved: waits.starved}}, Least: 1})
		}
		if age != c.want {
			t.Errorf("%s, and is ended after %s", name, age)
		}
	}
}

func TestAGuestThatComputesAsItLoadsIsLeftToItAndGetsNoRival(t *testing.T) {
	const long = loadTime - time.Second
	verdicts, start := judgeLane(laneSighting{Guests: []sighting{{Held: long, Own: long, Unused: long}}, Least: 1, Cores: 4, Most: 8, Wanted: true})
	if verdicts[0] != keep || start {
		t.Errorf("the verdict is %d, and another is started: %v", verdicts[0], start)
	}
}
