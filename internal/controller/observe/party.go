package observe

import (
	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/protocol/control"
)

// This file spares a step the round trip in which its two nodes would be asked for their reports. They are asked as the
// order is sent, and each holds the question until it has done its part. So the reports arrive with the order's answer.
// Such a report counts as one that was asked for after the order, but only if the order has succeeded, and no other
// ranges have moved meanwhile. In a wide step the report may be older than another pair's move, though it is newer than its own.

// party is a node's part in a handoff.
type party struct {
	control.MovePart
	// since is the least nonce of a question about this handoff. done says that the node has answered one after doing its part.
	since uint64
	done  bool
	// barriers is the fleet's count of them when the order was given.
	barriers uint64
	// succeeded is a nonce that was set aside when the order succeeded, or zero.
	succeeded uint64
}

// enlist has the two nodes of a handoff asked for the reports that will follow it. The nodes of any other order are asked afterwards.
func (o *Fleet) enlist(order Order) {
	direct := order.Kind == action.Handoff && !order.Indirect && len(order.Moves) == 1 && len(order.Movers) == 2
	for _, n := range order.Movers {
		n.party = nil
		if direct && n.Involved == 1 && n.Said().Protocol >= control.AfterProtocol {
			part := control.MovePart{Ranges: order.Moves[0].Ranges, Takes: n != order.Subject}
			n.party = &party{MovePart: part, since: order.number, barriers: o.barriers}
			o.news.Ask = append(o.news.Ask, n)
		}
	}
}

// awaitedMove returns the move after which a node is to report, or nil.
func (n *Node) awaitedMove() *control.MovePart {
	if n.party == nil || n.party.done || n.Involved == 0 {
		return nil
	}
	return &n.party.MovePart
}

// discharge takes in how the order of some parties has ended. The barrier has been raised.
func (o *Fleet) discharge(order Order, err error) {
	for _, n := range order.Movers {
		if err != nil || n.party.overtaken(o.barriers) {
			n.party = nil
		} else if n.party != nil {
			o.nonce++
			n.party.succeeded = o.nonce
			n.party.date(n.Report)
		}
		if !n.Current() || n.Report == nil {
			o.news.Ask = append(o.news.Ask, n)
		}
	}
}

// overtaken reports whether other ranges have moved during the party's order, given the count of barriers that includes that order's own.
func (p *party) overtaken(barriers uint64) bool {
	// Safeguard: no held report from before another pair's move.
	return p != nil && barriers > p.barriers+1
}

// answered takes in a good report of the party's.
func (p *party) answered(order control.ReportOrder, report *control.Report) {
	if p == nil {
		return
	}
	p.done = p.done || order.After != nil && order.Nonce >= p.since && report.AfterMove
	p.date(report)
}

// date gives the party's latest report the nonce of one that was asked for after the order, once it is known to be as good.
// A node has one question at a time, so each report is newer than the one before.
func (p *party) date(report *control.Report) {
	// Safeguard: a party's report only counts after its part is done.
	if p.done && p.succeeded != 0 {
		report.Nonce = max(report.Nonce, p.succeeded)
	}
}

// foretell tells the nodes that the record names for the next steps who their successors are, once each. They then
// open their connections and ask their successors while earlier steps are under way, and not in their own.
func (o *Fleet) foretell() {
	for _, name := range o.Record.Progress.Next {
		n := o.Node(name)
		if n == nil || !n.Serving() || n.Involved > 0 || n.Said().Protocol < control.AfterProtocol {
			continue
		}
		if s := n.successor; s != nil && s != n.foretold && s.Idle() && s.Retiring == 0 && s.Copies[name].At != 0 {
			n.foretold, n.hint = s, new(s.Node)
			o.news.Ask = append(o.news.Ask, n)
		}
	}
}
