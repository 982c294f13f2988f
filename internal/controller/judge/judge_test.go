package judge

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/migration"
	"sluice.dev/sluice/internal/testkit"
)

// Latency buckets of about 0.25 ms, 8 ms and 250 ms.
const quick, sluggish, slow = 2, 7, 12

var limits = fleet.DefaultSpec().Rollout.Thresholds

// served is requests that are each in another warm cell.
func served(requests, errors uint64, bucket int) (c evidence.Counts) {
	c.Calls, c.Repeats, c.Latency[bucket], c.Slowed[bucket] = requests, requests, requests, requests
	c.Faults[evidence.Failed].Hits, c.Faults[evidence.Failed].Spread = errors, errors
	return c
}

func stuck(handlers uint64) evidence.Counts {
	c := served(handlers, handlers, evidence.BucketOf(evidence.HungAfter))
	c.Hung, c.Stuck, c.Repeats, c.Slowed = handlers, handlers, 0, evidence.Histogram{}
	return c
}

// echoing is c, all in cells that have had the fault lately. With chronic, they had it before they moved.
func echoing(c evidence.Counts, chronic bool) evidence.Counts {
	f := &c.Faults[evidence.Failed]
	f.Spread, c.Repeats, c.Slowed = 0, 0, evidence.Histogram{}
	if f.Echoes = (evidence.Share{Hits: f.Hits, Of: c.Calls}); chronic {
		f.Chronic = f.Echoes
	}
	return c
}

// court has a node of each release, whose app has one route.
type court struct {
	Case
	now    time.Duration
	counts [3]evidence.Counts
	usage  [3]control.Usage
}

const oldRelease, newRelease = 1, 2

func newCourt(past evidence.Counts) *court {
	c := &court{Case: Case{Trial: NewTrial(newRelease, oldRelease), Ready: true}, now: time.Hour}
	c.pass(past, evidence.Counts{})
	return c
}

// pass is one slice, in which each release does something.
func (c *court) pass(old, fresh evidence.Counts) *court {
	c.now += slice
	c.New.All.Requests += fresh.Calls - fresh.Stuck
	for i, more := range []evidence.Counts{old, fresh} {
		release := oldRelease + i
		c.counts[release] = c.counts[release].Plus(more)
		c.tell(release, evidence.Series{Counts: c.counts[release]}, evidence.Series{Key: evidence.Key{Route: "GET /a"}, Counts: c.counts[release]})
	}
	return c
}

func (c *court) tell(release int, series ...evidence.Series) *court {
	r := control.Report{Uptime: c.now, Usage: c.usage[release], Evidence: &evidence.Report{Version: 1, Series: series, Migrations: 1 + release}}
	r.Migrations.Scripts = []migration.Digest{migration.Digest(release), 9}
	c.Trial.Add([]string{"", "old", "new"}[release], release, &r, c.now, limits)
	return c
}

// each passes slices in which the same happens.
func (c *court) each(span time.Duration, old, fresh evidence.Counts) *court {
	for range span / slice {
		c.pass(old, fresh)
	}
	return c
}

func (c *court) with(change func(*Case)) *court {
	change(&c.Case)
	return c
}

func failedMigration(number string) evidence.Series {
	return evidence.Series{Key: evidence.Key{Work: evidence.Migrations, Route: number}, Counts: served(1, 1, quick)}
}

