//go:build linux

package faults

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket/wire"
	"sluice.dev/sluice/internal/base/checked"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/testkit"
)

// vouchWhenAsked is the person for whom a restarted store waits if faults have also taken a controller's directory.
// That person acts only when each controller that is awaited has really lost its witness, so any other wait still fails the test.
func (r *run) vouchWhenAsked() {
	config, err := cluster.ReadConfig(r.ClusterFile())
	r.Must(err)
	ctx, stop := context.WithCancel(r.t.Context())
	var person sync.WaitGroup
	r.t.Cleanup(func() { stop(); person.Wait() })
	person.Go(func() {
		for clock.Sleep(ctx, clock.System(), time.Second) == nil {
			forgetful := r.forgetfulControllers()
			if len(forgetful) == 0 {
				continue
			}
			asking, cancel := context.WithTimeout(ctx, 5*time.Second)
			standings, _ := config.Store.Standings(asking) // The store may be down.
			if slices.ContainsFunc(standings, func(s wire.Standing) bool {
				return len(s.Awaited) > 0 && !slices.ContainsFunc(s.Awaited, func(name string) bool { return !slices.Contains(forgetful, name) })
			}) {
				_, err := r.Rig.Run(asking, "store", "accept", "--yes")
				logf(r.t, "  a person vouches in place of %v: %v", forgetful, err)
			}
			cancel()
		}
	})
}

// roll returns the controller of each witness that the store would wait for.
func (r *run) roll() map[string]string {
	roll, _ := checked.ReadFile[struct{ Witnesses map[string]string }](filepath.Join(r.Store.Dir, "witnesses.json")) // There is none at first.
	return roll.Witnesses
}

// forgetfulControllers names those on the store's roll whose directory lacks the witness that is listed there.
func (r *run) forgetfulControllers() (names []string) {
	for witness, name := range r.roll() {
		if slices.ContainsFunc(r.Controllers, func(m *testcluster.Machine) bool {
			has, _ := checked.ReadFile[struct{ Name string }](filepath.Join(m.Dir, "witness.json")) // It may be gone or corrupt.
			return m.Name == name && has.Name != witness
		}) {
			names = append(names, name)
		}
	}
	return names
}

func TestAWipedControllerAndARestartedStoreLoseNoWrite(t *testing.T) {
	r := startRun(t, notesApp)
	r.addClient(notes, 50)
	// A controller joins the roll at its second call after the first fleet is made.
	testkit.Eventually(t, "every controller is on the store's roll", func() bool { return len(r.roll()) == len(r.Controllers) })
	wiped, _ := r.Leader()
	wiped.Crash()
	r.Store.Crash()
	wiped.WipeDisk()
	r.Store.Start()
	wiped.Start()
	r.converge()
	if !strings.Contains(r.Store.Log(), "a person has vouched") {
		t.Error("the store has served without a person's word")
	}
	r.verify()
}
