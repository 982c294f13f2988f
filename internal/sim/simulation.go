package sim

import (
	"io"
	"log/slog"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/world"
)

// simulation is a store, nodes, and the oracle that watches one fleet of them.
type simulation struct {
	ailments ailments
	*world.World
	oracle   *oracle
	exposure *exposure
	groups   groupAudit
	store    *world.Process
	// objects is the whole bucket, and prefix the fleet's part of it.
	objects bucket.Bucket
	prefix  string
	// queue is what other processes reach objects through.
	queue  *world.Queue
	tuning owner.Tuning
	// log is the nodes'.
	log, controllerLog *slog.Logger

	pace pace
	// relays is nil if there are none. moreNodes is added to every size that an operator asks for.
	relays    *relays
	moreNodes int
	// bulk is set by inBulk.
	bulk bool
	// unguarded has the store pass for one that cannot tell when it has been put back, as S3 cannot.
	unguarded bool
	// strictReads has every node read strictly, whatever its release says. Otherwise all read on their leases, which asks more of a fence.
	strictReads bool

	clocks

	lookups sync.Map

	mu      sync.Mutex
	nodes   []*node
	disks   map[string]*world.Disk
	numbers numbers
	// stamps has that of each write, by its id.
	stamps map[uint64]cellops.Stamp
	marks  marks
	// rehearsed has what each release has passed, on any holder.
	rehearsed map[int]*rehearsal
	load
}

// pace is how long a host takes to fetch a program, a node to open its engine, and its process to outlive that engine.
type pace struct {
	fetch, start, exit time.Duration
	// work is the processor time that a start takes besides, of the cores that each host has to spare.
	work  time.Duration
	cores float64
}

func newSimulation(seed uint64) *simulation {
	w := world.New(seed)
	s := &simulation{
		World: w, oracle: newOracle(w), exposure: newExposure(), store: w.Spawn("store", "store"), disks: map[string]*world.Disk{}, rehearsed: map[int]*rehearsal{},
		log: slog.New(slog.DiscardHandler), controllerLog: slog.New(slog.DiscardHandler),
		pace: pace{fetch: 200 * time.Millisecond, exit: 200 * time.Millisecond},
		// Small limits make checkpoints, trims, compactions, sweeps and evictions happen all the time.
		tuning: owner.Tuning{
			CacheBytes: 2000, DiskBytes: 1 << 20, CheckpointSlots: 6, CheckpointBytes: 1 << 20, TailBytes: 4 << 20,
			ExpiryLag: 12 * time.Hour, PartBytes: 200, SweepGrace: 100 * time.Millisecond, SwapGap: time.Millisecond, RewriteGap: 10 * time.Second, ShortTail: 256 << 10, CopiesAhead: 2, SendRate: 5000,
		},
	}
	s.stamps = map[uint64]cellops.Stamp{}
	s.numbers = numbers{map[string]int{}, map[int]fleet.Release{}}
	s.marks.ended, s.marks.granted = map[keyspace.Range]lease.Lease{}, map[keyspace.Range]lease.Lease{}
	s.objects = &auditedBucket{bucket.NewMemory(), s}
	s.queue = &world.Queue{Bucket: s.objects, Clock: s.store}
	return s
}

func (s *simulation) bucketFor(p *world.Process) bucket.Bucket {
	return bucket.Gauged(world.RemoteBucket{From: p, To: s.store, Bucket: s.queue, Unguarded: s.unguarded, Date: s.storeWall}, p)
}

// storeFor is the fleet's part of the store as a role sees it, with the cap on listings that only nodes are spared.
func (s *simulation) storeFor(p *world.Process) record.Store {
	limit := cluster.DataCap()
	limit.Prefix = ""
	return record.Store{Bucket: bucket.Whole(bucket.Capped(bucket.Within(s.bucketFor(p), s.prefix), limit)), Clock: p}
}

// truth reads the fleet's objects as they are now, without the network.
func (s *simulation) truth() record.Store {
	return record.Store{Bucket: bucket.Within(s.objects, s.prefix), Clock: s.store}
}

func (s *simulation) disk(host string) *world.Disk {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.disks[host] == nil {
		s.disks[host] = world.NewDisk()
	}
	return s.disks[host]
}

// set changes or reads what mu guards.
func (s *simulation) set(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// timedLog returns a logger that tells the simulated time.
func (s *simulation) timedLog(to io.Writer) *slog.Logger {
	return slog.New(slog.NewTextHandler(to, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Duration("at", s.Now().Round(time.Millisecond))
		}
		return a
	}}))
}