func TestJudge(t *testing.T) {
	const second, while = time.Second, 5 * time.Second
	var none evidence.Counts
	fine, partlySlow := served(100, 0, quick), served(30, 0, quick).Plus(served(10, 0, slow))
	cold := served(50, 0, slow)
	cold.Repeats, cold.Slowed = 0, evidence.Histogram{}
	healthy := func() *court { return newCourt(served(10_000, 0, quick)) }
	proven := func() *court { return healthy().each(second, fine, fine) }
	stillborn := blame.Release{StartFailures: blame.Run{Count: 3}}
	for name, c := range map[string]struct {
		*court
		want   Outcome
		reason string
	}{
		"as good as before":         {proven(), Good, ""},
		"too few requests":          {healthy().pass(fine, served(3, 0, quick)), Unproven, "3 of the 20"},
		"one unlucky request":       {healthy().pass(fine, served(1, 1, quick)), Doubtful, "errors"},
		"both of two requests fail": {healthy().pass(fine, served(2, 2, quick)), Failing, "errors"},
		"every request fails":       {healthy().each(6*slice, fine, served(1, 1, quick)), Bad, "errors: 6 of 6"},
		"only writes fail":          {healthy().each(while, fine, served(4, 1, quick)), Bad, "errors"},
		"a few errors":              {healthy().each(while, fine, served(100, 3, quick)), Good, ""},
		"the old one failed too":    {newCourt(served(1000, 300, quick)).each(while, none, served(10, 3, quick)), Good, ""},
		"its cells always failed":   {healthy().each(while, fine, served(7, 0, quick).Plus(echoing(served(3, 3, quick), true))), Good, ""},
		"one busy cell fails":       {proven().pass(fine, served(1, 1, quick)).each(while, fine, fine.Plus(echoing(served(900, 900, quick), false))), Good, ""},
		"a cell that always failed hides nothing": {
			proven().each(second, fine.Plus(echoing(served(900, 900, quick), false)), fine).each(11*second, none, served(100, 100, quick)), Bad, "errors",
		},
		"a dependency has just failed": {
			proven().each(while, served(100, 50, quick), served(100, 50, quick)), Good, "",
		},
		"the canary tells of it first":     {proven().pass(none, served(100, 100, quick)).each(while, served(100, 100, quick), served(100, 100, quick)), Good, ""},
		"it lasts after the old has gone":  {proven().each(second, served(9, 9, quick), served(9, 9, quick)).each(time.Minute, none, served(9, 9, quick)), Good, ""},
		"a burst":                          {proven().each(second, fine, served(100, 100, quick)), Doubtful, "errors"},
		"a burst that has passed":          {proven().each(2*second, fine, served(100, 100, quick)).each(while, fine, fine), Good, ""},
		"a long good past":                 {healthy().each(time.Hour, fine, fine).each(while, fine, served(100, 20, quick)), Bad, "errors"},
		"a burst with no old release":      {proven().each(8*second, none, served(100, 100, quick)), Doubtful, "errors"},
		"more than a burst":                {proven().each(11*second, none, served(100, 100, quick)), Bad, "errors"},
		"a part fails with no old release": {proven().each(20*second, none, served(100, 30, quick)), Doubtful, "errors"},
		"and goes on failing":              {proven().each(25*second, none, served(100, 30, quick)), Bad, "errors"},

		"handlers hang":         {healthy().pass(fine, stuck(5)).each(2*second, fine, none), Bad, "hangs"},
		"its one handler hangs": {healthy().pass(fine, stuck(1)), Failing, "hangs"},
		"one long handler":      {proven().pass(fine, stuck(1)).each(while, fine, fine), Good, ""},
		"handlers hang in both": {healthy().pass(served(60, 0, quick).Plus(stuck(15)), served(20, 0, quick).Plus(stuck(5))).each(while, none, none), Good, ""},

		"much slower":              {healthy().each(while, fine, served(1, 0, slow)), Bad, "latency"},
		"three slow requests":      {healthy().pass(fine, served(3, 0, slow)), Failing, "latency"},
		"a quarter much slower":    {healthy().each(25*second, fine, partlySlow), Bad, "latency"},
		"slower, but not by far":   {healthy().each(while, fine, served(100, 0, sluggish)), Good, ""},
		"slow while cold":          {healthy().each(while, fine, cold), Doubtful, "latency"},
		"quick once warm":          {healthy().each(2*second, fine, served(100, 0, slow)).each(2*second, fine, fine), Good, ""},
		"a noisy machine":          {healthy().each(while, served(10, 0, slow-1), served(10, 0, slow)), Good, ""},
		"slower than failing fast": {newCourt(served(100, 100, quick)).each(time.Minute, none, served(10, 0, slow)), Good, ""},
		"a slow rollback":          {healthy().each(while, fine, served(10, 0, slow)).with(func(c *Case) { c.Rollback = true }), Good, ""},

		"a crash": {healthy().with(func(c *Case) { c.Charges.Crashes = 1 }), Bad, "crashes"},
		"a cell that crashes both": {
			proven().with(func(c *Case) { c.Charges.Crashes, c.OldCharges.Crashing.Count = 2, 2 }), Good, "",
		},
		"a failed migration":                 {healthy().tell(newRelease, failedMigration("3")), Bad, "migrations: 1 failed"},
		"though one of the old failed too":   {healthy().tell(oldRelease, failedMigration("2")).tell(newRelease, failedMigration("3")), Bad, "migrations"},
		"a migration that the old one has":   {proven().tell(newRelease, failedMigration("2")), Good, ""},
		"a repair that fails again":          {proven().tell(newRelease, failedMigration("1")), Bad, "migrations"},
		"a failed check":                     {proven().with(func(c *Case) { c.FailedCheck = "it answered 500" }), Bad, "checks: it answered 500"},
		"never ready":                        {&court{Case: Case{Unready: "n1"}}, Bad, "never ready"},
		"ends while starting":                {&court{Case: Case{Charges: stillborn}}, Bad, "never ready"},
		"one host cannot start it":           {proven().with(func(c *Case) { c.Charges, c.Unready = stillborn, "n1" }), Good, ""},
		"what it did before a pardon":        {healthy().each(while, fine, served(9, 9, quick)).with(func(c *Case) { c.Trial.Pardon(1) }).pass(fine, fine), Good, ""},
		"and what it goes on doing after it": {proven().with(func(c *Case) { c.Trial.Pardon(1) }).each(while, fine, served(9, 9, quick)), Bad, "errors"},
	} {
		got := Judge(c.Case, limits)
		if got.Outcome != c.want || !strings.HasPrefix(got.Reason, c.reason) {
			t.Errorf("%s: got %+v, want outcome %d for %q", name, got, c.want, c.reason)
		}
	}
}

