package rollout

import (
	"fmt"
	"math"
	"slices"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// This file has the stages that come before the canary, and says when a group's node goes. Package steps gives each group that node.

// groupStage is the first group's stage that the release has not passed. Its Group is empty if there is none.
type groupStage struct {
	fleet.Stage
	// reached says that all the group's cells are on the release.
	reached bool
	// leavesRoom says that the stage needs no more nodes, so that others may be started for what follows.
	leavesRoom bool
	// catchingUp is for a release that ends holds, which has no group's stage. It says that some of the cells for which it was made lack it.
	// Those are its canary, so the watch begins once all have moved.
	catchingUp bool
}

// findGroupStage passes the stage of a group that has no cells.
func (s *State) findGroupStage() {
	f := s.f
	stage, pending := f.Record.NextGroupStage(s.Rollout)
	if s.group = (groupStage{Stage: stage}); !pending {
		s.findCatchUp()
		return
	}
	if len(f.Record.Spec.Groups[stage.Group]) == 0 {
		s.passGroupStage()
		return
	}
	holders := f.Holders.Filter(func(n *node) bool { return n.HasCellOf(stage.Group) })
	old := holders.Filter(func(n *node) bool { return !f.IsNew(n) })
	stages := f.Record.GroupStages()
	s.group.reached = len(holders) > 0 && len(old) == 0
	s.group.leavesRoom = !old.Any(s.lacksSuccessor) && (stage == stages[len(stages)-1] || s.Rehearsal.Sampling != nil)
	if len(old) > 0 {
		s.restartWatch()
	}
}

func (s *State) findCatchUp() {
	if behind := s.f.Holders.Filter(s.catchesUp); len(behind) > 0 {
		s.group.catchingUp, s.group.leavesRoom = true, !behind.Any(s.lacksSuccessor)
		s.restartWatch()
	}
}

// catchesUp reports whether a node has cells that a hold has left behind, and the newest release is to take them first.
func (s *State) catchesUp(n *node) bool {
	return s.f.Newest.EndsHold && s.BeforeOrAtCanary() && n.Release < s.f.Record.Progress.LastCompleted() && !s.f.StaysBehind(n)
}

func (s *State) lacksSuccessor(n *node) bool {
	succeeds := func(next *node) bool { return next.For == n.Name && s.f.IsNew(next) && !next.Gone() }
	return !s.GoesFirst(n) || !s.f.Nodes.Any(succeeds)
}

func (s *State) passGroupStage() {
	s.GroupsPassed, s.GroupSteps = append(slices.Clip(s.GroupsPassed), s.group.Group), s.Steps
	s.findGroupStage()
}

func (s *State) beforeGroup() bool { return s.group.Group != "" }

// AwaitsGroup reports whether the release has yet to pass a group's stage.
func (s *State) AwaitsGroup(group string) bool {
	return s.beforeGroup() && s.f.Record.Spec.Rollout.HasStage(group) && !slices.Contains(s.GroupsPassed, group)
}

// GoesFirst reports whether a node has the cells of the group whose stage is next, or of one that catches up.
func (s *State) GoesFirst(n *node) bool {
	if !s.beforeGroup() {
		return s.catchesUp(n)
	}
	return n.Group == s.group.Group || n.HasCellOf(s.group.Group) && s.f.Inseparable(n)
}

// offered returns, in order, those of a node's ranges that a step may take. A node that has groups' cells among others gives only some.
func (s *State) offered(n *node) []keyspace.Range {
	if s.beforeGroup() && s.GoesFirst(n) {
		return n.RangesOf(s.group.Group)
	}
	return s.f.MayAdvance(n.Ranges)
}

// StepsPastGroups counts the steps from the canary's first on.
func (s *State) StepsPastGroups() int { return s.Steps - s.GroupSteps }

// allowGroup has room for a group's own nodes, and for no repair. Its stride is finite, so that growth takes no cell along.
func (s *State) allowGroup(permits Permits) {
	a := &s.Allowance
	a.repairs, a.stop = false, stopBound{ahead: true, short: !s.group.reached, share: math.Inf(1), toStage: math.Inf(1)}
	if a.stride.nodes = len(s.f.Holders); permits.Steps && a.stop.short {
		a.stride.share = 1
	}
}

// hasTurn reports whether groups and bakes let a node of an older release have a successor now.
func (s *State) hasTurn(n *node) bool {
	switch {
	case n.OnHold && !s.f.Inseparable(n), s.f.StaysBehind(n), s.Bakes():
		return false
	case s.beforeGroup(), s.group.catchingUp:
		return s.GoesFirst(n) || s.group.leavesRoom && !n.Apart
	// A group that was held for its safety is the canary only of a program that all other cells have.
	case n.Apart && s.Allowance.StopAhead():
		return n.Group == "" && s.f.Newest.EndsHold
	}
	return true
}

// Bakes reports whether the release stays at a stage for long. The fleet is then run as if no rollout went on, though cells keep their release.
func (s *State) Bakes() bool {
	if s.Verdict != "" || s.BeforeOrAtCanary() && !s.beforeGroup() || !s.StandsAtStop() {
		return false
	}
	stop, _ := s.nextStop()
	stood := s.Memo.Watch.Stood
	return stop.Watch > timing.Bake && stop.Watch-stood > timing.BakeEnds || s.Promotion != nil && stood > timing.Bake
}

// groupStops is Stops for the groups' stages.
func (s *State) groupStops() (stops []fleet.Stop) {
	for _, stage := range s.f.Record.GroupStages() {
		stop := fleet.Stop{Name: stopName(stage), Group: stage.Group, Watch: stage.Watch, Manual: stage.Manual, State: fleet.StopAhead}
		if !s.AwaitsGroup(stage.Group) {
			stop.State = fleet.StopPassed
		} else if stage.Group == s.group.Group && s.group.reached {
			stop.State = fleet.StopHere
		}
		stops = append(stops, stop)
	}
	return stops
}

// groupFirst closes share_allowed.
type groupFirst struct{ group string }

func (r groupFirst) String() string { return fmt.Sprintf("the group %s goes first", r.group) }

// catchUpFirst closes share_allowed.
type catchUpFirst struct{}

func (catchUpFirst) String() string { return "the cells that are no longer held go first" }
