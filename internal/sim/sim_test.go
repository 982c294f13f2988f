package sim

import (
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"

	"sluice.dev/sluice/internal/testkit"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 0, "how many seeds to run in each scenario, instead of its quick set")
	trace     = flag.Bool("trace", false, "print every event")
)

// simulate runs a scenario in a new world.
func simulate(t *testing.T, seed uint64, scenario func(*testing.T, *simulation)) {
	t.Helper()
	// With one thread, the goroutines that an event wakes run in a repeatable order.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	// The collector would reorder goroutines, so it runs between worlds.
	defer runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(seed)
		if *trace {
			s.Trace, s.log, s.controllerLog = os.Stdout, s.timedLog(os.Stdout), s.timedLog(os.Stdout)
		}
		defer s.End()
		scenario(t, s)
	})
}

type seeded struct {
	name  string
	quick uint64
	run   func(*simulation) error
}

var scenarios = []seeded{
	{"Reckless", 125, runReckless},
	{"Controlled", 50, runControlled},
	{"Refusing", 6, runRefusing},
	{"Careless", 20, runCareless},
	{"Rehearsed", 20, runRehearsed},
	{"Compared", 12, runCompared},
	{"Hindered", 6, runHindered},
	{"Rolling", 6, runRolling},
	{"Grouped", 8, runGrouped},
	{"Held", 8, runHeld},
	{"Sick", 8, runSick},
	{"Loaded", 8, runLoaded},
	{"Lanes", 60, onLanes(runReckless, []string{"r0", "r1", "h0"}, chooseRecklessly, tidyRecklessly)},
	{"Bulky", 20, onLanes(inBulk, []string{"r0", "r1", "h0"}, chooseRecklessly, tidyRecklessly)},
	{"Large", 15, withLargeCommits},
	{"Unguarded", 10, unguarded(onLanes(runReckless, []string{"r0", "r1", "h0"}, chooseRecklessly, tidyRecklessly))},
	{"Relayed", 10, onLanes(runControlled, []string{"h0", "h1", "h2"}, tidyRecklessly)},
	{"StrictEngines", 20, strictly(onLanes(runReckless, []string{"r0", "r1", "h0"}, chooseRecklessly, tidyRecklessly))},
	{"StrictFleets", 10, strictly(runControlled)},
}

// strictly is a seeded run with strict reads, as a fleet has by default.
func strictly(run func(*simulation) error) func(*simulation) error {
	return func(s *simulation) error {
		s.strictReads = true
		return run(s)
	}
}

func TestSeeds(t *testing.T) {
	for _, sc := range scenarios {
		t.Run(sc.name, func(t *testing.T) {
			count, answers, events := sc.quick, 0, 0
			if *seeds > 0 {
				count = *seeds
			} else if testkit.Quick() {
				count = max(1, count/20)
			}
			for seed := *firstSeed; seed < *firstSeed+count && !t.Failed(); seed++ {
				simulate(t, seed, func(t *testing.T, s *simulation) {
					if err := sc.run(s); err != nil {
						t.Errorf("seed %d: %v\nreplay: go test ./internal/sim -run 'Seeds/%s' -args -seed %d -seeds 1 -trace", seed, err, sc.name, seed)
					}
					_, n := s.Digest()
					answers, events = answers+s.oracle.answers, events+n
				})
			}
			if answers == 0 {
				t.Error("no request was answered")
			}
			t.Logf("%d seeds, %d events, %d answers checked", count, events, answers)
		})
	}
}

func TestRunsThatOnceFailed(t *testing.T) {
	testkit.Slow(t)
	failed := map[string][]uint64{
		"Controlled": {7710036}, "Relayed": {7710036}, "Careless": {7710247}, "Compared": {7710026, 9600009, 83400043}, "Sick": {7710142, 9500028},
	}
	for _, sc := range scenarios {
		for _, seed := range failed[sc.name] {
			simulate(t, seed, func(t *testing.T, s *simulation) {
				if err := sc.run(s); err != nil {
					t.Errorf("%s, seed %d: %v", sc.name, seed, err)
				}
			})
		}
	}
}
