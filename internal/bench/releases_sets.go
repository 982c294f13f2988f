package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/bench/corpus"
	"sluice.dev/sluice/internal/bench/corpus/catalog"
	"sluice.dev/sluice/internal/bench/corpus/sets"
	"sluice.dev/sluice/internal/bench/corpus/sets/clinic"
	"sluice.dev/sluice/internal/bench/corpus/sets/develop"
	"sluice.dev/sluice/internal/bench/corpus/sets/heldout"
	"sluice.dev/sluice/internal/bench/corpus/sets/ledger"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/twin"
)

// ownApps has the sets that are not the tracker's, by name. One is tried only if it is asked for.
var ownApps = map[string]sets.Set{"develop": develop.Set, "heldout": heldout.Set, "ledger": ledger.Set, "clinic": clinic.Set}

// releasesOfOwnApps returns those of the sets that were asked for.
func (w Releases) releasesOfOwnApps() (all []catalog.Release) {
	for _, name := range w.Sets {
		all = append(all, corpus.ReleasesOf(name, ownApps[name])...)
	}
	return all
}

// ownApp builds a release of a set's app. The base release has no name. Each number gives a program another digest.
func (p Programs) ownApp(ctx context.Context, set, release string, number int) (string, error) {
	return p.find(fmt.Sprintf("%s-%s-%d", set, cmp.Or(release, catalog.Base), number), func(source, out string) error {
		if app := ownApps[set].TypeScript; app != "" {
			text := fmt.Appendf(nil, "export const release: string = %q;\nObject.assign(globalThis, { build: %d });\n", release, number)
			return twin.Copy(source, app, out, "src/release.ts", text)
		}
		return rig.Build(ctx, source, ownApps[set].App, out, fmt.Sprintf("-X main.release=%s -buildid=%d", release, number))
	})
}

// ownBuild is an argument list of ownApp.
type ownBuild struct {
	set, release string
	number       int
}

// buildsOf lists what a trial of such a set deploys, in order.
func (w Releases) buildsOf(t corpus.Trial) (all []ownBuild) {
	rebuilds := t.Earlier
	if t.State == "" && t.Release.Rare {
		rebuilds = w.RareDeploys
	}
	for number := range 1 + rebuilds {
		all = append(all, ownBuild{t.Release.Set, "", number})
	}
	return append(all, ownBuild{t.Release.Set, t.Release.Name, 0})
}

// deploysPerFleet is how many of the harmless step's deploys share a fleet.
const deploysPerFleet = 10

// planHarmless shares the harmless step's deploys among fleets of each set and state. A fleet's last is a release of its set that changes no answer.
func (w Releases) planHarmless() (trials []corpus.Trial) {
	states := []corpus.State{corpus.Quiet, corpus.Busy, corpus.Restarted}
	for i := 0; i*deploysPerFleet < w.Harmless; i++ {
		round := i / len(states)
		name := w.Sets[round%len(w.Sets)]
		set := ownApps[name]
		set.Releases = slices.DeleteFunc(slices.Clone(set.Releases), func(r sets.Release) bool { return r.Kind != sets.ChangesNoAnswer })
		releases := corpus.ReleasesOf(name, set)
		t := corpus.Trial{
			Release: releases[(round/len(w.Sets)*len(states)+i%len(states))%len(releases)], State: states[i%len(states)],
			Earlier: min(deploysPerFleet, w.Harmless-i*deploysPerFleet) - 1, Seed: w.Seed<<32 + uint64(i)<<16,
		}
		t.Dir = fmt.Sprintf("%s-%s-%d", name, t.State, i+1)
		trials = append(trials, t)
	}
	return trials
}

// tryAny runs a trial of any set, once its programs have been built. It has an outcome for each deploy that counts.
func (w Releases) tryAny(ctx context.Context, t corpus.Trial) ([]corpus.Outcome, error) {
	set, ok := ownApps[t.Release.Set]
	if !ok {
		o, err := w.Try(ctx, t)
		return []corpus.Outcome{o}, err
	}
	var programs []string
	for _, b := range w.buildsOf(t) {
		program, err := w.Builds.ownApp(ctx, b.set, b.release, b.number)
		if err != nil {
			return nil, err
		}
		programs = append(programs, program)
	}
	last := len(programs) - 1
	trial := corpus.SetTrial{Trial: t, Set: set, Base: programs[0], Rebuilds: programs[1:last], Program: programs[last]}
	if t.State != "" {
		return w.TryHarmless(ctx, trial)
	}
	o, err := w.TrySet(ctx, trial)
	return []corpus.Outcome{o}, err
}
