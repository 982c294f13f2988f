// Package action is what the planner can ask for.
package action

import (
	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Kind says what an action does.
type Kind int

// The kinds of action. Each says which of Action's fields it uses.
const (
	Provision Kind = iota // Create the leases of a new fleet.
	Start                 // Run a node of Release on Host, for the cells of Other if that is set.
	Prepare               // Node copies Ranges from Other.
	Handoff               // Node carries out Moves. If it is Indirect, Node lets go and the takers take hold.
	Acquire               // Node serves Ranges.
	Recover               // Give up on Node for Cause. Other fences it and carries out Moves.
	Split                 // Node halves Ranges.
	Renumber              // Node takes the number of Release where it stands.
	Retire                // Node exits.
	Condemn               // Give up on Node for Cause.
	Kill                  // End Node's process.
	Sweep                 // Other deletes Node's log.
	Remove                // Forget Node, and delete its files if Host is set.
	Rollback              // Undo Release, as its deploy asked.
	Expire                // Delete a preview whose time is up.
	Purge                 // Remove a deleted fleet's previews, credentials, objects and record.
	Check                 // Ask some of rollout.checks.
	Kinds
)

func (k Kind) String() string {
	return [Kinds]string{
		"provision", "start", "prepare", "handoff", "acquire", "recover", "split", "renumber", "retire",
		"condemn", "kill", "sweep", "remove", "rollback", "expire", "purge", "check",
	}[k]
}

// Action is one order for the runner to give.
type Action struct {
	Kind        Kind
	Node, Other string
	Host        string
	Release     int
	Ranges      []keyspace.Range
	Moves       []control.Move
	Indirect    bool
	// CanWait says that a start gives way to the others on its host.
	CanWait bool
	// Others are the nodes that a recovery may fence besides Node. Each has been given up on, or is by the same plan.
	Others []string
	// Ahead is the claim of a handoff that does not wait for it to be saved.
	Ahead *fleet.Claim
	// Checks are those to ask.
	Checks []fleet.Check
	Cause  blame.Cause
	// Why is for the fleet's events. Routine actions have none.
	Why string
}
