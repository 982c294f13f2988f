package plan

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/autoscale"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

func (r *rehearsing) sampled() bool { return r.last.Progress != nil && r.last.Progress.Rollout.Sampled }

func (r *rehearsing) allUp() { r.after(0, "b0", "b1", "b2", "b3", "b4", "b5", "b6", "b7") }

func TestALargeFleetRehearsesItsPastReadsIfItsGatewaysWereThere(t *testing.T) {
	for name, c := range map[string]struct {
		writes bool
		away   time.Duration
		want   time.Duration
	}{
		"usual":            {want: 3750 * time.Millisecond},
		"with writes":      {writes: true},
		"gateways lacking": {away: now - time.Second},
	} {
		r := newRehearsing()
		r.Record.Spec.Rollout.RehearseWrites, r.Gateways.Away = c.writes, c.away
		if r.allUp(); r.last.Memo.Rehearsal.Orders["a0"].Past != c.want {
			t.Errorf("%s: the order is %+v", name, r.last.Memo.Rehearsal.Orders["a0"])
		}
	}
}

func TestARehearsalEndsEarlyUnlessASuccessorsMemoryGrowsFast(t *testing.T) {
	for grown, early := range map[int64]bool{5 << 20: true, 40 << 20: false} {
		r := newRehearsing()
		r.allUp()
		r.after(10 * time.Millisecond)
		for name := range r.last.Memo.Rehearsal.Orders {
			r.node(name).Report.Rehearsal = &control.Rehearsal{Release: 2}
		}
		b := r.node("b3").Report
		b.Uptime, b.Usage = 1500*time.Millisecond, control.Usage{MemoryLimit: 256 << 20, MemoryBytes: 8<<20 + grown, ProgramBytes: 8 << 20}
		r.after(1400 * time.Millisecond)
		soon := r.sampled()
		if r.after(4 * time.Second); soon != early || !r.sampled() {
			t.Errorf("with %d MiB more, it ends early: %v, and on time: %v", grown>>20, soon, r.sampled())
		}
	}
}

// onSixHosts deals the nodes to that many, by their numbers.
func (s *scene) onSixHosts(busy float64) {
	s.Hosts = s.Hosts[:6]
	for i := range s.Hosts {
		s.Hosts[i].Busy, s.Hosts[i].Cores = busy, 8
	}
	for _, n := range s.Nodes {
		n.Host = s.Hosts[testkit.Must(strconv.Atoi(n.Name[1:]))%6].Name
	}
}

func TestHoldersWaitForTheSuccessorsOnTheirOwnHostUnlessThatIsBusy(t *testing.T) {
	for busy, waits := range map[float64]bool{0.5: true, 0.9: false} {
		r := newRehearsing()
		r.onSixHosts(busy)
		r.after(0, "b0", "b1", "b2", "b3", "b4", "b6", "b7")
		r.after(timing.SuccessorWait)
		early := r.last.Memo.Rehearsal.Orders["a11"]
		r.after(10*time.Millisecond, "b5")
		order := r.last.Memo.Rehearsal.Orders["a11"]
		if r.node("a11").Host != r.node("b5").Host || (early == nil) != waits || (order.To.Name == "b5") != waits || order.Cores != 8.0/5 {
			t.Errorf("on a host that is %v busy, the order is %+v, and then %+v", busy, early, order)
		}
	}
}

func TestHoldersDoNotWaitLongForTheSuccessorsOnTheirOwnHost(t *testing.T) {
	r := newRehearsing()
	r.onSixHosts(0.5)
	r.after(0, "b0", "b1", "b2", "b3", "b4", "b6", "b7")
	r.after(10 * time.Millisecond)
	if r.after(timing.NearSuccessorWait); len(r.last.Memo.Rehearsal.Orders) != 32 {
		t.Errorf("%d of 32 holders sample", len(r.last.Memo.Rehearsal.Orders))
	}
}

func TestOnlyTheLastHoldersAreAskedBeforeTheirTimeIsUp(t *testing.T) {
	for left, asked := range map[int]bool{timing.LastHolders: true, timing.LastHolders + 1: false} {
		r := newRehearsing()
		r.allUp()
		r.after(10 * time.Millisecond)
		for i := range 32 {
			r.node(fmt.Sprint("a", i)).Report.Rehearsal = &control.Rehearsal{Release: 2, Sampling: i >= 32-left}
		}
		if r.after(2 * time.Second); slices.Contains(r.last.Ask, "a31") != asked {
			t.Errorf("with %d holders left, these are asked: %v", left, r.last.Ask)
		}
	}
}

func TestTheFirstSuccessorsAreSpreadOverTheHostsWhereverTheTrafficIs(t *testing.T) {
	s := steady(48, 6)
	s.onSixHosts(0.5)
	for i := range 8 { // They are all on one host.
		s.node(fmt.Sprint("a", 6*i+3)).Loads.After = &control.Report{Uptime: time.Second, Traffic: control.Traffic{Requests: uint64(100 + i)}}
	}
	s.Record.Spec.Rollout.Watch, s.Record.Spec.Rollout.Surge = 10*time.Second, 12
	s.deploy(fleet.Release{})
	var first string
	started := map[string]int{}
	for _, a := range Plan(diagnose.Of(&s.Fleet, 0), autoscale.Advice{}, Memo{}).Actions {
		if a.Kind == action.Start {
			first, started[a.Host] = cmp.Or(first, a.Other), started[a.Host]+1
		}
	}
	if len(started) != 6 || slices.Max(slices.Collect(maps.Values(started))) != 2 || first != "a45" {
		t.Errorf("the first successor is for %s, and the hosts start %v", first, started)
	}
}
