package plan

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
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
