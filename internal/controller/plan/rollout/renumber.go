package rollout

import (
	"slices"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/timing"
)

// This file has what a rollback does without new nodes.

// runsNewest reports whether a node runs just what the newest release does, under an older number that it may now leave.
func (s *State) runsNewest(n *node) bool {
	return !s.Halted() && !n.OnHold && s.f.Record.Renumbers(n.Release, s.f.Newest)
}

// Stays reports whether a node is to take the newest release's number where it stands. One that will not is succeeded like any other.
func (s *State) Stays(n *node) bool {
	mustGo := n.Gone() || n.On.Drained || s.f.Expiring(n)
	return s.runsNewest(n) && !mustGo && n.Orders[action.Renumber].Failures < timing.RenumberTries
}

// LatestNumber returns the latest that a node's program and settings go by in the fleet. Its replacement takes that, and so may its peers.
func (s *State) LatestNumber(n *node) int {
	f := s.f
	switch {
	case n.OnHold:
		return n.Release
	case s.runsNewest(n):
		return f.Newest.Number
	}
	for _, r := range slices.Backward(f.Record.Releases) {
		if f.Record.Renumbers(n.Release, r) && f.Holders.Any(func(peer *node) bool { return peer.Release == r.Number }) {
			return r.Number
		}
	}
	return n.Release
}

// Renumberings has all the holders that stay take their number at once. No cell moves, so it needs no claim.
func (s *State) Renumberings() (actions []action.Action) {
	for _, n := range s.f.Holders {
		if s.Stays(n) {
			actions = append(actions, action.Action{Kind: action.Renumber, Node: n.Name, Release: s.f.Newest.Number})
		}
	}
	return actions
}
