package bench

import (
	"cmp"
	"context"

	"sluice.dev/sluice/internal/bench/corpus"
	"sluice.dev/sluice/internal/bench/corpus/catalog"
	"sluice.dev/sluice/internal/bench/corpus/sets"
	"sluice.dev/sluice/internal/bench/corpus/sets/develop"
	"sluice.dev/sluice/internal/bench/corpus/sets/heldout"
	"sluice.dev/sluice/internal/bench/rig"
)

// ownApps has the sets that are not the tracker's, by name. One is tried only if it is asked for.
var ownApps = map[string]sets.Set{"develop": develop.Set, "heldout": heldout.Set}

// releasesOfOwnApps returns those of the sets that were asked for.
func (w Releases) releasesOfOwnApps() (all []catalog.Release) {
	for _, name := range w.Sets {
		all = append(all, corpus.ReleasesOf(name, ownApps[name])...)
	}
	return all
}

// ownApp builds a release of a set's app. The base release has no name.
func (p Programs) ownApp(ctx context.Context, set, release string) (string, error) {
	return p.find(set+"-"+cmp.Or(release, catalog.Base), func(source, out string) error {
		return rig.Build(ctx, source, ownApps[set].App, out, "-X main.release="+release)
	})
}

// ownAppPrograms returns what a trial of such a set runs: the base release and the release.
func (p Programs) ownAppPrograms(ctx context.Context, r catalog.Release) (base, program string, err error) {
	if base, err = p.ownApp(ctx, r.Set, ""); err != nil {
		return "", "", err
	}
	program, err = p.ownApp(ctx, r.Set, r.Name)
	return base, program, err
}

// tryAny runs a trial of any set, once its programs have been built.
func (w Releases) tryAny(ctx context.Context, t corpus.Trial) (_ corpus.Outcome, err error) {
	set, ok := ownApps[t.Release.Set]
	if !ok {
		return w.Try(ctx, t)
	}
	trial := corpus.SetTrial{Trial: t, Set: set}
	if trial.Base, trial.Program, err = w.Builds.ownAppPrograms(ctx, t.Release); err != nil {
		return corpus.Outcome{Release: t.Release}, err
	}
	return w.TrySet(ctx, trial)
}
