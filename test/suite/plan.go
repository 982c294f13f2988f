package main

import (
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/testkit/cores"
)

// placement is where a job runs.
type placement int

const (
	// anywhere is for the builds that other jobs wait for.
	anywhere placement = iota
	// ownCores confines the job to cores that no other test has.
	ownCores
	// besideCluster is for a test whose clusters take their own cores, in testcluster.AwaitTurn.
	besideCluster
	// idleTime is for work that has no clock to keep up with. It gets only the time that other jobs leave.
	idleTime
)

// job is one command in the queue.
type job struct {
	name      string
	dir       string
	command   []string
	env       []string
	placement placement
	// cores is how many the job or its cluster takes.
	cores int
	// needs is the build that must have passed first, if any.
	needs *job
}

func (j *job) isShort() bool {
	return slices.Contains(j.command, "-short") || slices.Contains(j.command, "-test.short")
}

// settings are what a plan depends on, besides the packages.
type settings struct {
	patterns []string
	// programs is a folder for test binaries.
	programs           string
	cores, share, turn int
	timeout            time.Duration
}

const simulation = "internal/sim"

// raced matches the packages that are also tested under the race detector.
var raced = regexp.MustCompile(`^internal/(engine|protocol|node|gateway|controller|sim)(/|$)`)

// The race detector does not watch SQLite's own code, which it would slow many times over. SQLite's memory is outside Go's heap.
var raceFlags = []string{"-race", "-gcflags=github.com/ncruces/go-sqlite3-wasm/...=-race=false"}

// Two tests of the simulation are long, and use one thread. Each pattern here makes a job of
// some of their subtests, and a last job runs all the others.
var (
	seedParts       = []string{"^Reckless$", "^Controlled$", "^Careless$", "^Rehearsed$", "^Rolling$", "^Lanes$", "^Bulky$", "^Large$", "^Compared$", "^Hindered$", "^Grouped$", "^Sick$", "^Loaded$", "^Refusing$"}
	transcriptParts = []string{"[01]-", "[23]-", "[45]-", "[67]-"}
)

type planner struct {
	settings
	jobs             []*job
	build, raceBuild *job
}

// plan returns every job for some packages.
func plan(packages []testPackage, s settings) []*job {
	var racedDirs []string
	for _, p := range packages {
		if raced.MatchString(p.dir) {
			racedDirs = append(racedDirs, "./"+p.dir)
		}
	}
	pl := &planner{settings: s}
	// Each build fills Go's cache, or the jobs that start first would all compile the same packages.
	pl.build = pl.add(job{name: "build", command: slices.Concat([]string{"go", "test", "-exec=true"}, s.patterns)})
	if len(racedDirs) > 0 {
		pl.raceBuild = pl.add(job{name: "build race", command: slices.Concat([]string{"go", "test", "-exec=true", "-vet=off"}, raceFlags, racedDirs), placement: idleTime, needs: pl.build})
	}
	pl.add(job{name: "lint", command: slices.Concat([]string{"golangci-lint", "run", "--timeout", s.timeout.String()}, s.patterns), placement: idleTime, needs: pl.build})
	pl.add(job{name: "quick", command: pl.goTest([]string{"-short"}, s.patterns), placement: ownCores, cores: max(2, s.cores/4), needs: pl.build})
	for _, p := range packages {
		pl.addTests(p)
		if p.hasMutants {
			pl.addMutants(p)
		}
		if raced.MatchString(p.dir) {
			pl.addRaces(p)
		}
	}
	return pl.jobs
}

func (pl *planner) add(j job) *job {
	pl.jobs = append(pl.jobs, &j)
	return &j
}

func (pl *planner) goTest(args ...[]string) []string {
	return slices.Concat([]string{"go", "test", "-json", "-vet=off", "-count=1", "-timeout=" + pl.timeout.String()}, slices.Concat(args...))
}

// isMutantTest reports whether a test builds the system without its safeguards.
func (p testPackage) isMutantTest(name string) bool {
	return p.hasMutants && strings.Contains(name, "Safeguard")
}

// wholePackage returns the arguments of go test for all that addMutants does not run.
func (p testPackage) wholePackage() []string {
	if mutants := slices.DeleteFunc(slices.Clone(p.tests), func(name string) bool { return !p.isMutantTest(name) }); len(mutants) > 0 {
		return []string{"./" + p.dir, "-skip=^(" + strings.Join(mutants, "|") + ")$"}
	}
	return []string{"./" + p.dir}
}

