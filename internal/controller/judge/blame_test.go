package judge

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// lives has one node of each release serve 50 cells, the old one from a minute before the new one. ending says how a call
// goes that begins at some age of its node, and how long it takes. It returns the worst finding, and the last.
func lives(c Case, ending func(release int, age time.Duration) (evidence.Ending, time.Duration)) (worst, last Finding) {
	c.Ready, c.Trial = true, NewTrial(newRelease, oldRelease)
	c.New.All.Requests = 1000
	born := [...]time.Duration{oldRelease: 0, newRelease: time.Minute}
	tallies := [...]*evidence.Tally{oldRelease: evidence.NewTally(), newRelease: evidence.NewTally()}
	for now := slice; now < 2*time.Minute; now += slice {
		for release := oldRelease; release <= newRelease && now > born[release]; release++ {
			for cell := range 50 {
				call := evidence.Call{Route: "GET /notes", Cell: fmt.Sprint(release, cell, now/time.Second%4)}
				call.Ending, call.Took = ending(release, now-born[release])
				call.At = now - born[release] + call.Took
				tallies[release].Add(&call)
			}
			if name := fmt.Sprint(release); now >= born[newRelease] {
				c.Trial.Add(name, release, &control.Report{Evidence: new(tallies[release].Report(c.Trial.Known(name), nil))}, now, limits)
			}
		}
		last = Judge(c, limits)
		worst = worst.or(last)
	}
	return worst, last
}

func TestAReleaseIsNotBlamedForAWarmUpThatTheOldOneHadToo(t *testing.T) {
	const never = time.Hour
	for _, fault := range []evidence.Ending{evidence.Hang, evidence.Failure} {
		for _, c := range []struct {
			old, next time.Duration
			want      Outcome
		}{{5 * time.Second, 5 * time.Second, Doubtful}, {0, 5 * time.Second, Bad}, {5 * time.Second, never, Bad}, {5 * time.Second, 0, Good}} {
			worst, last := lives(Case{}, func(release int, age time.Duration) (evidence.Ending, time.Duration) {
				if age < [...]time.Duration{oldRelease: c.old, newRelease: c.next}[release] {
					return fault, time.Millisecond
				}
				return evidence.Success, time.Millisecond
			})
			if worst.Outcome != c.want || c.want != Bad && last.Outcome != Good {
				t.Errorf("with ending %d for %v and then for %v, the worst is %+v, and the last %+v", fault, c.old, c.next, worst, last)
			}
		}
	}
}

// Both releases warm up on one route for 5 s. The new one also has a fault on another, which must hold it from its first calls.
func TestAWarmUpHidesNoOtherFault(t *testing.T) {
	const cold, born = 5 * time.Second, time.Minute
	for name, c := range map[string]struct {
		fails func(age time.Duration) bool
		// The release must not look good from one age on, and must have its verdict by another.
		heldFrom, judgedBy time.Duration
	}{
		"a route that never works":     {func(time.Duration) bool { return true }, slice, 3 * cold},
		"a route that fails, in turns": {func(age time.Duration) bool { return age/slice%4 != 1 }, slice, 3 * cold},
		"a route that works once":      {func(age time.Duration) bool { return age != 4*time.Second }, slice, 3 * cold},
		"a route that ceases to work":  {func(age time.Duration) bool { return age > time.Second }, slice, 2 * cold},
		"no fault":                     {func(time.Duration) bool { return false }, time.Hour, 0},
	} {
		trial := Case{Ready: true, Trial: NewTrial(newRelease, oldRelease)}
		trial.New.All.Requests = 1000
		tallies, judged := [...]*evidence.Tally{oldRelease: evidence.NewTally(), newRelease: evidence.NewTally()}, time.Duration(0)
		for now := slice; now < 2*born && judged == 0; now += slice {
			ages := [...]time.Duration{oldRelease: now, newRelease: now - born}
			for release := oldRelease; release <= newRelease && ages[release] > 0; release++ {
				age := ages[release]
				for route, fails := range map[string]bool{"GET /cached": age < cold, "POST /pay": release == newRelease && c.fails(age)} {
					for cell := range 50 {
						call := evidence.Call{Route: route, Cell: fmt.Sprint(release, cell, now/time.Second%4), At: age, Took: time.Millisecond}
						if call.Ending = evidence.Success; fails {
							call.Ending = evidence.Failure
						}
						tallies[release].Add(&call)
					}
				}
				if node := fmt.Sprint(release); now >= born {
					trial.Trial.Add(node, release, &control.Report{Evidence: new(tallies[release].Report(trial.Trial.Known(node), nil))}, now, limits)
				}
			}
			switch found, age := Judge(trial, limits), ages[newRelease]; {
			case found.Outcome == Bad:
				judged = age
			case found.Outcome == Good && age >= c.heldFrom:
				t.Errorf("%s: it looks good at the age of %v", name, age)
			}
		}
		if judged > c.judgedBy || judged == 0 && c.judgedBy != 0 {
			t.Errorf("%s: the verdict came at the age of %v", name, judged)
		}
	}
}

func TestRefusalsThatWereAcceptedAreNoVerdict(t *testing.T) {
	for route, blamed := range map[string]bool{"GET /notes": false, compare.AdmitRoute: false, "GET /other": true} {
		worst, _ := lives(Case{MeantRefusals: []string{route}}, func(release int, _ time.Duration) (evidence.Ending, time.Duration) {
			return [...]evidence.Ending{oldRelease: evidence.Success, newRelease: evidence.Rejection}[release], time.Millisecond
		})
		if strings.HasPrefix(worst.Verdict(), "rejections") != blamed {
			t.Errorf("with %s accepted, the worst is %+v", route, worst)
		}
	}
}

func TestACostlyReleaseIsNeitherBlamedNorClearedDuringAFlood(t *testing.T) {
	f := newStrainedFleet(rand.New(rand.NewPCG(1, 2)), 1, 0.3)
	f.costs[newRelease] *= 20
	f.stand(15 * time.Second)
	f.move(0)
	f.flood(1, 1)
	if verdict := f.stand(2 * timing.Aftercare); verdict != "" || !f.Undecided() {
		t.Fatalf("with twice the traffic, the verdict is %q, and it is undecided: %t", verdict, f.Undecided())
	}
	f.flood(0, 1)
	if verdict := f.stand(timing.Aftercare); !strings.HasPrefix(verdict, "refusals") {
		t.Errorf("once the traffic is as before, the verdict is %q", verdict)
	}
}
