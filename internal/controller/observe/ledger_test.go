package observe

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Reports and leases may come in any order and from before any split.
func TestLedgerAccountsForEachHashOnce(t *testing.T) {
	span := rapid.Map(rapid.IntRange(1, 63), func(r int) keyspace.Range { return keyspace.Range(r) })
	held := rapid.Custom(func(t *rapid.T) control.Held {
		return control.Held{Range: span.Draw(t, "range"), Epoch: rapid.Uint64Range(0, 4).Draw(t, "epoch")}
	})
	rapid.Check(t, func(t *rapid.T) {
		l, epochs := newLedger(2), map[keyspace.Hash]uint64{}
		nodes := []*Node{{serves: map[keyspace.Range]bool{}}, {serves: map[keyspace.Range]bool{}}}
		someNode := func(t *rapid.T) *Node { return nodes[rapid.IntRange(0, 1).Draw(t, "node")] }
		t.Repeat(map[string]func(*rapid.T){
			"report": func(t *rapid.T) { l.reported(someNode(t), rapid.SliceOfN(held, 0, 4).Draw(t, "held"), 0) },
			"doubt":  func(t *rapid.T) { l.doubtUnserved([]keyspace.Range{span.Draw(t, "range")}, 0) },
			"lease": func(t *rapid.T) {
				h, holder := held.Draw(t, "lease"), lease.Node{Name: rapid.SampledFrom([]string{"", "n"}).Draw(t, "holder")}
				l.leased(lease.Lease{Range: h.Range, Epoch: h.Epoch, Holder: holder}, false, 0, func(lease.Node) *Node { return someNode(t) })
			},
			"": func(t *rapid.T) {
				unheld := slices.Collect(maps.Keys(l.describe().Unheld))
				total := nodes[0].Share + nodes[1].Share + ShareOf(unheld) + ShareOf(l.due(0, 0))
				if total != 1 {
					t.Fatalf("%v of the key space is accounted for", total)
				}
				for _, r := range keyspace.Level(5) {
					_, at, _ := keyspace.Lookup(l.leaves, r.First(), 5)
					if at.epoch < epochs[r.First()] {
						t.Fatalf("the epoch of range %s went back", r)
					}
					epochs[r.First()] = at.epoch
				}
			},
		})
	})
}

// The heir reported the range and was then lost, while the lease still names the giver.
func TestAGiverAnswersForALeaseThatLagsItsMark(t *testing.T) {
	l := newLedger(0)
	giver, heir := &Node{serves: map[keyspace.Range]bool{}}, &Node{serves: map[keyspace.Range]bool{}}
	l.reported(heir, []control.Held{{Range: keyspace.Root, Epoch: 5}}, 0)
	l.doubt(keyspace.Root, 0)
	l.leased(lease.Lease{Range: keyspace.Root, Epoch: 4, Holder: lease.Node{Name: "giver"}}, false, 0, func(lease.Node) *Node { return giver })
	if unknown := l.describe().Unknown; unknown > 0 || giver.Share != 1 {
		t.Errorf("%d ranges are unknown, and the giver answers for %v of the key space", unknown, giver.Share)
	}
}

// News of a holder can come while the swap that puts the fleet to sleep is on its way.
func TestANodeThatHeldARangeAsItsFleetFellAsleepIsRecoveredOnce(t *testing.T) {
	for name, learn := range map[string]func(*Fleet, *Node){
		"a slow read of the lease": func(o *Fleet, n *Node) {
			o.Leased(keyspace.Root, []lease.Record{{Value: lease.Lease{Range: keyspace.Root, Epoch: 1, Holder: n.Node}}}, nil)
		},
		"a report": func(o *Fleet, n *Node) {
			o.answer(n, 0, control.Report{Storage: control.Storage{Ranges: []control.Held{{Range: keyspace.Root, Epoch: 1}}}})
		},
	} {
		o := newFleet()
		lost := o.list("lost", 1, host.Process{})
		learn(o, lost)
		o.Survey(nil, true)
		for _, asleep := range []bool{true, false} {
			record := o.Record
			record.Progress.Asleep = asleep
			o.Recorded(record)
			o.Survey(nil, true)
		}
		o.list("lost", 1, host.Process{Exited: true})
		moves := []control.Move{{To: o.list("taker", 1, host.Process{}).Node, Ranges: []keyspace.Range{keyspace.Root}}}
		o.End(o.Begin(action.Action{Kind: action.Recover, Node: "lost", Other: "taker", Moves: moves}), nil)
		if o.Survey(nil, true); lost.Holds() {
			t.Errorf("after %s, a node that has been recovered still holds %v", name, lost.Ranges)
		}
	}
}

func TestALeaseThatHasGoneBackIsNamed(t *testing.T) {
	o := newFleet()
	o.Surveyed, o.Record.Progress.Provisioned = true, true
	l, n := o.ledger, &Node{serves: map[keyspace.Range]bool{}}
	older := lease.Lease{Range: keyspace.Root, Epoch: 1, Holder: lease.Node{Name: "retired"}}
	o.Unaccounted()
	l.reported(n, []control.Held{{Range: keyspace.Root, Epoch: 3}}, 0)
	l.doubt(keyspace.Root, 0)
	o.Unaccounted()
	if o.Leased(keyspace.Root, []lease.Record{{Value: older}}, nil); l.describe().Damage != "" {
		t.Error("a read that a report has overtaken is taken for damage")
	}
	o.Now += time.Minute
	o.Unaccounted()
	if o.Leased(keyspace.Root, []lease.Record{{Value: older}}, nil); !strings.Contains(l.describe().Damage, lease.Key(keyspace.Root)) {
		t.Errorf("the damage is %q", l.describe().Damage)
	}
}
