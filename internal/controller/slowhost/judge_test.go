package slowhost

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
)

// fault changes a sound host's reading.
type fault func(*Reading)

func lossy(r *Reading)    { r.Worst = 205 * ms }
func delayed(r *Reading)  { r.Least, r.Worst = 40*ms, 41*ms }
func stopped(r *Reading)  { r.Worst, r.Vitals.Stalled = 800*ms, 780*ms }
func stalling(r *Reading) { r.Vitals.DiskWait = 900 * ms }
func failing(r *Reading)  { r.Vitals.DiskError = "input/output error" }
func hogged(r *Reading)   { r.Vitals.Taken = 920 * ms }
func harmed(r *Reading)   { r.Harm, r.Gain = Harm{0.5, time.Second, 16 * ms}, Gain{300, 150} }
func loaded(r *Reading)   { r.Vitals.Own = 7 * time.Second }
func silent(r *Reading)   { r.Least, r.Worst = 0, 0 }
func drained(r *Reading)  { r.Drained = true }

func hesitant(r *Reading) { r.Worst, r.Vitals.Stalled = 95*ms, 80*ms }
func lagging(r *Reading)  { r.Vitals.DiskWait = 150 * ms }
func irked(r *Reading)    { r.Harm, r.Gain = Harm{0.5, 66 * ms, 16 * ms}, Gain{300, 20} }
func unharmed(r *Reading) { r.Gain = Gain{300, 0} }

func both(a, b fault) fault { return func(r *Reading) { a(r); b(r) } }

// cluster has the hosts h0, h1 and so on.
type cluster struct {
	Judge
	hosts int
	now   time.Duration
}

// run judges some rounds, in which the first hosts have the faults. A nil one is none.
func (c *cluster) run(rounds int, faults ...fault) {
	for range rounds {
		readings := make([]Reading, c.hosts)
		for i := range readings {
			readings[i] = Reading{Name: fmt.Sprint("h", i), Least: ms / 2, Worst: 2 * ms, Vitals: host.Vitals{Uptime: Round, Sampled: Round, Own: Round, Cores: 8}}
			if i < len(faults) && faults[i] != nil {
				faults[i](&readings[i])
			}
		}
		c.now += Round
		c.Judge = c.Next(c.now, readings)
	}
}

func (c *cluster) expect(t *testing.T, when, named, vacated string) {
	t.Helper()
	var gotNamed, gotVacated []string
	for i := range c.hosts {
		name := fmt.Sprint("h", i)
		if c.Of(name).Named() {
			gotNamed = append(gotNamed, name)
		}
		if c.Of(name).Vacate {
			gotVacated = append(gotVacated, name)
		}
	}
	if strings.Join(gotNamed, " ") != named || strings.Join(gotVacated, " ") != vacated {
		t.Fatalf("%s, %v are named and %v to be emptied, want [%s] and [%s]", when, gotNamed, gotVacated, named, vacated)
	}
}

func TestAHostThatIsFarWorseIsNamedWithItsCause(t *testing.T) {
	for detail, want := range map[string]struct {
		fault
		cause fleet.SlowCause
	}{
		"answers take up to 205ms":                              {lossy, fleet.SlowNetwork},
		"every answer takes 40ms or more":                       {delayed, fleet.SlowNetwork},
		"it keeps standing still, and answers take up to 800ms": {stopped, fleet.SlowProcessor},
		"its disk takes no write for 90% of the time":           {stalling, fleet.SlowDisk},
		"its disk fails with: input/output error":               {failing, fleet.SlowDisk},
		"other work takes 92% of its processors; 50% of its requests wait over 1s, against 16ms elsewhere": {both(hogged, harmed), fleet.SlowProcessor},
	} {
		c := cluster{hosts: 3}
		c.run(4, want.fault)
		if c.expect(t, detail, "h0", "h0"); c.Of("h0").Cause != want.cause || c.Of("h0").Detail() != detail {
			t.Errorf("the verdict is %+v, want %s: %s", c.Of("h0"), want.cause, detail)
		}
	}
}

func TestAFaultThatComesAndGoesNamesAHostOnce(t *testing.T) {
	c := cluster{hosts: 4}
	for i := range 40 {
		c.run(2, stopped)
		if c.run(4); i > 5 {
			c.expect(t, "between two bouts", "h0", "h0")
		}
	}
}

func TestAStarvedHostIsNamedWhateverItsPeersHaveBeen(t *testing.T) {
	c := cluster{hosts: 4}
	c.run(2, hogged, hogged, hogged, hogged)
	c.run(6)
	c.run(3, both(hogged, harmed))
	c.expect(t, "after three seconds", "h0", "h0")
	if c.run(1, hogged); !c.Of("h0").Ailing() {
		t.Errorf("once it has no users, the verdict is %+v", c.Of("h0"))
	}
}

