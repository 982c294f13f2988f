//go:build linux

package faults

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// onSnapshots has the mixed app run its reads on snapshots, slowly, and answer from a memo.
const onSnapshots = "env: {SNAPSHOTS: \"1\"}\n"

// Each fault strikes in a rollout, and every other rollout brings a migration. Under -long, random faults follow.
func TestReadsOnSnapshotsThroughFaults(t *testing.T) {
	r, random := startMixedRun(t, 40, settings(3, noWatch)+onSnapshots), rand.New(rand.NewPCG(*seed, 4))
	for i, name := range []string{"pause a node", "slow", "kill a node", "pause"} {
		c := cards()[slices.IndexFunc(cards(), func(c card) bool { return c.name == name })]
		r.try("deploy", notes, r.good[(i+1)%2])
		time.Sleep(upTo(random, time.Second))
		r.strike(c, blow{r.run, c.victim.machines(r.Lab, random), random}, 5*time.Second)
		r.converge()
	}
	if *long {
		r.strikeAtRandom()
	}
	r.verify()
}

func TestReadsOnSnapshotsThroughRestores(t *testing.T) {
	r := startRestoreRun(t, slowRestores+onSnapshots)
	for _, round := range []func([]card){r.restoreCells, r.restoreToATime} {
		round(nil)
		r.converge()
	}
	r.audit()
}