// A release is looked at again after every report, and each look is a chance to be wrong.
func TestEqualReleasesAreSeldomCondemned(t *testing.T) {
	testkit.Slow(t)
	const rollouts = 2000
	for _, rate := range []float64{0.001, 0.01, 0.05} {
		random, condemned := rand.New(rand.NewPCG(1, 2)), 0
		for range rollouts {
			c := newCourt(served(100_000, uint64(rate*100_000), quick))
			for range 100 {
				var failed uint64
				if random.Float64() < rate {
					failed = 1
				}
				if c.pass(served(2, 0, quick), served(1, failed, quick)); Judge(c.Case, limits).Outcome == Bad {
					condemned++
					break
				}
			}
		}
		if t.Logf("at an error rate of %v, %d of %d were condemned", rate, condemned, rollouts); condemned > rollouts*FalseAlarms {
			t.Fail()
		}
	}
}

// Ville's inequality, at the limit itself, where it is tightest.
func TestATestKeepsItsRateHoweverOftenItIsLookedAt(t *testing.T) {
	const runs, looks, threshold, limit = 4000, 500, 50, 0.06
	random, crossed := rand.New(rand.NewPCG(3, 4)), 0
	for range runs {
		var e test
		for range looks {
			s := evidence.Share{Of: 1}
			if random.Float64() < limit {
				s.Hits = 1
			}
			if e = e.with(s, limit); e.value() >= threshold {
				crossed++
				break
			}
		}
	}
	if t.Logf("%d of %d reached %d", crossed, runs, threshold); crossed == 0 || crossed > runs/threshold {
		t.Fail()
	}
}

