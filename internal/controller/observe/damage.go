package observe

import "sluice.dev/sluice/internal/protocol/control"

// dateDamage fills in what a node of protocol 6 does not say of its damage: it is as old as this leader's first report of it.
// Such a node also counts a range that lacks a pack as restoring, for ever.
func (o *Fleet) dateDamage(n *Node, s *control.Storage) {
	if s.Damage == "" || !s.DamageMet.IsZero() {
		return
	}
	if s.DamageMet, s.Restoring = n.Said().Storage.DamageMet, 0; s.DamageMet.IsZero() {
		s.DamageMet = o.Wall
	}
}
