package mutant

import (
	"bytes"
	"cmp"
	"flag"
	"os/exec"
	"slices"
	"testing"
)

var (
	wanted = flag.Bool("mutants", false, "build the system without each safeguard in turn, and expect a test to find it out")
	share  = flag.Int("share", 1, "with -mutants, try only one in `N` of each list")
	turn   = flag.Int("turn", 0, "with -share, which of the N shares to try")
)

// Wanted reports whether tests should be run on mutants. If not, a test checks only that its edits apply and compile.
func Wanted() bool { return *wanted }

// Share returns the mutants of a list that the flags ask for. It goes by their names, so the list's order plays no part.
func Share[M any](list []M, name func(M) string) []M { return shareOf(list, name, *share, *turn) }

func shareOf[M any](list []M, name func(M) string, shares, turn int) (chosen []M) {
	sorted := slices.SortedStableFunc(slices.Values(list), func(a, b M) int { return cmp.Compare(name(a), name(b)) })
	for i := turn % shares; i < len(sorted); i += shares {
		chosen = append(chosen, sorted[i])
	}
	return chosen
}

// Case is a removal, and the test that must fail after it.
type Case struct {
	Removal
	// Package is the test's directory, relative to that of the caller.
	Package, Test string
}

// MustFail runs each case's test without its safeguard, and fails unless that test does.
func MustFail(t *testing.T, cases []Case) {
	for _, c := range Share(cases, func(c Case) string { return c.Safeguard }) {
		t.Run(c.Safeguard, func(t *testing.T) {
			t.Parallel()
			edits := Edits(t, c.Removal)
			if !Wanted() {
				Compile(t, edits...)
				return
			}
			ExpectFailure(t, Overlay(t, edits...), c.Package, c.Test)
		})
	}
}

// ExpectFailure runs one test of a directory with an Overlay, and fails unless that test does.
func ExpectFailure(t *testing.T, overlay, dir, test string) {
	t.Helper()
	output, _ := exec.CommandContext(t.Context(), "go", "test", overlay, "-vet=off", "-count=1", "-run=^"+test+"$", dir).CombinedOutput()
	if !bytes.Contains(output, []byte("--- FAIL: "+test)) {
		t.Fatalf("%s did not fail:\n%s", test, output)
	}
}
