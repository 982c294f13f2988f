package command

import (
	"testing"
	"time"
)

func TestAMigrationRoundGivesWay(t *testing.T) {
	const ms, plenty = time.Millisecond, 1 << 30
	for name, c := range map[string]struct {
		round  paceRound
		budget int64
		want   time.Duration
	}{
		"a calm node works a quarter of the time":  {paceRound{work: 20 * ms, saving: 25 * ms}, plenty, 35 * ms},
		"a busy one works a twentieth":             {paceRound{work: 20 * ms, saving: 25 * ms, busy: true}, plenty, 355 * ms},
		"the wait for the store counts as rest":    {paceRound{work: 20 * ms, saving: 100 * ms}, plenty, 0},
		"a slow store is given time":               {paceRound{work: 20 * ms, saving: 650 * ms}, plenty, time.Second},
		"the fleet's budget holds":                 {paceRound{work: 20 * ms, saving: 30 * ms, bytes: 1 << 20}, 1 << 20, 950 * ms},
		"and so does the node's own":               {paceRound{work: 20 * ms, saving: 30 * ms, bytes: 8 << 20}, plenty, 950 * ms},
		"the job goes on even after an outage":     {paceRound{work: 20 * ms, saving: time.Hour}, plenty, longestRest},
		"or after a large cell with little budget": {paceRound{work: time.Second, bytes: 1 << 30}, 0, longestRest},
	} {
		if got := c.round.rest(c.budget); got != c.want {
			t.Errorf("%s: it rests for %v, not %v", name, got, c.want)
		}
	}
}

func TestAMigrationUsesOnlyWhatTheStoreBears(t *testing.T) {
	const ms = time.Millisecond
	after := func(s storeShare, medians int, saving time.Duration) storeShare {
		for range medians * medianRounds {
			s = s.after(paceRound{rested: time.Second, work: 5 * ms, saving: saving})
		}
		return s
	}
	for _, usual := range []time.Duration{ms, 25 * ms, 110 * ms} {
		calm := after(storeShare{part: firstPart}, 5, usual)
		if calm.part != 1 {
			t.Errorf("on a store that takes %v, it uses %v of its budget", usual, calm.part)
		}
		if part := after(calm.after(paceRound{saving: 30 * usual}), 1, usual).part; part != 1 {
			t.Errorf("after one round of %v, it uses %v of its budget", 30*usual, part)
		}
		slow := 2*usual + 10*ms
		if part := after(calm, 2, slow).part; part < 0.48 || part > 0.5 {
			t.Errorf("after two medians of %v, it uses %v of its budget", slow, part)
		}
		least := after(calm, 12, slow)
		if least.part != leastPart {
			t.Errorf("on a store that stays slow, it uses %v of its budget", least.part)
		}
		if part := after(least, 6, usual).part; part != 1 {
			t.Errorf("on a store that has recovered, it uses %v of its budget", part)
		}
	}
}

func TestHalvingTheShareHalvesThePaceWhateverTheBudget(t *testing.T) {
	round := paceRound{bytes: roundBytes}
	for _, budget := range []int64{1 << 20, 64 << 20, 1 << 30} {
		whole, half := round.rest(storeShare{part: 1}.of(budget)), round.rest(storeShare{part: 0.5}.of(budget))
		if half != 2*whole {
			t.Errorf("with a budget of %d, a round rests for %v, and for %v at half the share", budget, whole, half)
		}
	}
}
