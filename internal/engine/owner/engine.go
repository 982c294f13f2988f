package owner

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/governor"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lane"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Config is an engine's world.
type Config struct {
	Node  lease.Node
	Store record.Store
	Disk  shelf.Disk
	Dial  func(lease.Node) Peer
	// DialRelay is nil for a node that never uses one.
	DialRelay func(addr string) lane.Relay
	// Confined says that the node cannot call another.
	Confined bool
	// StrictReads is the release's.
	StrictReads bool
	Log         *slog.Logger
	// Calendar stamps commits, and says when history expires. The leader's orders set it. Nil stands for clock.Local.
	Calendar *clock.Calendar
	Tuning
}

// life is what all of an engine's jobs share.
type life struct {
	Config
	ctx      context.Context
	stop     context.CancelCauseFunc
	clock    clock.Clock
	damage   *damageWatch
	relays   *nodelog.Relays
	governor *governor.Governor
	// number has overtaken Node.Release, which is the one that the node started with.
	number     *number
	departures *departures
	unread     unreadPacks
	// recoverySteps is as in control.Storage.
	recoverySteps atomic.Int64
}

// Engine implements engine.Engine and Peer, by passing each call to the job that it is for.
type Engine struct {
	*life
	orders orderBook

	table        *table
	copier       *copier
	books        *books
	checkpointer *checkpointer
	sender       *sender
	receiver     *receiver
	heir         *heir
	giver        *giver
	taker        *taker
	splitter     *splitter
	historian    *historian
	eraser       *eraser
	repairer     *repairer
	reporter     *reporter
	rewriter     *rewriter
}

var _ engine.Engine = (*Engine)(nil)

// Start opens the node's log, and returns an engine that holds no range. It runs until ctx ends.
func Start(ctx context.Context, c Config) (*Engine, error) {
	if c.Calendar == nil {
		c.Calendar = clock.Local()
	}
	l := &life{Config: c, clock: c.Store.Clock}
	l.Store = c.Store.InBulk() // The log has its own, so that its record waits behind no lease.
	l.ctx, l.stop = context.WithCancelCause(ctx)
	started, table := l.clock.Now(), newTable()
	journal, err := nodelog.Start(l.ctx, l.stop, c.Store, c.Node, func() []nodelog.Age { return table.ages(l.clock.Now()) })
	if err != nil {
		l.stop(err)
		return nil, err
	}
	// Opening the log took two requests, and perhaps as many connections.
	l.governor = governor.New(l.clock, governor.Limits{StoreTrip: (l.clock.Now() - started) / 2, SendRate: c.SendRate, SendCores: c.SendCores, UpkeepPace: c.UpkeepPace, Strained: journal.Strained})
	l.relays = nodelog.NewRelays(l.ctx, c.Store, c.DialRelay)
	journal.Ride(l.relays)
	if c.StrictReads {
		journal.BeStrict()
	}
	l.damage = newDamageWatch(l, table, journal)
	l.number = newNumber(c.Node.Release, journal)
	l.departures = &departures{life: l, byNode: map[string]*departed{}}
	local := shelf.New(c.Disk, l.clock, c.DiskBytes)
	copier := newCopier(l, table, local)
	library := newLibrary(l, local, copier)
	books := newBooks(l, table, journal, library)
	checkpointer := &checkpointer{life: l, table: table, journal: journal, library: library, books: books, stragglers: stragglers{l.clock, semaphore.NewWeighted(mostStragglers)}, trimming: semaphore.NewWeighted(1)}
	volumes := newVolumes(l)
	archivist := newArchivist(l, volumes)
	sweeper := newSweeper(l, table, volumes)
	if c.Confined { // Its range may now go unheld for weeks.
		checkpointer.beforeClose = sweeper.deleteReplaced
	}
	compactor := &compactor{life: l, table: table, library: library, checkpointer: checkpointer, sweeper: sweeper, archivist: archivist}
	eraser := &eraser{life: l, table: table, books: books, compactor: compactor, sweeper: sweeper, volumes: volumes, rewriting: semaphore.NewWeighted(parallelErasures)}
	sweeper.inHidden = eraser.sweepHidden
	receiver := &receiver{life: l, table: table, library: library, copier: copier, books: books, dirs: map[string]string{}}
	granter := &granter{life: l, library: library, receiver: receiver}
	feeder := &feeder{life: l, table: table}
	settler := &settler{life: l, library: library, copier: copier, books: books, granter: granter}
	heir := &heir{life: l, table: table, books: books, receiver: receiver, settler: settler, checkpointer: checkpointer, expected: map[keyspace.Range]*expectation{}}
	rewriter := &rewriter{life: l, table: table, checkpointer: checkpointer}
	janitor := &janitor{life: l, table: table}
	inspector := &inspector{life: l, table: table, library: library}
	inUse := &workingSets{life: l, table: table, cache: books.cache, shelf: local}
	tidyShelf := func() {
		inUse.advise()
		library.tidy(table.packs())
		// In a flood the disk may be what writes wait for, and the packs are merged and deleted soon after.
		if !l.governor.Flooded() {
			local.Trickle()
		}
	}

	go checkpointer.run()
	// Safeguard: the janitor.
	go janitor.run()
	go janitor.sweepSpools()
	go l.everyTick(inBackground(tidyShelf), inBackground(inUse.saveDue), copier.warm, books.weighStuck, books.reloadDue, inBackground(l.damage.tend), inBackground(inspector.inspectDue), volumes.tidy, heir.tidy, inBackground(feeder.feedDue), inBackground(sweeper.sweepDue), inBackground(compactor.compactDue), inBackground(rewriter.rewriteDue))
	c.Calendar.AskStoreBy(l.storeClock)
	return &Engine{
		life: l, table: table, copier: copier, books: books, checkpointer: checkpointer, receiver: receiver, heir: heir, sender: &sender{local, l.governor},
		giver:     &giver{life: l, table: table, journal: journal, books: books, checkpointer: checkpointer, granter: granter, feeder: feeder, settler: settler, sweeper: sweeper},
		taker:     &taker{life: l, granter: granter, settler: settler, recovering: map[string]*task{}},
		splitter:  &splitter{life: l, table: table, books: books},
		historian: &historian{life: l, table: table, books: books, archivist: archivist},
		eraser:    eraser,
		rewriter:  rewriter,
		repairer:  &repairer{life: l, books: books, inspector: inspector, compactor: compactor},
		reporter:  &reporter{life: l, started: started, table: table, journal: journal, shelf: local, copier: copier, heir: heir, cache: books.cache, archivist: archivist},
	}, nil
}

