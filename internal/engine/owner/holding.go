package owner

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine/pack"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// holding is one range for as long as this node holds it under one epoch.
type holding struct {
	span     keyspace.Range
	epoch    uint64
	origin   time.Duration // the reading of this node's clock at which the range's age was zero
	came     time.Duration // its reading when this holding began
	giver    lease.Node    // who may still have its packs
	tenure   context.Context
	end      context.CancelFunc
	queue    leaseQueue
	clock    clock.Clock
	waits    storeWaits
	requests atomic.Uint64
	// busy adds up what its transactions were charged, in nanoseconds.
	busy atomic.Int64
	// salvaged says that the range is loaded although its lease has a gap, and is closed to all but its repair.
	salvaged atomic.Bool
	// arrival is set by table.noteArrival.
	arrival atomic.Uint64
	// noted, unless nil, saves the note of the failover that brought the range.
	noted *task

	mu     sync.Mutex
	record lease.Record
	state  rangeState
	// halves have its cells, once it has been split.
	halves []*holding
	// loading is the read of the packs' indexes in progress. Until one succeeds, cells is nil.
	loading *task
	// failedLoads counts those that have failed, and reloadAt is when the next is due.
	failedLoads int
	reloadAt    time.Duration
	layers      []pack.Layer
	cells       map[string]*cell
	timers      map[*cell]struct{}
	// owingClose has the cells with cellops.Info.OwesClose.
	owingClose map[*cell]struct{}
	// nextWake is zero, or no later than the earliest wake time in timers.
	nextWake  int64
	living    int
	liveBytes int64
	schemas   cellops.Census // of the living
	// tail has the commits that are not in layers, in the log's order.
	tail      []logged
	tailBytes int64
	// checkpointDue says that the checkpointer has wanted the tail packed since it last was. It does not wait for the turn.
	checkpointDue bool
	// forgotten is the highest commit number of any cell that has been dropped from cells.
	forgotten uint64
	rest      rest
	feed      feed
	uploads   uploads
	stock     stock
	// sweepAt, unless zero, is when the range's packs are next to be listed.
	sweepAt time.Duration
	// compaction is the one that runs beside the turn, or nil.
	compaction *compaction
	// legacy is set while the range is inheriting. Then record has the lease as it will be, but for its last pack.
	legacy *legacy
	// markFrom is no later than the slot of the mark that gives the range away, once it is closed.
	markFrom uint64
}

// cell is the newest state of a cell, saved or not. Its holding's mu guards it.
type cell struct {
	name      string
	commit    uint64
	size      int64
	wake      int64
	schema    cellops.Schema
	schemaID  cellops.SchemaID
	owesClose bool
	// stamped is the second of its last commit.
	stamped int64
	// begun is no earlier than the second of its last commit that kept nothing of its file.
	begun int64
	// savedBy is the number after that of the slot with its last commit.
	savedBy uint64
	// neededBy is the same for its last commit that is not engine.Change.Repeatable.
	neededBy uint64
	tail     []patch.Patch
	// cached has its blocks in memory. The cache's lock guards it.
	cached cachedBlocks
}

func (c *cell) info() cellops.Info {
	return cellops.Info{Name: c.name, Bytes: c.size, Commit: c.commit, Wake: c.wake, Schema: c.schema, SchemaID: c.schemaID, OwesClose: c.owesClose}
}

func (c *cell) become(d patch.Delta) {
	c.commit, c.size, c.wake, c.schema, c.owesClose, c.stamped = d.To, d.Size, d.Wake, d.Schema, d.OwesClose, d.At
	if d.Keep == 0 {
		c.begun = d.At
	}
	// Safeguard: a schema's id that follows each commit.
	c.schemaID = d.SchemaID
}

// follow moves a cell that no holding counts yet to the state after d, if d comes next.
func (c *cell) follow(d patch.Delta) bool {
	follows := d.Follows(patch.Delta{To: c.commit, Patch: patch.Patch{Size: c.size}})
	c.become(d)
	return follows
}

type logged struct {
	patch.Delta
	slot uint64
}

// weight estimates the memory that a commit keeps until its checkpoint.
func weight(p patch.Patch) int64 { return p.Bytes() + 48*int64(len(p.Extents)) + 160 }

func newHolding(l *life, r lease.Record, giver lease.Node) *holding {
	now := l.clock.Now()
	h := &holding{
		span: r.Value.Range, epoch: r.Value.Epoch, origin: now - r.Value.Age, came: now, clock: l.clock, waits: storeWaits{clock: l.clock},
		giver: giver, queue: leaseQueue{turn: make(chan struct{}, 1), slow: make(chan struct{}, 1)}, record: r, rest: rest{until: now + restAfterMove},
	}
	h.tenure, h.end = context.WithCancel(l.ctx)
	return h
}

func (h *holding) lease() lease.Record {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.record
}

// nextCommit numbers the commit that follows c's last. No number is used twice for a name in one tenure. The caller has mu.
func (h *holding) nextCommit(c *cell) uint64 {
	if c.commit == 0 {
		return h.forgotten + 1
	}
	return c.commit + 1
}

// advance moves a cell to the state after d, and returns by how much it grew. The caller has mu.
func (h *holding) advance(c *cell, d patch.Delta) int64 {
	h.uncount(c)
	grown := d.Size - c.size
	c.become(d)
	h.count(c)
	return grown
}

// count adds c to the holding. The caller has mu.
func (h *holding) count(c *cell) {
	h.cells[c.name] = c
	h.liveBytes += c.size
	if c.size > 0 {
		h.living++
		h.schemas.Add(c.schema, 1)
	}
	if c.owesClose {
		h.owingClose[c] = struct{}{}
	}
	if c.wake != 0 {
		h.timers[c] = struct{}{}
		if h.nextWake == 0 || c.wake < h.nextWake {
			h.nextWake = c.wake
		}
	}
}

func (h *holding) uncount(c *cell) {
	h.liveBytes -= c.size
	if c.size > 0 {
		h.living--
		h.schemas.Add(c.schema, -1)
	}
	if c.owesClose {
		delete(h.owingClose, c)
	}
	if c.wake != 0 {
		delete(h.timers, c)
	}
}

// shed takes the first commits of cells' tails out of memory, now that a layer has them. The caller has mu.
func (h *holding) shed(commits []patch.Delta) {
	packed := map[*cell]int{}
	for _, d := range commits {
		packed[h.cells[d.Cell]]++
	}
	// Readers may still have the old slices, so what is left is copied, not shifted.
	for c, n := range packed {
		c.tail = append([]patch.Patch(nil), c.tail[n:]...)
	}
}

// forgetGone drops the empty cells that neither the layers nor the tail mention. The caller has mu.
func (h *holding) forgetGone() {
	for name, c := range h.cells {
		if c.size == 0 && len(c.tail) == 0 && len(pack.Pieces(h.layers, name)) == 0 {
			delete(h.cells, name)
			h.forgotten = max(h.forgotten, c.commit)
		}
	}
}

// appendDue adds the cells whose wake time is not after now.
func (h *holding) appendDue(due []string, now int64) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed() || h.nextWake == 0 || h.nextWake > now {
		return due
	}
	h.nextWake = 0
	for c := range h.timers {
		if c.wake <= now {
			due = append(due, c.name)
		}
		if h.nextWake == 0 || c.wake < h.nextWake {
			h.nextWake = c.wake
		}
	}
	return due
}
