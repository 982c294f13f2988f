//go:build linux

package faults

import (
	"flag"
	"path/filepath"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/twin"
	"sluice.dev/sluice/internal/bundler"
	"sluice.dev/sluice/internal/protocol/program"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
	"sluice.dev/sluice/test/faults/mixed/op"
)

// A fault that strikes one of a host's nodes may strike a guest instead, since both work on the host's disk.
func TestRandomFaultsOnTypeScript(t *testing.T) {
	testcluster.SkipIfShort(t)
	tsapp.Versions(t)
	tsapp.Installed(t, "hono")
	write := func(n rig.Notes) string {
		dir := t.TempDir()
		testkit.Must(0, twin.Write(filepath.Dir(tsapp.PackageDir()), dir, n))
		return dir
	}
	startTwinRun(t, write).strikeNotes()
}

func TestRandomFaultsOnMixedWorkInTypeScript(t *testing.T) {
	needTrueClocks(t)
	r := startTwinRun(t, mixedTwin(t)).withMixedLoad(40)
	r.strikeAtRandom()
	r.verify()
}

func mixedTwin(t *testing.T) func(rig.Notes) string {
	return func(n rig.Notes) string {
		migrations := slices.Clone(op.Migrations)
		if n.Version == "v2" {
			migrations = append(migrations, op.Widening)
		}
		return tsapp.Release(t, "mixed", map[string]any{"version": n.Version, "fault": n.Fault, "migrations": migrations})
	}
}

// startTwinRun is startRun for an app in TypeScript. Write returns the folder of a release.
func startTwinRun(t *testing.T, write func(rig.Notes) string) *run {
	testcluster.SkipIfShort(t)
	r := newRun(t)
	r.good = []string{write(rig.Notes{Version: "v1"}), write(rig.Notes{Version: "v2"})}
	for _, flaw := range []string{"errors", "crash"} {
		dir := write(rig.Notes{Version: "bad", Fault: flaw})
		built := testkit.Must(program.OfBundle(testkit.Must(bundler.Build(dir)).Bundle, flaw))
		r.bad, r.badDigests = append(r.bad, dir), append(r.badDigests, built.Digest)
	}
	r.start()
	return r
}

var inTypeScript = flag.Bool("typescript", false, "have TestTheWayBack and the tests of mixed work run their apps' twins in TypeScript")

// bankTwins returns the releases that TestTheWayBack needs.
func bankTwins(t *testing.T) (good, bad string) {
	testcluster.SkipIfShort(t)
	tsapp.Versions(t)
	good, bad = tsapp.Copy(t, "bank"), tsapp.Copy(t, "bank")
	tsapp.Edit(t, bad, `version = "good"`, `version = "bad"`)
	return good, bad
}
