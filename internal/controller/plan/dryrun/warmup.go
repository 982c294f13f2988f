package dryrun

import (
	"time"

	"sluice.dev/sluice/internal/controller/plan/rehearse"
	"sluice.dev/sluice/internal/controller/plan/steps"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/protocol/control"
)

// A dry run sets a process that has just started against one that has long been warm. If a holder failed at that age too, it rehearses once more.

// pausedRound is that of an order to do nothing. A holder forgets its findings whenever the round changes.
const pausedRound = 1

// warmUp is that of one holder's successor.
type warmUp struct {
	ends time.Duration
	over bool
}

// awaitWarmUp returns the order that is to stand in the place of another while a holder's successor has its time, or nil.
func (d *State) awaitWarmUp(m steps.Maker, holder *node, order *control.RehearsalOrder) (*control.RehearsalOrder, wait.Reason) {
	w, known := d.cold[holder.Name]
	if !known {
		left := rehearse.ColdFor(m.Rehearser.Findings(holder, order.To.Release))
		if left == 0 {
			return nil, nil
		}
		w.ends = m.Fleet.Now + left
	}
	found := holder.Said().Rehearsal
	w.over = w.over || m.Fleet.Now >= w.ends && found != nil && found.Round == pausedRound
	if d.cold[holder.Name] = w; w.over {
		return nil, nil
	}
	return &control.RehearsalOrder{To: order.To, Round: pausedRound}, rehearse.WarmingUp(w.ends - m.Fleet.Now)
}
