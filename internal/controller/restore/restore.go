// Package restore makes the decisions of a restore, and does no I/O. Package restorer carries them out.
//
//   - phases.go says what each phase waits for, and what the record says once it has passed.
//   - plan.go chooses among the cells that nodes have found, counts them, and lists them.
//   - tallies.go adds up what the ranges have counted. Package sweep says which gets its order next.
//
// Each cell remembers the last restore that it has had, so an order may be repeated at any time.
// The record therefore needs only a phase and a cursor, and a new leader orders all ranges from there on again.
package restore