func TestMemory(t *testing.T) {
	const mib = 1 << 20
	leak := func(perSecond float64) func(float64) float64 {
		return func(s float64) float64 { return 10 + perSecond*s }
	}
	for name, c := range map[string]struct {
		limit    int64
		old, new func(seconds float64) (mib float64)
		// The verdict comes within a time, or never if that is zero. held says that the release is in doubt at some time.
		within time.Duration
		held   bool
	}{
		"a fast leak":             {limit: 256, new: leak(40), within: 9 * time.Second, held: true},
		"a fast leak with room":   {limit: 2048, new: leak(20), within: 100 * time.Second, held: true},
		"over its limit at once":  {limit: 256, new: func(float64) float64 { return 795 }, within: 2 * time.Second, held: true},
		"a slow leak":             {limit: 2048, new: leak(0.5)},
		"a larger heap":           {limit: 256, new: func(float64) float64 { return 150 }},
		"a cache that fills":      {limit: 2048, new: func(s float64) float64 { return min(leak(20)(s), 600) }, held: true},
		"a cache that slows down": {limit: 2048, new: func(s float64) float64 { return 10 + 900*s/(s+20) }, held: true},
		"the old one is no better": {
			limit: 256, old: func(float64) float64 { return 300 }, new: func(s float64) float64 { return min(leak(40)(s), 300) }, held: true,
		},
	} {
		court, held, found := newCourt(served(100, 0, quick)), false, Finding{}
		var since time.Duration
		for live, heap := 0.0, 0.0; since < 3*time.Minute && found.Outcome != Bad; since += slice {
			// The collector runs when the heap has doubled, and requests make garbage besides.
			if heap += 1 + c.new(since.Seconds()) - c.new(since.Seconds()-slice.Seconds()); heap >= min(2*live, 0.75*float64(c.limit)) {
				live = c.new(since.Seconds())
				heap = live
			}
			court.usage[newRelease] = control.Usage{MemoryBytes: int64(live * mib), MemoryLimit: c.limit * mib}
			if c.old != nil {
				court.usage[oldRelease] = control.Usage{MemoryBytes: int64(c.old(since.Seconds()) * mib), MemoryLimit: c.limit * mib}
			}
			found = Judge(court.pass(served(9, 0, quick), served(9, 0, quick)).Case, limits)
			held = held || found.Outcome == Doubtful
		}
		t.Logf("%s: after %v, %+v", name, since, found)
		if c.within == 0 && found.Outcome != Good || c.within != 0 && (since > c.within || !strings.HasPrefix(found.Reason, "memory: ")) || held != c.held {
			t.Errorf("%s: held is %v", name, held)
		}
	}
}

func TestProofNamesWhatHasNotBeenSeen(t *testing.T) {
	c := newCourt(evidence.Counts{})
	route := func(work evidence.Work, name string, calls, errors uint64) evidence.Series {
		return evidence.Series{Key: evidence.Key{Work: work, Route: name}, Counts: served(calls, errors, quick)}
	}
	c.now += 10 * time.Second
	c.tell(oldRelease, route(evidence.Requests, "", 900, 100), route(evidence.Requests, "GET /a", 600, 0), route(evidence.Requests, "POST /a", 200, 0),
		route(evidence.Requests, "GET /broken", 100, 100), route(evidence.Timers, "", 100, 0))
	c.tell(newRelease, route(evidence.Requests, "", 12, 1), route(evidence.Requests, "GET /a", 12, 1))
	got, want := c.Unseen(), []Unseen{{"requests to POST /a", 20}, {"timers", 10}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	excused := route(evidence.Requests, "POST /a", 5, 5)
	excused.Faults[evidence.Failed].Chronic = evidence.Share{Hits: 5, Of: 5}
	c.tell(newRelease, excused)
	if got := c.Unseen(); !reflect.DeepEqual(got, want) {
		t.Errorf("after failures that are all excused, got %+v", got)
	}
}

func TestCounts(t *testing.T) {
	before, after := control.Traffic{Requests: 10, Errors: 5}, control.Traffic{Requests: 110, Errors: 2}
	after.Latency[quick], after.Latency[slow] = 90, 10
	c := Between(before, after)
	if c.Requests != 100 || c.Errors != 0 {
		t.Errorf("a counter that went back gave %+v", c)
	}
	if p50, p99 := c.Quantile(0.5), c.Quantile(0.99); p50 != 256*time.Microsecond || p99 != control.LatencyBound(slow) {
		t.Errorf("p50 is %s, and p99 %s", p50, p99)
	}
}

// What may yet be a burst gets no verdict, but must hold the canary. Failures hold every step.
func TestAFaultHoldsTheRolloutFromItsFirstSight(t *testing.T) {
	for name, fresh := range map[string]evidence.Counts{
		"three of three fail": served(3, 3, quick),
		"a quarter fail":      served(40, 10, quick),
		"five hang":           stuck(5),
		"twenty are slow":     served(20, 0, slow),
		"a quarter are slow":  served(3000, 0, quick).Plus(served(1000, 0, slow)),
	} {
		got := Judge(newCourt(served(10_000, 0, quick)).pass(served(100, 0, quick), fresh).Case, limits)
		if failed := fresh.Faults[evidence.Failed].Hits > 0; got.Outcome < Doubtful || got.Outcome != Bad && failed && !got.Urgent {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
