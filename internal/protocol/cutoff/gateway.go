package cutoff

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
)

var errCutOff = errors.New("this gateway reaches no node")

// Routes is what a gateway knows of the nodes.
type Routes interface {
	// TryNodes returns the nodes that it has called in vain, or none if the gateway reaches one or knows of none.
	TryNodes(context.Context) []string
	// Following reports whether the gateway hears a leader.
	Following() bool
	// TakeUse reports whether a user's request has come since the last call.
	TakeUse() bool
}

// Gateway is a gateway's side.
type Gateway struct {
	Name   string
	Store  record.Store
	Routes Routes
	Log    *slog.Logger

	unready atomic.Bool
}

// Ready fails while a load balancer should send the gateway no request.
func (g *Gateway) Ready() error {
	if g.unready.Load() {
		return errCutOff
	}
	return nil
}

// Run keeps Ready up to date until ctx ends.
func (g *Gateway) Run(ctx context.Context) {
	for clock.Sleep(ctx, g.Store.Clock, Pace/4) == nil {
		if tried := g.Routes.TryNodes(ctx); len(tried) > 0 {
			g.Log.Warn("no node can be reached", "tried", tried)
			g.sitOut(ctx, Note{Gateway: g.Name, Spell: rand.Text(), Tried: tried})
		}
	}
}

// sitOut returns once a node is in reach again.
func (g *Gateway) sitOut(ctx context.Context, note Note) {
	var inService time.Duration
	for revision := uint64(1); len(note.Tried) > 0 && ctx.Err() == nil; revision++ {
		began := g.Store.Clock.Now()
		if g.Routes.TakeUse() || !g.unready.Load() {
			inService = began
		}
		note.Unused = began-inService >= unusedAfter
		g.unready.Store(g.isAlone(ctx, revision, note))
		if note.Tried = g.Routes.TryNodes(ctx); len(note.Tried) > 0 {
			_ = clock.Sleep(ctx, g.Store.Clock, began+Pace-g.Store.Clock.Now()) // The loop's condition sees the same error.
		}
	}
	g.unready.Store(false)
	ctx, cancel := clock.WithTimeout(ctx, g.Store.Clock, storePatience)
	defer cancel()
	_ = g.Store.Bucket.Delete(ctx, notesPrefix+g.Name) // The leader deletes a note that stands still.
}

// isAlone writes the note, and reads the leader's last answer. A gateway that reaches neither the store nor the leader
// can get no answer, and is far likelier to be cut off than all of those are to be down.
func (g *Gateway) isAlone(ctx context.Context, revision uint64, note Note) bool {
	writing, cancel := clock.WithTimeout(ctx, g.Store.Clock, storePatience)
	defer cancel()
	if overwrite(writing, g.Store, notesPrefix+g.Name, revision, note) != nil {
		return !g.Routes.Following()
	}
	reading, cancel := clock.WithTimeout(ctx, g.Store.Clock, storePatience)
	defer cancel()
	answer, _ := record.Read[[]string](reading, g.Store, answerKey) // Without an answer, the gateway is ready.
	return slices.Contains(answer.Value, note.Spell)
}
