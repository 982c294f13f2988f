// Package steps lists the moves of cells that a fleet needs, and gets their targets ready.
//
// A step hands ranges from nodes that are well to others: to grow, to roll out, to drain a host, to shrink or to
// rebalance. List returns every step that is wanted, the most pressing first, and has the pool start their targets.
// Copies has those targets copy their files. Neither disturbs a cell, so neither passes a gate.
//
// Each Step says what it still waits for. Whether one may be taken is for the gates to say, in package plan.
package steps

import "sluice.dev/sluice/internal/controller/diagnose"

type node = diagnose.Node
