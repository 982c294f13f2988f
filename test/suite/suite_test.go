package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func names(jobs []*job) (all []string) {
	for _, j := range jobs {
		all = append(all, j.name)
	}
	return all
}

func TestAPlanFollowsFromThePackages(t *testing.T) {
	jobs := plan([]testPackage{
		{dir: "internal/store", tests: []string{"TestA", "TestB"}},
		{dir: "internal/engine/new", tests: []string{"TestA", "TestEachSafeguard"}, hasMutants: true},
		{dir: "test/new", tests: []string{"TestA", "TestB"}, hasClusters: true},
	}, settings{cores: 8})
	want := []string{
		"build", "build race", "lint", "quick", "test internal/store",
		"test internal/engine/new", "edits internal/engine/new TestEachSafeguard", "mutants internal/engine/new TestEachSafeguard", "race internal/engine/new",
		"build test test/new", "test test/new TestA", "test test/new TestB",
	}
	if got := names(jobs); !slices.Equal(got, want) {
		t.Errorf("the jobs are %q", got)
	}
	chosen := choose(jobs, func(j *job) bool { return j.name == "test test/new TestB" })
	if got := names(chosen); !slices.Equal(got, []string{"build", "build test test/new", "test test/new TestB"}) {
		t.Errorf("one test needs %q", got)
	}
}

func TestTheLongestJobStartsFirstAndShortOnesDoNotPassIt(t *testing.T) {
	build := &job{name: "build"}
	own := func(name string, cores int) *job {
		return &job{name: name, placement: ownCores, cores: cores, needs: build}
	}
	jobs := []*job{own("short", 1), {name: "idle", placement: idleTime, needs: build}, own("wide", 4), own("long", 3), build}
	times{"long": time.Hour, "wide": time.Minute}.sort(jobs)
	q := &queue{waiting: jobs, cores: 4}
	started := func(want ...string) {
		t.Helper()
		for q.next() != nil {
		}
		if got := names(q.running); !slices.Equal(got, want) {
			t.Fatalf("%q started, want %q", got, want)
		}
		q.running, q.passed = nil, map[*job]bool{build: true}
	}
	started("build")
	started("long", "idle")
	started("wide")
	started("short")
}

// A real package goes through a real go test, with each way for a job to fail.
func TestEveryFailureIsNamedWithItsLog(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{"go.mod": "module " + module + "/sample\n", "sample_test.go": `package sample
import ("os"; "testing")
func TestPasses(t *testing.T) {}
func TestQuickSkips(t *testing.T) { if testing.Short() { t.Skip("is slow") } }
func TestSkips(t *testing.T) { if testing.Short() { t.Skip("is slow") }; t.Skip("lacks a tool") }
func TestFails(t *testing.T) { t.Error("the sum is wrong") }
func TestExits(t *testing.T) { os.Exit(3) }
`} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if got := testkit.Must(testsIn(filepath.Join(dir, "sample_test.go"))); len(got) != 5 {
		t.Errorf("found the tests %q", got)
	}
	broken := &job{name: "broken build", command: []string{"sh", "-c", "echo it does not compile; exit 1"}}
	jobs := []*job{
		broken, {name: "never", needs: broken},
		{name: "quick", dir: dir, command: []string{"go", "test", "-json", "-vet=off", "-short", "-run=Skips"}},
		{name: "full", dir: dir, command: []string{"go", "test", "-json", "-vet=off"}, placement: idleTime},
	}
	var out bytes.Buffer
	r := newReport(&out, t.TempDir(), len(jobs))
	(&queue{waiting: jobs, cores: 8}).drain(func(j *job) outcome { return execute(t.Context(), j) }, r.add)
	if r.finish() {
		t.Error("the suite passed")
	}
	for _, want := range []string{
		"=== FAIL: sample TestFails\n    sample_test.go:6: the sum is wrong", "=== FAIL: sample TestExits", "=== FAIL: broken build\nit does not compile",
		"SKIP: sample TestSkips: sample_test.go:5: lacks a tool\n", "3 of 4 jobs ran",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the output lacks %q:\n%s", want, &out)
		}
	}
	if !strings.HasSuffix(out.String(), "\n2 passed, 3 failed, 1 skipped\n") {
		t.Errorf("the totals are wrong:\n%s", &out)
	}
}

func TestTimesAreSavedAndReadBack(t *testing.T) {
	saved, path := times{"gone": time.Hour, "now brief": time.Hour, "failed": time.Hour}, filepath.Join(t.TempDir(), "times")
	jobs := []*job{{name: "now brief"}, {name: "failed"}, {name: "test a TestB"}}
	saved.note(jobs[0], outcome{took: time.Second})
	saved.note(jobs[1], outcome{took: time.Second, err: errors.New("exit status 1")})
	saved.note(jobs[2], outcome{took: time.Minute})
	saved.keepOnly(jobs)
	if err := saved.write(path); err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint(testkit.Must(readTimes(path))); got != "map[failed:1h0m0s test a TestB:1m0s]" {
		t.Errorf("read %s", got)
	}
}

func TestADiskWithoutRoomIsRefused(t *testing.T) {
	if err := checkRoom(t.TempDir(), 1); err != nil {
		t.Error(err)
	}
	if err := checkRoom(t.TempDir(), 1<<62); err == nil || !strings.Contains(err.Error(), "GiB free") {
		t.Errorf("got %v", err)
	}
}
