// Package restore makes the decisions of a restore, and does no I/O. Package restorer carries them out.
//
//   - phases.go says what each phase waits for, and what the record says once it has passed.
//   - plan.go chooses among the cells that nodes have found, counts them, and lists them.
//   - sweep.go says which range gets its order next, through splits, moves and failures.
//
// Each cell remembers the last restore that it has had, so an order may be repeated at any time.
// The record therefore needs only a phase and a cursor, and a new leader orders all ranges from there on again.
package restore

import (
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Holder is a node that serves, and the ranges that its leases name.
type Holder struct {
	lease.Node
	Ranges []keyspace.Range
}

// Wanted picks the ranges that some work concerns. It is true for a range if it is true for a part of it.
type Wanted func(keyspace.Range) bool

// Everywhere wants every range.
func Everywhere(keyspace.Range) bool { return true }

// Around wants the ranges of some items, which are in order of their hashes.
func Around[T any](items []T, hash func(T) keyspace.Hash) Wanted {
	return func(span keyspace.Range) bool { return len(keyspace.Within(items, span, hash)) > 0 }
}
