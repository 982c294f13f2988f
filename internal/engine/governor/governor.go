// Package governor says how fast a node's background work may go, so that requests come first. It is the one place that knows what each resource has to spare.
//
//	resource              who asks                      what holds them back
//	the store's requests  takeovers, reads of cells     the node's share while many take cells at once (turnstile), and signs of a queue (pace)
//	what appends leave    packs, swaps, copies, sweeps  appends that are late, and throttling (upkeep)
//	the store's bytes     copies of packs               the node's share of the fleet's budget
//	the processor         streams to peers              an assured rate, and then the time that requests leave (leftover)
//	processor and disk    checkpoints and compactions   a rest for each byte, and requests that queue on the host
//
// The log's appends never wait for it.
package governor

import (
	"context"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/bytebudget"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/control"
)

// ChunkBytes is the most that a copy moves at once, and MostCopies how many may be under way.
const ChunkBytes, MostCopies = 256 << 10, 32

// FloodLasts is how long a flood of writes is taken to go on after its last sign.
const FloodLasts = 5 * time.Second

// queueLasts is how long the leader's word holds that requests queue on the host. It spans several reports.
const queueLasts = 3 * time.Second

// firstBudget holds until a controller gives the node its share.
const firstBudget = 64 << 20

// Limits are what a Governor is told when its node starts.
type Limits struct {
	// StoreTrip is how long the store has taken to answer.
	StoreTrip time.Duration
	// SendRate is how many bytes go to all peers in a second however busy the node is. More go as requests leave time on SendCores cores.
	SendRate, SendCores int
	// UpkeepPace is the rest for each byte that a checkpoint or a compaction works through.
	UpkeepPace time.Duration
	// Strained reports whether the store throttles the node, or its appends are late.
	Strained func() bool
}

// Governor is one node's.
type Governor struct {
	clock      clock.Clock
	requests   *turnstile
	upkeep     *upkeep
	bytes      *bytebudget.Budget
	peerFactor atomic.Int64
	processor  leftover
	upkeepPace time.Duration
	// These are on the clock.
	floodUntil, queueUntil atomic.Int64
}

// New returns a governor that has had no order.
func New(c clock.Clock, l Limits) *Governor {
	return &Governor{
		clock: c, requests: &turnstile{clock: c, pace: newPace(c), trip: l.StoreTrip}, bytes: bytebudget.New(c, firstBudget, 4*ChunkBytes),
		processor: newLeftover(c, l.SendRate, l.SendCores), upkeepPace: l.UpkeepPace,
		upkeep: &upkeep{clock: c, strained: l.Strained, gate: turnstile{clock: c}},
	}
}

// Obey takes the node's shares from an order, if that has any.
func (g *Governor) Obey(o control.Order) {
	if o.HostQueues {
		g.queueUntil.Store(int64(g.clock.Now() + queueLasts))
	}
	g.bytes.Set(o.BytesPerSecond)
	if o.BytesPerSecond > 0 {
		g.peerFactor.Store(int64(o.PeerFactor))
		g.requests.allow(o.StoreRequests)
	}
}

// Writing marks the context of a Request that writes.
func Writing(ctx context.Context) context.Context { return context.WithValue(ctx, writing{}, true) }

// Urgent marks the context of a Request that goes before those which are waiting.
func Urgent(ctx context.Context) context.Context { return context.WithValue(ctx, goingOn{}, true) }

// Request runs work, which makes one request to the store at a time, once the node's share and the store's pace allow.
func (g *Governor) Request(ctx context.Context, work func() error) error {
	return g.requests.pass(ctx, work)
}

// RequestBeyondShare is Request that minds only the store's pace.
func (g *Governor) RequestBeyondShare(ctx context.Context, work func() error) error {
	return g.requests.pace.pass(ctx, work)
}

// Burst has requests keep to the store's pace until end is called. It is for work that would make hundreds at once.
func (g *Governor) Burst() (end func()) { return g.requests.pace.begin() }

// Upkeep runs work, which writes so many bytes that no user waits for, once the appends leave room for it.
func (g *Governor) Upkeep(ctx context.Context, bytes int64, work func() error) error {
	return g.upkeep.pass(ctx, bytes, work)
}

// Strained is that of Limits.
func (g *Governor) Strained() bool { return g.upkeep.strained() }

// Yields reports whether work that can wait should, for the appends' sake. It never holds for long at a stretch.
func (g *Governor) Yields() bool { return g.clock.Now()%openEvery >= openTime && g.Strained() }

// Crowded reports whether many nodes need the store, or the appends do, or requests need the host's cores, so that work which can wait should.
func (g *Governor) Crowded() bool {
	now := g.clock.Now()
	return g.requests.crowded() || g.Yields() || now%openEvery >= openTime && now < time.Duration(g.queueUntil.Load())
}

// Copies returns how many packs may be copied at once now.
func (g *Governor) Copies() int {
	if g.Strained() {
		return min(g.requests.copies(), 1)
	}
	return g.requests.copies()
}

// Bytes is the budget from which copies pay. Reads for requests owe to it, and do not wait.
func (g *Governor) Bytes() *bytebudget.Budget { return g.bytes }

// PeerFactor returns how many bytes from a peer count as one against Bytes.
func (g *Governor) PeerFactor() int64 { return max(g.peerFactor.Load(), 1) }

// SendChunk is the most bytes that go to a peer at once.
func (g *Governor) SendChunk() int { return g.processor.chunk() }

// Send waits until so many bytes may go to a peer.
func (g *Governor) Send(ctx context.Context, bytes int) error { return g.processor.take(ctx, bytes) }

// RestAfter returns the rest that upkeep owes for so many bytes.
func (g *Governor) RestAfter(bytes int64) time.Duration {
	rest := time.Duration(bytes) * g.upkeepPace
	if bytes > 0 && g.Strained() {
		return max(rest, strainedRest)
	}
	return rest
}

// NoteFlood says that the bytes written, and not the passing of time, have forced a checkpoint.
func (g *Governor) NoteFlood() { g.floodUntil.Store(int64(g.clock.Now() + FloodLasts)) }

// Flooded reports whether that has happened lately. Upkeep then leaves the processor and the disk to the writes for as long as it can.
func (g *Governor) Flooded() bool { return g.clock.Now() < time.Duration(g.floodUntil.Load()) }
