package observe

import (
	"slices"
	"testing"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
)

// beginHandoff has a new node hand its ranges to another. Both can hold a question.
func (o *Fleet) beginHandoff(from, to string) Order {
	for _, name := range []string{from, to} {
		o.answer(o.list(name, 1, host.Process{}), 0, control.Report{Protocol: control.AfterProtocol})
	}
	o.Record.Progress.Claim = &fleet.Claim{Purpose: fleet.ForDrain}
	return o.Begin(action.Action{Kind: action.Handoff, Node: from, Moves: []control.Move{{To: o.Node(to).Node}}})
}

func TestAHeldReportIsNoEvidenceOfAnotherPairsLaterMove(t *testing.T) {
	for name, wide := range map[string]bool{"alone in its step": false, "in a wide step": true} {
		o := newFleet()
		var others []Order
		if wide {
			others = append(others, o.beginHandoff("c", "d"))
		}
		own, giver := o.beginHandoff("a", "b"), o.Node("a")
		o.answer(giver, 0, control.Report{Protocol: control.AfterProtocol, AfterMove: true})
		for _, other := range others {
			o.End(other, nil)
		}
		o.news.Ask = nil
		o.End(own, nil)
		if fresh, asked := giver.Report.Nonce > o.Barrier, slices.Contains(o.news.Ask, giver); fresh == wide || asked != wide {
			t.Errorf("%s: the giver's report counts as fresh: %t, and it is asked again: %t", name, fresh, asked)
		}
	}
}
