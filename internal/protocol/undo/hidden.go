package undo

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// clockSkew is how far a node's clock may be from the controller's.
const clockSkew = time.Minute

// MayHide returns the state after each step that has lost its origin, and that may have a restore's commit.
// Any one of them may be the only one to show it, since the next restore or deletion replaces a cell's record of its last.
func MayHide(steps cellops.Steps, r cellops.EarlierRestore) (states []cellops.Position) {
	if slices.ContainsFunc(steps, func(s cellops.Step) bool { return s.Restore == r.ID }) {
		return nil
	}
	for _, s := range steps {
		if isUnknown(s) && r.Began.Add(-clockSkew).Unix() <= s.At && s.At <= r.Ended.Add(clockSkew).Unix() {
			states = append(states, s.After())
		}
	}
	return states
}