// addTests makes a job of a package, or of each of its tests if they are clusters or simulations.
func (pl *planner) addTests(p testPackage) {
	if !p.hasClusters && p.dir != simulation {
		pl.add(job{name: "test " + p.dir, command: pl.goTest(p.wholePackage()), placement: ownCores, cores: 2, needs: pl.build})
		return
	}
	program := pl.addProgram("test", p, pl.build)
	for _, test := range p.tests {
		switch {
		case p.isMutantTest(test):
		case p.dir != simulation:
			pl.add(program.job(test, besideCluster, cores.ForCluster))
		case test == "TestSeeds":
			pl.addParts(program.job(test, ownCores, 1), test, seedParts)
		default:
			pl.add(program.job(test, ownCores, 2))
		}
	}
}

// addMutants checks that every mutant compiles, and that those of one share are found out.
func (pl *planner) addMutants(p testPackage) {
	for _, test := range p.tests {
		if !p.isMutantTest(test) {
			continue
		}
		command := pl.goTest([]string{"./" + p.dir, "-run=^" + test + "$", "-parallel=4"})
		pl.add(job{name: "edits " + p.dir + " " + test, command: command, placement: idleTime, needs: pl.build})
		// Each mutant of the fault suite needs minutes of a cluster.
		if !strings.HasPrefix(p.dir, "test/") {
			command = slices.Concat(command, []string{"-mutants", fmt.Sprint("-share=", pl.share), fmt.Sprint("-turn=", pl.turn)})
			pl.add(job{name: "mutants " + p.dir + " " + test, command: command, placement: ownCores, cores: 4, needs: pl.build})
		}
	}
}

// addRaces leaves to the plain run the tests that move gigabytes or start other programs, and most seeds.
func (pl *planner) addRaces(p testPackage) {
	if p.dir != simulation {
		pl.add(job{name: "race " + p.dir, command: pl.goTest(raceFlags, []string{"-short"}, p.wholePackage()), placement: ownCores, cores: 2, needs: pl.raceBuild})
		return
	}
	program := pl.addProgram("race", p, pl.raceBuild, raceFlags...)
	for _, test := range p.tests {
		j := program.job(test, idleTime, 0, "-test.short")
		j.env = []string{"GOMAXPROCS=2"}
		switch {
		case p.isMutantTest(test):
		case test == "TestSeeds":
			j.command = append(j.command, "-seeds=5")
			pl.addParts(j, test, seedParts)
		case test == "TestTranscripts":
			pl.addParts(j, test, transcriptParts)
		default:
			pl.add(j)
		}
	}
}

// addParts divides a test's job by patterns for its subtests.
func (pl *planner) addParts(whole job, test string, patterns []string) {
	add := func(suffix, flag string) {
		part := whole
		part.name, part.command = whole.name+"/"+suffix, append(slices.Clone(whole.command), flag)
		pl.add(part)
	}
	for _, pattern := range patterns {
		add(strings.Trim(pattern, "^$"), "-test.run=^"+test+"$/"+pattern)
	}
	add("others", "-test.skip=^"+test+"$/("+strings.Join(patterns, "|")+")")
}

// testProgram is a package's test binary, which is linked once for many jobs.
type testProgram struct {
	kind, dir, path string
	timeout         time.Duration
	build           *job
}

func (pl *planner) addProgram(kind string, p testPackage, needs *job, flags ...string) testProgram {
	out := filepath.Join(pl.programs, kind, p.dir, path.Base(p.dir)+".test")
	command := slices.Concat([]string{"go", "test", "-c", "-vet=off", "-o", out}, flags, []string{"./" + p.dir})
	return testProgram{kind, p.dir, out, pl.timeout, pl.add(job{name: "build " + kind + " " + p.dir, command: command, needs: needs})}
}

func (p testProgram) job(test string, where placement, cores int, flags ...string) job {
	command := []string{
		"go", "tool", "test2json", "-p", path.Join(module, p.dir), p.path,
		"-test.v=test2json", "-test.paniconexit0", "-test.timeout=" + p.timeout.String(), "-test.run=^" + test + "$",
	}
	return job{name: p.kind + " " + p.dir + " " + test, dir: p.dir, command: append(command, flags...), placement: where, cores: cores, needs: p.build}
}

// choose returns the jobs that are wanted, and the builds that those need.
func choose(jobs []*job, wanted func(*job) bool) []*job {
	chosen := map[*job]bool{}
	for _, j := range jobs {
		if wanted(j) {
			for ; j != nil; j = j.needs {
				chosen[j] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return !chosen[j] })
}