func TestAHostIsNamedAtTheSecondBurstOfOtherWork(t *testing.T) {
	c := cluster{hosts: 4}
	for _, named := range []string{"", "h0"} {
		c.run(2, both(hogged, harmed))
		c.run(HarmRounds, harmed)
		c.expect(t, "after a burst", named, named)
	}
}

func TestAStarvedHostWhosePulsesWaitIsNamedAtItsUsersFirstWait(t *testing.T) {
	c := cluster{hosts: 4}
	c.run(2, both(hogged, hesitant))
	c.run(1, both(hogged, irked))
	c.expect(t, "after three seconds", "h0", "")
}

func TestReliefIsExpectedOnlyWhereAStarvedHostsBacklogWillEnd(t *testing.T) {
	starved := both(hogged, harmed)
	for name, test := range map[string]struct {
		hosts, rounds int
		faults        []fault
		want          bool
	}{
		"before it is named":         {4, 1, []fault{hogged}, true},
		"when its disk first stalls": {4, 1, []fault{stalling}, true},
		"while it is emptied":        {4, 8, []fault{starved}, true},
		"long after that began":      {4, 20, []fault{starved}, false},
		"in a flood of its own":      {4, 2, []fault{both(loaded, harmed)}, false},
		"with a hot cell":            {4, 2, []fault{harmed}, false},
		"with only one other host":   {2, 1, []fault{starved}, false},
		"while the others are busy":  {3, 1, []fault{starved, loaded, loaded}, false},
		"while all hosts are hogged": {3, 1, []fault{starved, hogged, hogged}, false},
		"kept, in a rollout":         {2, 20, []fault{both(starved, rolling)}, true},
		"in one that never ends":     {2, int(givesWay/Round) + 2, []fault{both(starved, rolling)}, false},
		"flooded in a rollout":       {4, 2, []fault{both(both(loaded, harmed), rolling)}, false},
	} {
		c := cluster{hosts: test.hosts}
		if c.run(test.rounds, test.faults...); c.Of("h0").ReliefExpected != test.want || c.Of("h1").ReliefExpected {
			t.Errorf("%s, the verdicts are %+v and %+v", name, c.Of("h0"), c.Of("h1"))
		}
	}
}

func TestASilentHostStaysOnProbation(t *testing.T) {
	c := cluster{hosts: 4}
	c.run(4, stopped)
	c.run(1200, silent)
	c.run(595)
	c.expect(t, "soon after its silence", "h0", "h0")
	c.run(10)
	c.expect(t, "once it has been well for long enough", "", "")
}

func TestASoundHostIsNotNamed(t *testing.T) {
	for name, faults := range map[string][]fault{
		"with a hot cell":                           {harmed},
		"beside work that does not harm its users":  {hogged},
		"under its own load":                        {both(both(stopped, harmed), loaded)},
		"with a hot cell on a virtual machine":      {both(hesitant, harmed)},
		"with a busy disk that users hardly notice": {both(lagging, irked)},
		"while it is silent":                        {silent},
		"with a slow leader":                        {lossy, lossy, lossy},
		"on cores that all share":                   {both(hogged, harmed), hogged, hogged},
	} {
		c := cluster{hosts: 3}
		c.run(60, faults...)
		c.expect(t, name, "", "")
	}
}

func TestOnePauseIsNoSymptom(t *testing.T) {
	c := cluster{hosts: 3}
	for range 3 {
		c.run(3, stopped)
		c.expect(t, "after a pause", "", "")
		c.run(8)
	}
}

func TestNoHostIsNamedWhereAllAreLateNowAndThen(t *testing.T) {
	for _, chance := range []float64{0.01, 0.3, 0.5, 0.9} {
		c, random := cluster{hosts: 20}, rand.New(rand.NewPCG(1, 2))
		sometimes := func(r *Reading) {
			if random.Float64() < chance {
				lossy(r)
			}
		}
		c.run(2*longRun+int(exile.First/Round), slices.Repeat([]fault{sometimes}, c.hosts)...)
		for range 1800 {
			c.run(1, slices.Repeat([]fault{sometimes}, c.hosts)...)
			c.expect(t, fmt.Sprint("at a chance of ", chance), "", "")
		}
	}
}

func TestEmptyingDoesNoHarm(t *testing.T) {
	for name, c := range map[string]struct {
		hosts          int
		faults         []fault
		named, vacated string
	}{
		"the only host":          {1, []fault{failing}, "h0", ""},
		"one of two":             {2, []fault{lossy}, "h0", ""},
		"beside a drain":         {3, []fault{lossy, drained}, "h0", ""},
		"two of five":            {5, []fault{lossy, stalling}, "h0 h1", ""},
		"three of twenty":        {20, []fault{lossy, lossy, lossy}, "h0 h1 h2", "h0 h1"},
		"a zone of twenty hosts": {20, slices.Repeat([]fault{delayed}, 7), "h0 h1 h2 h3 h4 h5 h6", ""},
		"beside busy hosts":      {3, []fault{lossy, loaded, loaded}, "h0", ""},
	} {
		hosts := cluster{hosts: c.hosts}
		hosts.run(1, c.faults[0]) // The others are not named in the same round.
		hosts.run(10, c.faults...)
		hosts.expect(t, name, c.named, c.vacated)
	}
}

