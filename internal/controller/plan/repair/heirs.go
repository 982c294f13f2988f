package repair

import (
	"fmt"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// This file is for a giver and its heir that fall silent together in the middle of a handoff. The ranges are the heir's if the
// mark was saved, and only the giver's log can tell. To wait for that would take a second recovery, with a second node to start.
// So both are recovered at once, each by a node of its own release. Whichever finds that the ranges are not its own is left as a spare.

// inheritance is some ranges that a silent heir may have been given.
type inheritance struct {
	giver, heir *node
	ranges      []keyspace.Range
}

// inheritances leaves out an heir that is known to hold ranges, which is replaced like any holder.
func (p planner) inheritances() (found []inheritance) {
	for _, t := range p.Record.Progress.Transfers() {
		giver, heir := p.Node(t.From), p.Node(t.To)
		if giver == nil || heir == nil || giver.State < diagnose.Suspect || heir.State < diagnose.Suspect {
			continue
		}
		silent := !heir.Answers && heir.Exited == 0
		untried := !heir.BeingFenced() && !heir.Fenced()
		ranges := giver.Held(t.Ranges)
		if silent && untried && heir.Moved() && !heir.Holds() && len(ranges) > 0 && !p.Failing(heir.Release) {
			found = append(found, inheritance{giver, heir, ranges})
		}
	}
	return found
}

// recoverHeirs has a node started for each silent heir, and has it recover the heir once both that and its giver have been given up.
func (p planner) recoverHeirs(pool *place.Pool) (actions []action.Action) {
	for _, i := range p.inheritances() {
		why := fmt.Sprintf("it may have taken the cells of %s", i.giver.Name)
		offer := pool.FillOne(place.Need{
			Release: max(i.heir.Release, p.Rollout.LatestNumber(i.heir)), Source: i.heir, Prefer: p.Copies.HostOf(i.ranges), Urgent: true, Awaited: true,
			Why: fmt.Sprintf("to replace %s: %s", i.heir.Name, why),
		})
		if i.giver.Gone() && i.heir.Gone() && offer.Unready() == nil {
			moves := place.Deal(i.ranges, []*node{offer.Node})
			actions = append(actions, action.Action{Kind: action.Recover, Node: i.heir.Name, Other: offer.Node.Name, Moves: moves, Why: why})
		}
	}
	return actions
}
