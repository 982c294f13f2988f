package bench

import (
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/corpus"
	"sluice.dev/sluice/internal/bench/corpus/catalog"
)

func TestOnlyAStopThatNoUserMetCountsAsACatch(t *testing.T) {
	bad := func(name string, rare bool) catalog.Release {
		return catalog.Release{Name: name, Kind: catalog.Other, Set: "develop", Rare: rare}
	}
	sound := catalog.Release{Name: corpus.Rebuild, Kind: catalog.Healthy, Set: "develop"}
	var got strings.Builder
	printTargets(&got, []corpus.Outcome{
		{Release: bad("a", false), Ending: corpus.Held},
		{Release: bad("b", false), Ending: corpus.Stopped, Seen: 0.01, Verdict: "errors"},
		{Release: bad("c", true), Ending: corpus.Untested},
		{Release: bad("d", true)},
		{Release: sound, State: corpus.Quiet, Ending: corpus.Passed},
		{Release: sound, State: corpus.Quiet, Ending: corpus.Untested},
	})
	const want = `
MISSED develop/b (other): stopped. errors
MISSED develop/c (other, rare): untested.
MISSED develop/d (other, rare): not finished.
MISSED develop/rebuild (quiet): untested.
1 of 2 bad releases on routes in use, stopped before any user met them
0 of 2 bad releases on rare routes, stopped before any user met them
1 of 2 releases that change no behaviour, passed on quiet fleets
`
	if got.String() != want {
		t.Errorf("got %s", &got)
	}
}

func TestTheHarmlessStepMakesItsDeploysInEachSetAndState(t *testing.T) {
	w := DefaultReleases()
	w.Sets, w.Harmless = []string{"develop", "heldout"}, 55
	deploys, fleets := 0, map[string]bool{}
	for _, trial := range w.planHarmless() {
		deploys += len(w.buildsOf(trial)) - 1
		if fleets[trial.Release.Set+string(trial.State)] = true; trial.Release.Kind != catalog.Healthy {
			t.Errorf("%+v", trial)
		}
	}
	if deploys != 55 || len(fleets) != 6 {
		t.Errorf("%d deploys in %v", deploys, fleets)
	}
}
