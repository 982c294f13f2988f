package owner

import (
	"context"
	"errors"
	"slices"

	"sluice.dev/sluice/internal/base/clock"
)

// errHeldUp ends a try at a handoff, one of whose ranges the store keeps waiting.
var errHeldUp = errors.New("the store holds up one of the ranges")

// unlessHeldUp runs try, which may keep the turns of all the holdings and stall their writes. Whenever the store keeps
// one of them waiting, it ends try's context, waits for that holding with nothing kept, and begins again.
func (l *life) unlessHeldUp(ctx context.Context, holdings []*holding, try func(context.Context) error) error {
	for {
		for _, h := range holdings {
			if l.heldUp(h) && h.takeTurn(ctx, forHandoff) {
				h.endTurn()
			}
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		attempt, end := context.WithCancelCause(ctx)
		go func() {
			for clock.Sleep(attempt, l.clock, tick) == nil {
				if slices.ContainsFunc(holdings, l.heldUp) {
					// Safeguard: a handoff that lets go while the store holds it up.
					end(errHeldUp)
				}
			}
		}()
		err := try(attempt)
		if end(nil); !errors.Is(err, errHeldUp) {
			return err
		}
	}
}

// heldUp reports whether h's turn is taken by someone whom the store keeps waiting.
func (l *life) heldUp(h *holding) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.queue.takenAt.Load() != 0 && (h.waits.lateBy(stuckAfter+2*l.Store.Latency()) || h.state == inheriting && h.stuck())
}

// turns is those of a handoff's holdings.
type turns struct {
	holdings []*holding
	// lent has the checkpoints that use some of the turns.
	lent map[*holding]*task
}

// takeTurns leaves out the holdings whose tenure ends first, and the rest once ctx has ended.
func takeTurns(ctx context.Context, holdings []*holding) *turns {
	return &turns{slices.DeleteFunc(slices.Clone(holdings), func(h *holding) bool { return !h.takeTurn(ctx, forHandoff) }), map[*holding]*task{}}
}

// lend runs work on some of the holdings at once. The work goes on if ctx ends.
func (t *turns) lend(ctx context.Context, some []*holding, work func(*holding)) error {
	for _, h := range some {
		t.lent[h] = startTask(func() error {
			work(h)
			return nil
		})
	}
	for _, h := range some {
		if err := t.lent[h].wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

// end ends each turn, as soon as no work has it.
func (t *turns) end() {
	for _, h := range t.holdings {
		if work := t.lent[h]; work != nil && !work.ended() {
			go func() {
				<-work.done
				h.endTurn()
			}()
		} else {
			h.endTurn()
		}
	}
}
