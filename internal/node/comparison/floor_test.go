package comparison

import (
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
)

// lateRound has had one trial of each of its routes, and its time is just up.
func lateRound(floor int) *round {
	r := &round{service: &Service{samples: samples{maxBytes: 1 << 20}}, order: control.ComparisonOrder{For: 5 * time.Second, Floor: floor}, spent: ledger{}, until: time.Now()}
	for route, kept := range map[string]int{"GET /busy": 20, "GET /search": 20, "GET /rare": 2} {
		for i := range kept {
			r.service.samples.offer(sampleOf(route, fmt.Sprint("/?p", i), "200", i, 0))
			r.service.samples.offer(sampleOf(route, fmt.Sprint("/?p", i), "404", i, 0))
		}
		r.spent[route], r.spent[account(route, "404")], r.spent[trials+route] = time.Second, time.Second, 1
	}
	r.spent[trials+"GET /busy"] = 9
	return r
}

func TestARoundWhoseTimeIsUpGoesOnWithRoutesBelowTheFloor(t *testing.T) {
	for name, c := range map[string]struct {
		floor   int
		trial   time.Duration
		hurried []string
		want    map[string]int
	}{
		"to the floor, or the last sample": {6, time.Millisecond, nil, map[string]int{"GET /search": 5, "GET /rare": 2}},
		"for its time once more":           {6, 1250 * time.Millisecond, nil, map[string]int{"GET /search": 2, "GET /rare": 2}},
		"not without a floor":              {0, time.Millisecond, nil, nil},
		"not if a try must follow":         {6, time.Millisecond, []string{"GET /busy"}, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, got := lateRound(c.floor), map[string]int{}
			r.found.Hurried = c.hurried
			for s := r.next(); s != nil; s = r.next() {
				if !s.wasServed() {
					t.Errorf("%s: it has taken a refusal", name)
				}
				got[s.route]++
				r.spent[trials+s.route]++
				time.Sleep(c.trial)
			}
			if !maps.Equal(got, c.want) {
				t.Errorf("%s: it has taken %v, not %v", name, got, c.want)
			}
		})
	}
}

func TestARouteWithoutATrialComesBeforeTheFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := lateRound(6)
		r.spent[trials+"GET /rare"] = 0
		r.service.samples.offer(sampleOf("GET /new", "/", "404", 0, 0))
		if s := r.next(); s.route != "GET /new" {
			t.Errorf("it has taken one of %s", s.route)
		}
	})
}
