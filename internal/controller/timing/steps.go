package timing

import "time"

// The width of a rollout's steps, and the start of their successors. See journal/paced-steps.md.
const (
	// Closed is how long a step may keep its ranges closed, besides one call to the store, before the next is made narrower. A write may wait about twice as long.
	Closed = 60 * ms
	// The widest step is one of so many parts of the fleet. A rollback's is wider, since its program has served and each moment on the other costs.
	AutoParts, RollbackParts = 10, 4
	// NarrowParts is the same for the narrowest, so that no rollout takes more steps than that.
	NarrowParts = 200
	// Nodes start SurgeSteps ahead of their step, or one of SurgeParts of the fleet does. Starting and preparing one takes several steps' time.
	SurgeSteps, SurgeParts = 8, 4
	// The other successors start from EarlyBy before the last watch ends. Their copies are then still fresh when it does.
	EarlyBy = 10 * time.Second
	// One of those starts only while fewer than EarlyStarts are under way on its host. A rollback has no watch to start them in.
	EarlyStarts, EarlyRollbackStarts = 1, 2
	// They leave one of EarlyRoomParts of a host's memory and places to repairs.
	EarlyRoomParts = 4
)

// A plan looks at every node, and each node's start, copy and exit asks for one. So plans are PlanPerNode apart for each node
// beyond PlanNodes, up to BusyTick. That keeps the leader's work in proportion to the fleet.
const PlanPerNode, PlanNodes = 50 * time.Microsecond, 64
