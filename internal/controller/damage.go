package controller

import (
	"slices"

	"sluice.dev/sluice/internal/controller/observe"
)

// hasDamage reports whether a holder has met damage that harms more than history.
func (r *runner) hasDamage() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.known.Nodes, func(n *observe.Node) bool { return n.Holds() && n.Said().Storage.Damage != "" })
}
