package slowhost

import (
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
)

func TestAHostIsEmptiedOnlyIfItsUsersWouldGain(t *testing.T) {
	for name, symptom := range map[string]fault{"hogged": hogged, "lossy": lossy, "delayed": delayed, "stopped": stopped, "stalling": stalling} {
		c := cluster{hosts: 20}
		c.run(5, both(symptom, irked))
		c.expect(t, "soon after it is "+name, "h0", "")
		c.run(600, both(symptom, irked))
		c.run(5, symptom) // Its users pause.
		if c.expect(t, "while it is "+name, "h0", ""); !strings.Contains(c.Of("h0").Detail(), "not emptied, since fewer than a tenth") {
			t.Errorf("the verdict says %q", c.Of("h0").Detail())
		}
		c.run(1, both(symptom, harmed))
		c.expect(t, "once its users suffer", "h0", "h0")
	}
}

func TestAFailingDiskIsLeftBeforeUsersNotice(t *testing.T) {
	c := cluster{hosts: 4}
	c.run(4, both(failing, unharmed))
	c.expect(t, "after four seconds", "h0", "h0")
}

func TestAGainIsALongWaitThatIsRareElsewhere(t *testing.T) {
	waits := func(quick, long uint64) (h evidence.Histogram) {
		h[evidence.BucketOf(200*ms)], h[evidence.BucketOf(300*ms)] = quick, long
		return h
	}
	type byHost = map[string]evidence.Histogram
	for name, c := range map[string]struct {
		fleets map[string]byHost
		want   bool
	}{
		"a tenth":                     {map[string]byHost{"a": {"here": waits(90, 10), "there": waits(100, 1)}}, true},
		"less":                        {map[string]byHost{"a": {"here": waits(91, 9), "there": waits(100, 0)}}, false},
		"too few to tell":             {map[string]byHost{"a": {"here": waits(2, 2), "there": waits(100, 0)}}, false},
		"as many elsewhere":           {map[string]byHost{"a": {"here": waits(50, 50), "there": waits(60, 40)}}, false},
		"a fleet that is only here":   {map[string]byHost{"a": {"here": waits(50, 50)}}, true},
		"a small fleet beside a busy": {map[string]byHost{"a": {"here": waits(0, 9)}, "b": {"here": waits(900, 0)}}, false},
	} {
		if g := Gains(c.fleets)["here"]; g.worthAMove() != c.want {
			t.Errorf("%s: the gain is %+v", name, g)
		}
	}
}

func TestAnEmptiedHostStaysAwayMuchLongerEachTime(t *testing.T) {
	c := cluster{hosts: 3}
	for _, away := range []time.Duration{10 * time.Minute, 40 * time.Minute, 160 * time.Minute} {
		c.run(5, both(lossy, harmed))
		c.run(int(away / Round))
		c.expect(t, "at the end of its probation", "h0", "h0")
		c.run(1)
		c.expect(t, "after its probation", "", "")
	}
}

func TestTwoHostsDoNotTakeTurnsToBeEmptied(t *testing.T) {
	c := cluster{hosts: 4}
	c.run(6, both(stalling, harmed))
	c.run(60)
	c.run(6, nil, both(lossy, harmed))
	c.run(60)
	c.run(6, both(stalling, harmed))
	c.expect(t, "when the first is slow again", "h0 h1", "h1")
}