// stamp is for a commit that is made now and follows others, which were stamped with the given seconds. It is no earlier than
// those. So a cell's stamps never go back, and no letter arrives before it is sent, though nodes' calendars differ a little.
func (l *life) stamp(release int, causes ...int64) cellops.Stamp {
	now := l.Calendar.Now()
	s := cellops.Stamp{At: max(now.Unix(), 1), Release: release}
	for _, second := range causes {
		s.At = max(s.At, credible(second, now))
	}
	return s
}

// credible returns zero for a stamp that the cluster's clock cannot have given yet. Version 0.3.0 stamped commits by their host's
// clock. If that was far ahead, its time must not spread to later commits and other cells, or their history would not expire.
func credible(second int64, now time.Time) int64 {
	if second > now.Add(clock.Tolerance).Unix() {
		return 0
	}
	return second
}

// clocked returns the Clocked of a lease that this node is about to write.
func (l *life) clocked(next lease.Lease) int64 {
	if at := l.Calendar.Read().At; next.Clocked == 0 && !at.IsZero() {
		return at.Unix()
	}
	return next.Clocked
}

// Time implements engine.Engine.
func (e *Engine) Time() *clock.Calendar { return e.Calendar }

// FleetStore implements engine.Engine.
func (e *Engine) FleetStore() record.Store { return e.Store }

// Keeps implements engine.Engine.
func (e *Engine) Keeps() time.Duration { return e.historian.archivist.retention().Keep }

const tick = 250 * time.Millisecond

// everyTick does the work that may fall behind without harm.
func (l *life) everyTick(chores ...func()) {
	for clock.Sleep(l.ctx, l.clock, clock.Beat(l.clock, tick)) == nil {
		for _, chore := range chores {
			chore()
		}
	}
}

// Context implements engine.Engine.
func (e *Engine) Context() context.Context { return e.ctx }

// Begin implements engine.Engine.
func (e *Engine) Begin(ctx context.Context, cell string) (engine.Txn, error) {
	txn, err := e.books.begin(ctx, cell)
	if err != nil {
		return nil, err
	}
	if err := e.Calendar.CatchUp(ctx); err != nil {
		return nil, err
	}
	return txn, nil
}

// storeClock reads the store's clock off an answer.
func (l *life) storeClock(ctx context.Context) (clock.Span, error) {
	return bucket.Dated(ctx, l.clock, func(ctx context.Context) error {
		if _, err := l.Store.Get(ctx, nodelog.StateKey(l.Node.Name)); !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		return nil
	})
}

// Holds implements engine.Engine.
func (e *Engine) Holds(ctx context.Context, cell string) error { return e.books.holds(ctx, cell) }

// HeldFor implements engine.Engine.
func (e *Engine) HeldFor(cell string) time.Duration {
	if h := e.table.find(keyspace.HashOf(cell)); h != nil {
		return h.clock.Now() - h.came
	}
	return 0
}

// Gains implements engine.Engine.
func (e *Engine) Gains() uint64 { return e.table.gained() }

// Arrivals implements engine.Engine.
func (e *Engine) Arrivals() uint64 { return e.table.arrivals.Load() }

// ArrivalOf implements engine.Engine.
func (e *Engine) ArrivalOf(cell string) uint64 {
	if h := e.table.find(keyspace.HashOf(cell)); h != nil {
		return h.arrival.Load()
	}
	return 0
}

// OnSaved implements engine.Engine.
func (e *Engine) OnSaved(note func(logNext uint64)) { e.books.journal.TestifyTo(note) }

// Doubt implements engine.Engine.
func (e *Engine) Doubt() { e.books.journal.EndLease() }

// Cells implements engine.Engine. It shows only what is saved.
func (e *Engine) Cells(ctx context.Context) ([]cellops.Info, []keyspace.Range, error) {
	return e.books.list(ctx, e.table.all(), func(string) bool { return true })
}

// CellsAt implements engine.Engine.
func (e *Engine) CellsAt(ctx context.Context, hashes []keyspace.Hash) ([]cellops.Info, []keyspace.Range, error) {
	wanted := make(map[keyspace.Hash]bool, len(hashes))
	var ranges []keyspace.Range
	for _, hash := range hashes {
		wanted[hash] = true
		if h := e.table.find(hash); h != nil {
			ranges = append(ranges, h.span)
		}
	}
	return e.books.list(ctx, e.table.of(ranges), func(cell string) bool { return wanted[keyspace.HashOf(cell)] })
}

// Due implements engine.Engine.
func (e *Engine) Due(now int64) []string {
	var due []string
	for _, h := range e.table.all() {
		due = h.appendDue(due, now)
	}
	slices.Sort(due)
	return due
}
