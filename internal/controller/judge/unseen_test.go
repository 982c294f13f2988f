package judge

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
)

func TestARouteThatHasANewNameIsNotWaitedFor(t *testing.T) {
	type calls = map[string]int
	old := calls{"GET /by/:name": 600, "GET /by/:name/likes": 200, "GET /items": 150, "POST /items": 50}
	for name, c := range map[string]struct {
		new  calls
		want []string
	}{
		"names are dropped": {calls{"GET /by/": 16, "GET /items": 3, "POST /items": 1}, nil},
		"one is changed":    {calls{"GET /by/:name": 12, "GET /by/:who/likes": 4, "GET /items": 3, "POST /items": 1}, nil},
		"a route is added":  {calls{"GET /by/:name": 80, "GET /items": 15, "POST /items": 4, "GET /new": 1}, []string{"requests to GET /by/:name/likes"}},
	} {
		trial := NewTrial(newRelease, oldRelease)
		for release, served := range map[int]calls{oldRelease: old, newRelease: c.new} {
			tally, node := evidence.NewTally(), fmt.Sprint(release)
			trial.Add(node, release, &control.Report{Evidence: &evidence.Report{}}, time.Second, limits)
			for route, count := range served {
				for cell := range count {
					tally.Add(&evidence.Call{Cell: fmt.Sprint(cell), Route: route})
				}
			}
			trial.Add(node, release, &control.Report{Evidence: new(tally.Report(0, nil))}, time.Second, limits)
		}
		var got []string
		for _, series := range (Case{Trial: trial}).Unseen() {
			got = append(got, series.Name)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it waits for %q", name, got)
		}
	}
}