func TestADrainTakesThePlaceOfAnEmptying(t *testing.T) {
	c := cluster{hosts: 3}
	c.run(5, lossy)
	c.run(1, lossy, drained)
	c.expect(t, "after the drain", "h0", "")
}

func TestSlownessThatFollowsTheCellsIsLeftAlone(t *testing.T) {
	c := cluster{hosts: 20}
	c.run(6, stalling)
	c.run(20, nil, stalling)
	c.expect(t, "once it has moved", "h0 h1", "h0")
}

func TestAHostOnProbationMakesWayForOneThatIsSlow(t *testing.T) {
	c := cluster{hosts: 4}
	c.run(6, stalling)
	c.run(6, nil, lossy)
	c.expect(t, "once another is slow", "h1", "h1")
}

func TestProbationGrowsEachTime(t *testing.T) {
	c := cluster{hosts: 3}
	for _, probation := range []int{30, 60, 120, int(forgiven / Round), 30} {
		if probation > int(Probation.Most/Round) {
			c.run(probation)
			continue
		}
		c.run(5, both(lossy, unharmed))
		c.run(probation)
		c.expect(t, "at the end of its probation", "h0", "")
		c.run(1)
		c.expect(t, "after its probation", "", "")
	}
}

func TestALeaderToWhichMostHostsAnswerLateIsBlamed(t *testing.T) {
	for name, c := range map[string]struct {
		faults          []fault
		doubted, blamed bool
	}{
		"one is late":       {[]fault{lossy}, false, false},
		"all are late":      {[]fault{lossy, lossy, lossy}, true, true},
		"it stands still":   {slices.Repeat([]fault{func(r *Reading) { r.Overslept = 700 * ms }}, 3), true, true},
		"most are silent":   {[]fault{silent, silent}, false, false},
		"the rest are late": {[]fault{silent, silent, lossy}, false, true},
		"all are far":       {[]fault{delayed, delayed, delayed}, false, true},
	} {
		hosts := cluster{hosts: 3}
		if hosts.run(4, c.faults...); hosts.DoubtsLeader() != c.doubted || hosts.BlamesLeader() != c.blamed {
			t.Errorf("if %s, the leader is doubted: %v, and blamed: %v", name, hosts.DoubtsLeader(), hosts.BlamesLeader())
		}
	}
}

func TestHarmIsAWaitFarLongerThanElsewhere(t *testing.T) {
	waits := func(quick, slow uint64, took time.Duration) (h evidence.Histogram) {
		h[evidence.BucketOf(20*ms)] += quick
		h[evidence.BucketOf(took)] += slow
		return h
	}
	for name, c := range map[string]struct {
		here  evidence.Histogram
		share float64
	}{
		"all wait":           {waits(0, 100, time.Second), 0.5},
		"a twentieth wait":   {waits(190, 10, 220*ms), 0.03},
		"too few to tell":    {waits(0, 4, time.Second), 0},
		"only a little more": {waits(0, 100, 60*ms), 0},
	} {
		harms := Harms(map[string]evidence.Histogram{"here": c.here, "a": waits(500, 1, time.Second), "b": waits(500, 0, 0)})
		if harms["here"].Share != c.share || harms["a"].Share+harms["b"].Share > 0 {
			t.Errorf("if %s, the harms are %v", name, harms)
		}
	}
}

func TestCopyingExcusesAHostOnlyWhileItLasts(t *testing.T) {
	for _, symptom := range []fault{delayed, lossy, stalling} {
		c := cluster{hosts: 6}
		c.run(40, both(symptom, func(r *Reading) { r.Copying = true }))
		c.run(10, both(symptom, func(r *Reading) { r.Vitals.Fetched = 10 << 20 }))
		c.expect(t, "during the copy", "", "")
		c.run(5, symptom)
		c.expect(t, "after it", "h0", "h0")
	}
}

func TestASilentHostIsNotTakenBack(t *testing.T) {
	c := cluster{hosts: 6}
	c.run(5, delayed)
	for range 100 {
		c.now += Round // The leader's rounds are late.
		c.run(1, silent)
	}
	c.expect(t, "after a long silence", "h0", "h0")
	c.run(5, silent, delayed)
	c.expect(t, "once another is slow", "h0 h1", "h0 h1")
}
