package sim

import (
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// runSuccessions is runReckless with mostly the orders of rollouts. A node makes one will at most, so only new nodes
// make a lease lag several.
func runSuccessions(s *simulation) error {
	peace := pick(s.Rand("successions"), []int{1, 3, 10})
	return runOrders(s, func(r *reckless, live []*node) {
		// Faults at every mark would end each chain of wills at once.
		s.marks.struck = func(giver, heir *node) {
			if r.wills.IntN(peace) == 0 {
				r.raceMark(giver, heir)
			}
		}
		if giver := r.node(pick(r.wills, r.leases(recklessDepth)).Holder.Name); giver != nil && !giver.Dead() && r.wills.IntN(2+peace) > 0 {
			r.replace(giver)
		} else {
			r.order(live, nil)
		}
	})
}

// replace has a node hand all its ranges to a new one, and retire.
func (r *reckless) replace(giver *node) {
	var all []keyspace.Range
	for _, l := range r.leases(recklessDepth) {
		all = append(all, l.Range)
	}
	heir := r.addNode()
	r.Run(300 * time.Millisecond)
	moves := []control.Move{{To: r.identity(heir), Ranges: all}}
	go func() {
		ctx, cancel := clock.WithTimeout(r.process.Context(), r.process, 20*time.Second)
		defer cancel()
		n, order := r.dial(r.process, giver.Addr), control.Order{Target: giver.name()}
		if n.Handoff(ctx, control.HandoffOrder{Order: order, Moves: moves, MayWill: true}) == nil {
			_ = n.Retire(ctx, order) // Any order may fail.
		}
	}()
}
