//go:build linux

package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/test/faults/mixed"
)

// mixedRun is a run whose fleet has the app and the clients of package mixed.
type mixedRun struct {
	*run
	load *mixed.Load
}

// startMixedRun applies any further fleet files before the traffic begins.
func startMixedRun(t *testing.T, crowd int, fleetFiles ...string) mixedRun {
	needTrueClocks(t)
	if *inTypeScript {
		return startTwinRun(t, mixedTwin(t)).withMixedLoad(crowd, fleetFiles...)
	}
	return startRun(t, mixed.Program, "errors", "crash").withMixedLoad(crowd, fleetFiles...)
}

func needTrueClocks(t *testing.T) {
	if *wrongClocks {
		t.Skip("timers follow the wall clock")
	}
}

func (r *run) withMixedLoad(crowd int, fleetFiles ...string) mixedRun {
	t := r.t
	for _, file := range fleetFiles {
		r.Apply(file)
	}
	r.copyDisks()
	r.converge()
	load := mixed.Start(t.Context(), mixed.Options{
		Fleet: notes, Gateways: r.GatewayAddrs(), Admin: r.Admin, Dir: t.TempDir(),
		Cells: sized(6, 40), Lifetime: sized(15*time.Second, time.Minute), Crowd: crowd, Seed: *seed, Patience: testcluster.Patience,
	})
	t.Cleanup(load.Stop)
	return mixedRun{r, load}
}

// verify reads every cell back from the store alone, and checks each one's record against the model.
func (r mixedRun) verify() {
	r.converge()
	r.load.Stop()
	r.run.verify()
	lives, err := r.load.Audit()
	r.counts[workDone] = r.load.Counts()
	r.Must(err)
	for _, life := range lives {
		found := life.Check(r.subscribers.diedWithGateway)
		for _, violation := range found[:min(len(found), 3)] {
			r.t.Errorf("%.1500v", violation)
		}
	}
	found := r.load.Post().Check()
	for _, violation := range found[:min(len(found), 10)] {
		r.t.Errorf("%.1500v", violation)
	}
	if r.counts[workDone][mixed.MailDelivered] == 0 || r.counts[workDone][mixed.TasksFinished] == 0 {
		r.t.Error("no mail was delivered, or no started task finished")
	}
	for _, kind := range []string{"put", "splice", "retag", "delete", "undo", "cancel", "timer run", "task run"} {
		if r.counts[workDone]["entries: "+kind] == 0 {
			r.t.Errorf("no cell has had a %s", kind)
		}
	}
	for _, kind := range []string{mixed.SignalsHeard, mixed.EventsHeard} {
		if r.counts[workDone][kind] == 0 {
			r.t.Errorf("no client has had %s", kind)
		}
	}
}

// With no fault, nothing excuses a refusal. The node has the default limits, so that its handlers run on many cores at once.
func TestMixedWorkNoticesNoRollout(t *testing.T) {
	r := startMixedRun(t, 320, settings(1, noWatch))
	for i := range sized(3, 20) {
		time.Sleep(8 * time.Second)
		r.Run("deploy", notes, r.good[(i+1)%2], "--wait")
	}
	r.load.Stop()
	for _, failure := range r.load.Failures() {
		t.Errorf("%+v", failure)
	}
	if counts := r.load.Post().Counts(); counts[mixed.TasksLost]+counts[mixed.ErrandsFailed] > 0 {
		t.Errorf("the offices count %v", counts)
	}
	r.verify()
}

func TestRandomFaultsOnMixedWork(t *testing.T) {
	r := startMixedRun(t, 40)
	r.strikeAtRandom()
	r.verify()
}

// Each fault of the catalogue strikes once, in a rollout. Under -long it strikes each of its victims.
func TestEveryFaultOnMixedWork(t *testing.T) {
	shareTheMachine(t)
	random := rand.New(rand.NewPCG(*seed, 1))
	all := cards()
	random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	if !*long {
		slices.SortStableFunc(all, func(a, b card) int { return strings.Compare(a.name, b.name) })
		all = slices.CompactFunc(all, func(a, b card) bool { return a.name == b.name })
	}
	for i, hand := range slices.Collect(slices.Chunk(all, (len(all)+1)/2)) {
		t.Run(fmt.Sprint("half ", i+1), func(t *testing.T) {
			r, random := startMixedRun(t, 40), rand.New(rand.NewPCG(*seed, uint64(i+2)))
			for _, c := range hand {
				r.try("deploy", notes, pick(random, r.good))
				time.Sleep(upTo(random, time.Second))
				r.strike(c, blow{r.run, c.victim.machines(r.Lab, random), random}, upTo(random, sized(4*time.Second, 12*time.Second)))
				r.converge()
			}
			r.verify()
		})
	}
}
