package routes

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

const (
	// mostTried nodes stand for all, since they are picked at random.
	mostTried = 16
	// Their calls begin tryStagger apart, so that a gateway which is well makes only one.
	tryStagger = 25 * time.Millisecond
)

// TryNodes calls some nodes of any fleets. It returns their names if it reaches none of them.
// It makes no call while the gateway follows a leader, and no request has got stuck.
func (t *Table) TryNodes(ctx context.Context) (tried []string) {
	if t.Following() && len(t.prober.unreached()) == 0 {
		return nil
	}
	ctx, reached := context.WithCancel(ctx)
	defer reached()
	var calls sync.WaitGroup
	for i, s := range t.sampleHolders() {
		tried = append(tried, s.hint.Node.Name)
		calls.Go(func() {
			if clock.Sleep(ctx, clock.System(), time.Duration(i)*tryStagger) == nil && t.prober.reaches(ctx, s.hint.Node.Addr) {
				reached()
			} else if ctx.Err() == nil { // The route may be old, and an unready gateway gets no request that would correct it.
				s.view.Doubt(s.hint, s.hint.Range.First(), probePatience)
			}
		})
	}
	if calls.Wait(); ctx.Err() != nil {
		return nil
	}
	return tried
}

type sampledHint struct {
	view *View
	hint *Hint
}

// sampleHolders returns a hint for each of up to mostTried nodes. Maps give them in a random order.
func (t *Table) sampleHolders() []sampledHint {
	byNode := map[string]sampledHint{}
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, v := range t.views {
		v.mu.RLock()
		for r := range v.hints {
			if len(byNode) == mostTried {
				break
			}
			// The hint of a range that has been split stays, and is out of date.
			if _, hint, _ := keyspace.Lookup(v.hints, r.First(), v.deepest); hint.Node.Addr != "" {
				byNode[hint.Node.Name] = sampledHint{v, hint}
			}
		}
		v.mu.RUnlock()
	}
	return slices.Collect(maps.Values(byNode))
}

// NoteUse notes that a user's request has come.
func (t *Table) NoteUse() {
	if !t.used.Load() {
		t.used.Store(true)
	}
}

// TakeUse reports whether one has since the last call.
func (t *Table) TakeUse() bool { return t.used.Swap(false) }
