package repair

import (
	"slices"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/timing"
)

// This file has every way in which a node is given up, which is for good. diagnose/node.go says when one is Lost.
//
//   - A holder that is Lost is given up as soon as a node can take its cells: see recoveries.
//   - A node that holds nothing is given up as soon as it is Lost, or is in the way: see dismissal.
//   - So is one on a silent host that a recovery may have to fence: see WithOthers.

// recoveries fences the lost holders that have takers. It passes no gate: it is how unknown health becomes known again.
func (p planner) recoveries(replacements []place.Offer) (actions []action.Action) {
	guesses := p.mostGuesses() - p.Holders.Count(func(n *node) bool { return mayServe(n) && n.BeingFenced() })
	takeovers := max(timing.Takeovers, len(p.Holders)/timing.TakeoverParts) - p.Moving
	for _, r := range replacements {
		lost := r.Source
		// A later number for the same program exposes no cell. To wait for a claim then would be to wait for the gate, and so for this repair.
		draws := r.Release != lost.Release && r.Release == p.Newest.Number && !p.rescues(lost)
		switch {
		case lost.State != diagnose.Lost: // It is only Suspect.
			continue
		case !lost.Orders[action.Recover].Due(p.Now): // The last try has just failed.
			continue
		case takeovers <= 0, mayServe(lost) && guesses <= 0: // Too many are being recovered.
			continue
		case r.StartedSince != 0: // Its own release may yet start.
			continue
		case draws && !p.mayDraw(): // Its cells would go to the newest release, while others may be doing so.
			continue
		}
		ranges := lost.Ranges
		if r.Release > lost.Release {
			ranges = p.MayAdvance(ranges)
		}
		moves := place.Deal(ranges, p.takers(r))
		if len(moves) == 0 {
			continue
		}
		actions = append(actions, action.Action{
			Kind: action.Recover, Node: lost.Name, Other: moves[0].To.Name, Moves: moves, Cause: lost.Symptom.Cause, Why: lost.Symptom.Why,
		})
		takeovers--
		if mayServe(lost) {
			guesses--
		}
	}
	return actions
}

// mostGuesses is how many nodes that may still serve are given up at once.
func (p planner) mostGuesses() int { return max(timing.Guesses, len(p.Holders)/timing.GuessParts) }

func recovers(a action.Action) bool { return a.Kind == action.Recover }

// mayServe reports whether it is a guess that a node is lost. It is none if its host is gone too and its log stands still.
func mayServe(n *node) bool {
	return n.Exited == 0 && (n.On.State != diagnose.Silent || n.Saves())
}

// takers returns the replacement once it is ready, or else the lost node's peers if it is slow to come or does not start.
func (p planner) takers(r place.Offer) []*node {
	slow := r.Node != nil && !r.Node.Launching && p.Since(r.Node.Born) >= timing.Replacement
	switch {
	case r.Node != nil && r.Node.IsWell() && r.Node.Report.Uptime >= r.Source.Symptom.Proof:
		return []*node{r.Node}
	case r.Source.Symptom.Proof > 0: // Peers shared its fault, and their return proves nothing.
		return nil
	case r.Refusal != nil:
		return place.Peers(p.Fleet, r.Release, r.Source)
	case !slow && !p.CannotStart(r.Release) && p.Since(r.Source.Exited) < timing.Relaunch:
		return nil
	}
	return p.peersFor(r.Source, r.Release)
}

// peersFor returns the holders of a release among which a lost node's cells can safely be divided.
func (p planner) peersFor(lost *node, release int) []*node {
	switch {
	case lost.Cause == blame.Crashed, lost.Cause == blame.Quit: // The cause could take down each peer in turn.
		return nil
	case 2*p.Holders.Count((*node).IsWell) < len(p.Holders): // A few survivors cannot carry a whole fleet.
		return nil
	}
	return place.Peers(p.Fleet, release, lost)
}

// dismissal says why a node that holds nothing is to be given up, or is empty. Needless says that no step or repair wants it.
func dismissal(f *diagnose.Fleet, n *node, needless, shortOfRoom bool) (why string, _ blame.Cause) {
	switch {
	case n.State == diagnose.Lost:
		return n.Symptom.Why, n.Symptom.Cause
	case n.AwaitsTasks() && shortOfRoom && n.On.Objection(f.Confined) != diagnose.NoObjection:
		why = "its host has no room for another node, so its tasks cannot finish"
	case needless && n.Report == nil && !n.SilentWithTasks() && f.Since(n.Born) >= timing.Suspect: // It cannot be told to retire.
		why = "it is not needed"
	}
	return why, blame.Blameless
}

// WithOthers lets each recovery fence the nodes that may have been lost as givers, while their leases lagged a mark.
// A fence cannot be taken back, so it names only nodes that are given up on. Any other would go on giving
// good reports, and its exit would count against its release. An emptied node on a silent host is given up for the purpose.
func WithOthers(f *diagnose.Fleet, actions []action.Action) []action.Action {
	if !slices.ContainsFunc(actions, recovers) {
		return actions
	}
	givenUp := map[string]bool{}
	for _, a := range actions {
		if a.Kind == action.Recover || a.Kind == action.Condemn {
			givenUp[a.Node] = true
		}
	}
	var lost []string
	for _, n := range f.Nodes.Filter(func(n *node) bool { return n.Moved() }) {
		switch {
		case n.Gone(), givenUp[n.Name]:
		case !n.Holds() && n.On.State == diagnose.Silent && !n.Answers:
			actions = append(actions, action.Action{Kind: action.Condemn, Node: n.Name, Why: "its host is silent, and leases may still name it"})
		default:
			continue
		}
		lost = append(lost, n.Name)
	}
	for i, a := range actions {
		if a.Kind == action.Recover {
			actions[i].Others = slices.DeleteFunc(slices.Clone(lost), func(name string) bool { return name == a.Node })
		}
	}
	return actions
}
