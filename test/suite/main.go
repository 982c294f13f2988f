// Suite runs every test, the linter, the race detector and a share of the mutants, from one queue, longest first.
// Run it in the repository's root. test/README.md describes it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/testkit/cores"
)

// mutantTurn is the share of the mutants that is tried. Advance it after each release. It does not follow the
// source, because a commit would then fail for a mutant that its change has nothing to do with.
const mutantTurn = 0

var (
	only    = flag.String("run", "", "run only the jobs whose names match this `pattern`")
	except  = flag.String("skip", "", "leave out the jobs whose names match this `pattern`")
	list    = flag.Bool("list", false, "print the queue, and run nothing")
	record  = flag.Bool("record", false, "save how long the jobs took in "+timesFile)
	width   = flag.Int("cores", cores.Count(), "how many cores to keep busy")
	share   = flag.Int("share", 16, "try about one mutant in `N`")
	turn    = flag.Int("turn", mutantTurn, "which share of the mutants to try")
	timeout = flag.Duration("timeout", 20*time.Minute*time.Duration(max(1, 16/runtime.NumCPU())), "how long one job's tests may take")
)

func main() {
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "usage: go run ./test/suite [flags] [packages]")
		flag.PrintDefaults()
	}
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	switch passed, err := runSuite(ctx, flag.Args()); {
	case err != nil:
		fmt.Fprintln(os.Stderr, "suite:", err)
		os.Exit(2)
	case !passed:
		os.Exit(1)
	}
}

func runSuite(ctx context.Context, patterns []string) (passed bool, _ error) {
	wanted, onlyErr := regexp.Compile(*only)
	unwanted, exceptErr := regexp.Compile(*except)
	times, timesErr := readTimes(timesFile)
	if err := errors.Join(onlyErr, exceptErr, timesErr); err != nil {
		return false, err
	}
	needed := uint64(partRunBytes)
	if len(patterns) == 0 && *only == "" {
		needed = wholeRunBytes
	}
	if err := checkRoom(os.TempDir(), needed); err != nil && !*list {
		return false, err
	}
	if len(patterns) == 0 {
		patterns = []string{"./..."}
	}
	packages, err := findPackages(patterns)
	if err != nil {
		return false, err
	}
	dir, err := os.MkdirTemp("", "sluice-suite-")
	if err != nil {
		return false, err
	}
	defer os.Remove(dir) // It stays if it has logs.
	programs := filepath.Join(dir, "programs")
	defer os.RemoveAll(programs)

	s := settings{patterns: patterns, programs: programs, cores: *width, share: *share, turn: *turn, timeout: *timeout}
	all := plan(packages, s)
	jobs := choose(all, func(j *job) bool {
		return wanted.MatchString(j.name) && (*except == "" || !unwanted.MatchString(j.name))
	})
	if len(jobs) == 0 {
		return false, errors.New("no job matches; -list shows their names")
	}
	times.sort(jobs)
	if *list {
		for _, j := range jobs {
			fmt.Printf("%4.0f s  %s\n", times.expected(j).Seconds(), j.name)
		}
		return true, nil
	}

	report := newReport(os.Stdout, dir, len(jobs))
	(&queue{waiting: jobs, cores: *width}).drain(func(j *job) outcome { return execute(ctx, j) }, func(j *job, o outcome) {
		if ctx.Err() == nil {
			report.add(j, o)
			times.note(j, o)
		}
	})
	if ctx.Err() != nil {
		report.finish()
		return false, errors.New("interrupted")
	}
	if *record {
		if len(flag.Args()) == 0 {
			times.keepOnly(all)
		}
		if err := times.write(timesFile); err != nil {
			return false, err
		}
	}
	return report.finish(), nil
}
