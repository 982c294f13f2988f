package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/bench/corpus"
	"sluice.dev/sluice/internal/bench/corpus/catalog"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// The steps of Releases.
const (
	corpusStep   = "corpus"
	rollbackStep = "rollback"
	harmlessStep = "harmless"
)

// maxParallel leaves descriptors for the requests that hang: a trial keeps some 300 open, and up to 4,000.
const maxParallel = 16

// ErrNoSuchRelease means that a name, kind or set matches nothing in the corpus.
var ErrNoSuchRelease = errors.New("no such release")

// Releases is the workload that tries a corpus of releases against the gate.
type Releases struct {
	corpus.Setup
	Steps []string `json:"steps"`
	// Only has names and kinds of releases, and Sets names of sets. Empty, they leave none out.
	Only []string `json:"only,omitempty"`
	Sets []string `json:"sets,omitempty"`
	// Harmless is how many deploys the harmless step makes.
	Harmless int `json:"harmless"`
	// Repeat is how often each release is tried, and Parallel how many trials run at once.
	Repeat   int    `json:"repeat"`
	Parallel int    `json:"parallel"`
	Seed     uint64 `json:"seed"`

	// Builds and Dir are as Programs and Dir of Options.
	Builds Programs `json:"-"`
	Dir    string   `json:"-"`
}

// DefaultReleases returns the workload with its defaults.
func DefaultReleases() Releases {
	return Releases{
		Setup: corpus.Setup{
			Hosts: 2, Nodes: 4, Cells: 2000, Rate: 400, StoreLatency: 20 * time.Millisecond, Warmup: 5 * time.Second, Patience: 3 * time.Minute,
			RareDeploys: 10, RareRestart: true,
		},
		Steps: []string{corpusStep, rollbackStep}, Harmless: 300, Repeat: 1, Parallel: min(max(1, runtime.NumCPU()/2), maxParallel), Seed: 1,
	}
}

// Check reports what is wrong with the workload.
func (w Releases) Check() error {
	switch {
	case len(w.Steps) == 0 || slices.ContainsFunc(w.Steps, func(s string) bool { return s != corpusStep && s != rollbackStep && s != harmlessStep }):
		return fmt.Errorf("the steps are %s, %s and %s", corpusStep, rollbackStep, harmlessStep)
	case slices.Contains(w.Steps, harmlessStep) && (len(w.Sets) == 0 || slices.ContainsFunc(w.Sets, func(s string) bool { return ownApps[s].Play == nil })):
		return fmt.Errorf("the step %s needs some of the sets %s", harmlessStep, strings.Join(slices.Sorted(maps.Keys(ownApps)), ", "))
	case w.RareDeploys < 0:
		return errors.New("the deploys after a rare route's last call cannot be fewer than none")
	case min(w.Hosts, w.Nodes, w.Repeat, w.Parallel, w.Harmless) < 1 || w.Rate <= 0 || w.Warmup <= 0 || w.Patience <= 0:
		return errors.New("hosts, nodes, repeat, parallel, harmless, rate, warm-up and patience must be above zero")
	case w.Cells < corpus.MinCells:
		return fmt.Errorf("there must be at least %d cells", corpus.MinCells)
	}
	file, err := corpus.Merge("name: tracker", w.Settings)
	if err == nil {
		_, err = fleet.ParseFile([]byte(file))
	}
	return err
}

func (p Programs) tracker(ctx context.Context, release string) (string, error) {
	return p.find("tracker-"+cmp.Or(release, "catalog"), func(source, out string) error {
		return rig.Build(ctx, source, "./internal/bench/corpus/tracker", out, "-X main.release="+release)
	})
}

// catalog asks the app which releases it has.
func (p Programs) catalog(ctx context.Context) (all []catalog.Release, err error) {
	program, err := p.tracker(ctx, "")
	if err != nil {
		return nil, err
	}
	printed, err := exec.CommandContext(ctx, program).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return nil, fmt.Errorf("listing the releases: %w: %s", err, exit.Stderr)
	} else if err != nil {
		return nil, err
	}
	err = json.Unmarshal(printed, &all)
	return all, err
}

// choose returns the releases that Only and Sets pick.
func (w Releases) choose(all []catalog.Release) ([]catalog.Release, error) {
	named := func(r catalog.Release, word string) bool { return r.Name == word || string(r.Kind) == word }
	chosen := slices.DeleteFunc(slices.Clone(all), func(r catalog.Release) bool {
		return r.Kind == catalog.Earlier || len(w.Sets) > 0 && !slices.Contains(w.Sets, r.Set) ||
			len(w.Only) > 0 && !slices.ContainsFunc(w.Only, func(word string) bool { return named(r, word) })
	})
	for _, word := range w.Only {
		if !slices.ContainsFunc(chosen, func(r catalog.Release) bool { return named(r, word) }) {
			return nil, fmt.Errorf("%w: %q", ErrNoSuchRelease, word)
		}
	}
	for _, set := range w.Sets {
		if !slices.ContainsFunc(chosen, func(r catalog.Release) bool { return r.Set == set }) {
			return nil, fmt.Errorf("%w in the set %q", ErrNoSuchRelease, set)
		}
	}
	return chosen, nil
}

// plan lists the trials of the corpus step. A trial's seed does not depend on which others there are.
func (w Releases) plan(chosen []catalog.Release) (trials []corpus.Trial) {
	for _, r := range chosen {
		for round := range w.Repeat {
			seed := fnv.New32a()
			fmt.Fprint(seed, w.Seed, r.Name, round)
			trials = append(trials, corpus.Trial{Release: r, Seed: uint64(seed.Sum32()), Dir: fmt.Sprintf("%s-%d", r.Name, round+1)})
		}
	}
	return trials
}

