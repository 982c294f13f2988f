// Package repair sees that every range has a live node, and clears away the nodes that hold nothing.
//
// Package diagnose says which nodes are Suspect or Lost. Plan then does three things:
//
//   - It has a replacement started for each suspect holder, and fences the holder once it is lost and a node can take its cells.
//     An heir that may have taken them is recovered at the same time.
//   - It has a holder serve the ranges whose leases name it, if it does not.
//   - It finds nodes for the ranges that have no holder, as in a new fleet.
//
// A repair is no step. It needs no claim and waits for no gate on health, since it is how health becomes known again. It keeps
// cells on their release, unless that is broken and the rollout's Allowance lets the newest have them. Cells that
// their own release cannot serve at all are rescued: they go to the newest, whatever stop it stands at.
//
// CleanUp comes last in a plan, when it is known which empty nodes are wanted. giveup.go has every way in which a node is given up.
package repair

import "sluice.dev/sluice/internal/controller/diagnose"

type node = diagnose.Node