// Run tries the releases. A trial that cannot be finished is reported, and does not stop the others.
func (w Releases) Run(ctx context.Context, progress io.Writer) (report ReleasesReport, err error) {
	report.Workload = w
	scratch, err := os.MkdirTemp("", "sluice-bench-")
	if err != nil {
		return report, err
	}
	defer os.RemoveAll(scratch)
	own := w.Builds == Programs{}
	w.Builds.Dir = cmp.Or(w.Builds.Dir, scratch)
	if own {
		w.Sluice, err = os.Executable()
	} else {
		w.Sluice, err = w.Builds.sluice(ctx)
	}
	if err != nil {
		return report, err
	}
	all, err := w.Builds.catalog(ctx)
	if err != nil {
		return report, err
	}
	chosen, err := w.choose(slices.Concat(all, w.releasesOfOwnApps()))
	if err != nil {
		return report, err
	}
	var trials, harmless, rollback []corpus.Trial
	if slices.Contains(w.Steps, corpusStep) {
		trials = w.plan(chosen)
	}
	if slices.Contains(w.Steps, harmlessStep) {
		harmless = w.planHarmless()
	}
	if slices.Contains(w.Steps, rollbackStep) {
		plain := all[slices.IndexFunc(all, func(r catalog.Release) bool { return r.Name == catalog.Plain })]
		rollback = []corpus.Trial{{Release: plain, Seed: w.Seed, Dir: rollbackStep, Undo: true}}
	}
	if w.Programs, err = w.build(ctx, slices.Concat(trials, harmless, rollback), progress); err != nil {
		return report, err
	}
	var errs [3]error
	report.Trials, errs[0] = w.try(ctx, trials, progress)
	report.Harmless, errs[1] = w.try(ctx, harmless, progress)
	// This one is timed with the machine to itself.
	report.Rollback, errs[2] = w.try(ctx, rollback, progress)
	report.sumUp()
	return report, cmp.Or(context.Cause(ctx), errors.Join(errs[:]...))
}

// build links every program first, so that the linker is no part of the trials' noise.
func (w Releases) build(ctx context.Context, trials []corpus.Trial, progress io.Writer) (map[string]string, error) {
	var names []string
	others := map[ownBuild]bool{}
	for _, t := range trials {
		if _, own := ownApps[t.Release.Set]; !own {
			names = append(names, corpus.Needs(t.Release)...)
			continue
		}
		for _, b := range w.buildsOf(t) {
			others[b] = true
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	fmt.Fprintf(progress, "Linking %d programs...\n", len(names)+len(others))
	var mu sync.Mutex
	paths := map[string]string{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(w.Parallel)
	for _, name := range names {
		group.Go(func() error {
			path, err := w.Builds.tracker(ctx, name)
			mu.Lock()
			defer mu.Unlock()
			paths[name] = path
			return err
		})
	}
	for b := range others {
		group.Go(func() error {
			_, err := w.Builds.ownApp(ctx, b.set, b.release, b.number)
			return err
		})
	}
	return paths, group.Wait()
}

func (w Releases) try(ctx context.Context, trials []corpus.Trial, progress io.Writer) ([]corpus.Outcome, error) {
	outcomes, errs := make([][]corpus.Outcome, len(trials)), make([]error, len(trials))
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(w.Parallel)
	for i, t := range trials {
		group.Go(func() error {
			all, err := w.tryOne(ctx, t)
			if err != nil {
				errs[i] = fmt.Errorf("%s: %w", t.Dir, err)
			}
			mu.Lock()
			defer mu.Unlock()
			outcomes[i] = all
			var endings []string
			for _, o := range all {
				endings = append(endings, string(cmp.Or(o.Ending, notFinished)))
			}
			fmt.Fprintf(progress, "%s: %s\n", t.Dir, strings.Join(endings, ", "))
			return nil
		})
	}
	_ = group.Wait() // The errors are in errs.
	return slices.Concat(outcomes...), errors.Join(errs...)
}

// tryOne keeps the cluster's folder if it was asked to, or if its logs will be needed.
func (w Releases) tryOne(ctx context.Context, t corpus.Trial) (all []corpus.Outcome, err error) {
	if t.Dir, err = w.folder(ctx, t.Dir); err == nil {
		all, err = w.tryAny(ctx, t)
	}
	if len(all) == 0 {
		all = []corpus.Outcome{{Release: t.Release, State: t.State}}
	}
	o := &all[len(all)-1]
	if err != nil {
		o.Misses = append(o.Misses, "it could not be finished: "+err.Error())
	}
	err = errors.Join(err, o.Promises.Err())
	switch {
	case t.Dir == "":
	case err != nil && ctx.Err() == nil:
		err = fmt.Errorf("%w (the cluster's logs are in %s)", err, t.Dir)
	case w.Dir == "":
		_ = os.RemoveAll(t.Dir)
	}
	return all, err
}

// folder makes a new one for a trial.
func (w Releases) folder(ctx context.Context, name string) (string, error) {
	if ctx.Err() != nil {
		return "", context.Cause(ctx)
	}
	if err := os.MkdirAll(cmp.Or(w.Dir, os.TempDir()), 0o700); err != nil {
		return "", err
	}
	return os.MkdirTemp(w.Dir, "sluice-"+name+"-")
}
