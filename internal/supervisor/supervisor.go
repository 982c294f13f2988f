// Package supervisor runs the nodes of one host. They outlive it, and it finds them again.
//
// Its directory holds:
//
//	supervisor/leader.json     the newest leader's epoch
//	supervisor/clock.json      the cluster's time, at a moment of this boot
//	supervisor/keys            where nodes ask for the store's keys
//	supervisor/probe           is written to time the disk
//	supervisor/programs/       programs, by digest
//	supervisor/copies/ID/      the warm copies of a fleet's packs
//	supervisor/sealed/NAME/    the socket and the directory of a sealed process, while it runs
//	nodes/NAME/process.json    what was started under that name
//	nodes/NAME/output.log
//	nodes/NAME/forwarded       how much of that has been forwarded
//	nodes/NAME/status          how the process ended, as its parent saved it
//	nodes/NAME/roll            where the node answers roll calls
//	nodes/NAME/broker          where a confined node asks for connections
//	nodes/NAME/data/           the node's own directory
package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/checked"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/logs"
	"sluice.dev/sluice/internal/protocol/outbound"
	"sluice.dev/sluice/internal/supervisor/parent"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/supervisor/warm"
)

// Config describes a host.
type Config struct {
	Name, Dir string
	Ports     Ports
	// Store names the store. Nodes that were started under another name are ended.
	Store string
	// Bucket has the programs, and so do the supervisors that Peers reaches.
	Bucket bucket.Bucket
	Peers  *rpc.Client
	// Uncapped is the same store without a cap on reads, since a pack may have any size. Only warm copies use it, and previews have none.
	Uncapped bucket.Bucket
	// Keys, if set, are the host's own credentials for the store, which nodes that are not confined may ask for.
	Keys *bucket.Keys
	// Proxies lead from this host to the store.
	Proxies bucket.Proxies
	// Inside and Resolve are for the calls of confined nodes.
	Inside  func(context.Context) (outbound.Inside, error)
	Resolve cluster.Resolve
	// MemoryBytes is what nodes may use in all, or zero for all that the supervisor could.
	MemoryBytes int64
	// MemoryKills, unless nil, takes the place of proc.MemoryKills.
	MemoryKills func() int64
	// MaxNodes, unless zero, limits the running nodes that are not confined.
	MaxNodes int
	// NoPreviews refuses confined nodes.
	NoPreviews bool
	// Cluster, unless nil, yields the nodes' keys.
	Cluster *cluster.Config
	// OnPurge, unless nil, is told of each deleted fleet.
	OnPurge func(fleetID string)
	// Observers follow each node. Traced says that one of them takes its spans.
	Observers []Observer
	Traced    bool
	// TestClock, in a test kit's cluster, is the file of package testclock.
	TestClock string
}

// Supervisor implements host.Host.
type Supervisor struct {
	config   Config
	lock     io.Closer
	programs *programs
	copies   *warm.Keeper
	disk     diskWatch
	device   diskWatch
	vitals   vitals
	kills    memoryKills
	seals    seals
	time     *carrier
	// ctx ends, and then work is waited for, in Close.
	ctx    context.Context
	cancel context.CancelFunc
	work   sync.WaitGroup

	// starting is held to start a node, and guards nextPort and parent.
	starting sync.Mutex
	nextPort int
	parent   parent.Parent

	// searching is held while a log is searched.
	searching sync.Mutex

	leaderMu    sync.Mutex
	leaderEpoch uint64

	mu    sync.Mutex
	nodes map[string]*node
	// owners has the fleet's ID for each node whose record lacks it.
	owners  map[string]string
	version uint64
	changed chan struct{} // closed and replaced with each new version
	exits   map[exitKind]int
	// leaving is set under both starting and mu.
	leaving bool
}

// Open takes over a host's directory, and the nodes that still run from it.
func Open(config Config) (*Supervisor, error) {
	var err error
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return nil, err
	}
	if _, err := proc.Identify(os.Getpid()); err != nil {
		return nil, err
	}
	s := &Supervisor{
		config: config, nodes: map[string]*node{}, owners: map[string]string{}, exits: map[exitKind]int{},
		version: rand.Uint64()>>12 + 1, changed: make(chan struct{}), seals: seals{all: map[string]*seal{}},
	}
	if s.kills.count = config.MemoryKills; s.kills.count == nil {
		s.kills.count = proc.MemoryKills
	}
	if s.lock, err = proc.LockDir(config.Dir); err != nil {
		return nil, err
	}
	s.time = openCarrier(filepath.Join(s.OwnDir(), "clock.json"), thisBoot(), clock.Uptime, clock.Local)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.programs = newPrograms(s.ctx, filepath.Join(s.OwnDir(), "programs"), config.Bucket, config.Peers, s.announce)
	s.copies = warm.NewKeeper(warm.Config{Disk: warm.Dir(filepath.Join(s.OwnDir(), "copies")), Bucket: config.Uncapped, Clock: clock.System(), Log: slog.Default()})
	if s.leaderEpoch, err = checked.ReadFile[uint64](s.leaderFile()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the newest leader is forgotten until it next calls", "err", err)
	}
	if err := sandbox.RemoveTree(s.sealedDir()); err != nil {
		slog.Warn("cannot delete the files of earlier sealed processes", "err", err)
	}
	if err := s.findNodes(); err != nil {
		s.Close()
		return nil, err
	}
	for _, n := range s.listed() {
		s.observe(n)
	}
	s.work.Go(s.keepTidy)
	s.work.Go(func() { s.time.keepSaved(s.ctx) })
	s.watchVitals()
	s.work.Go(s.findOwners)
	s.work.Go(func() { s.copies.Run(s.ctx) })
	if config.Keys != nil {
		s.work.Go(s.serveKeys)
	}
	return s, nil
}

// Close stops supervising. The nodes go on.
func (s *Supervisor) Close() {
	s.starting.Lock()
	s.cancel()
	s.parent.Close()
	s.starting.Unlock()
	s.seals.drop(errUnwanted, func(*seal) bool { return true })
	s.work.Wait()
	_ = s.lock.Close() // Nothing was written to it.
}

// Mount serves the supervisor to controllers and to other supervisors.
func (s *Supervisor) Mount(mux *http.ServeMux) {
	host.Mount(mux, s)
	rpc.Handle(mux, host.PulsePath, s.pulse)
	rpc.Handle(mux, host.TimePath, s.time.tell)
	rpc.HandleCommand(mux, host.ScrubPath, s.scrub)
	rpc.HandleCommand(mux, host.ScrubNodesPath, s.scrub)
	rpc.Handle(mux, host.SealPath, s.seal)
	rpc.Handle(mux, host.SealOfflinePath, s.seal)
	rpc.HandleStream(mux, host.LogsPath, s.logs)
	rpc.Handle(mux, logs.SearchPath, s.search)
	rpc.HandleStream(mux, programPath, s.programs.serve)
}

// OwnDir is the part of the host's directory that no node uses.
func (s *Supervisor) OwnDir() string { return filepath.Join(s.config.Dir, "supervisor") }

func (s *Supervisor) leaderFile() string { return filepath.Join(s.OwnDir(), "leader.json") }

func refuse(status int, format string, args ...any) error {
	return &rpc.Error{Status: status, Message: fmt.Sprintf(format, args...)}
}

// admit refuses an order that is misdirected or stale.
func (s *Supervisor) admit(o host.Order) error {
	if o.Target != s.config.Name {
		return refuse(http.StatusMisdirectedRequest, "this is host %s, not %s", s.config.Name, o.Target)
	}
	s.leaderMu.Lock()
	defer s.leaderMu.Unlock()
	// Safeguard: the epoch at hosts.
	if o.LeaderEpoch < s.leaderEpoch {
		return refuse(http.StatusConflict, "host %s has heard from leader %d, so it refuses leader %d", s.config.Name, s.leaderEpoch, o.LeaderEpoch)
	}
	if o.LeaderEpoch > s.leaderEpoch {
		s.leaderEpoch = o.LeaderEpoch
		// A host whose disk is full must still take the orders that would empty it.
		if err := errors.Join(os.MkdirAll(s.OwnDir(), 0o700), checked.WriteFile(s.leaderFile(), o.LeaderEpoch, true)); err != nil {
			slog.Error("the newest leader will be forgotten at a restart", "err", err)
		}
	}
	return nil
}

// announce wakes watchers.
func (s *Supervisor) announce() { s.change(func() {}) }

// change runs f under the lock, and wakes watchers.
func (s *Supervisor) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
	s.version++
	close(s.changed)
	s.changed = make(chan struct{})
}

// Watch implements host.Host.
func (s *Supervisor) Watch(ctx context.Context, o host.WatchOrder) (host.State, error) {
	if err := s.admit(o.Order); err != nil {
		return host.State{}, err
	}
	s.time.follow(o.Clock)
	s.mu.Lock()
	version, changed := s.version, s.changed
	s.mu.Unlock()
	if version == o.Known {
		select {
		case <-changed:
		case <-time.After(o.Wait):
		case <-ctx.Done():
			return host.State{}, context.Cause(ctx)
		}
	}
	return s.state(), nil
}

func (s *Supervisor) state() host.State {
	state := host.State{
		Name: s.config.Name, PID: os.Getpid(), Dir: s.OwnDir(), Cores: runtime.NumCPU(), Quota: s.vitals.lastQuota(), StrictReads: true, CallsRoll: true,
		MaxNodes: s.config.MaxNodes, CannotConfine: s.cannotConfine(), Copies: new(s.copies.Space()), LogNext: map[string]uint64{},
		Starved: map[string]time.Duration{},
	}
	s.mu.Lock()
	state.Version, state.Leaving = s.version, s.leaving
	for _, name := range slices.Sorted(maps.Keys(s.nodes)) {
		p := s.nodes[name].Process
		p.FleetID = s.ownerOf(p)
		state.Processes = append(state.Processes, p)
		if next := s.nodes[name].logNext.Load(); next > 0 {
			state.LogNext[name] = next
		}
		if starved := s.nodes[name].starved.Load(); starved > 0 {
			state.Starved[name] = time.Duration(starved)
		}
	}
	s.mu.Unlock()
	// Listed after the version was read, so that the list is never older than it.
	for _, p := range s.programs.list() {
		state.Programs = append(state.Programs, p.name)
	}
	state.MemoryBytes, state.MemoryFree = proc.Memory()
	if limit := s.config.MemoryBytes; limit > 0 {
		state.MemoryBytes, state.MemoryFree = limit, min(state.MemoryFree, max(0, limit-residentBytes(state.Processes)))
	}
	state.DiskFree = s.diskFree()
	return state
}

func residentBytes(processes []host.Process) (sum int64) {
	for _, p := range processes {
		if !p.Exited {
			stat, _ := proc.ReadStat(p.PID) // One that has just ended uses nothing.
			sum += stat.ResidentBytes
		}
	}
	return sum
}

// Fetch implements host.Host.
func (s *Supervisor) Fetch(ctx context.Context, o host.FetchOrder) error {
	if err := s.admit(o.Order); err != nil {
		return err
	}
	return s.programs.fetch(ctx, o.Digest, o.Sources)
}

// KeepCopies implements host.Host.
func (s *Supervisor) KeepCopies(_ context.Context, o host.CopyOrder) (host.Copies, error) {
	if err := s.admit(o.Order); err != nil {
		return host.Copies{}, err
	}
	return s.copies.Keep(o)
}

// Kill implements host.Host.
func (s *Supervisor) Kill(ctx context.Context, o host.NodeOrder) error {
	if err := s.admit(o.Order); err != nil {
		return err
	}
	n, _ := s.find(o.Node)
	if n == nil {
		return nil
	}
	if o.Stacks {
		n.signal(syscall.SIGQUIT)
		select {
		case <-n.exited:
		case <-time.After(time.Second):
		}
	}
	n.kill()
	select {
	case <-n.exited:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// KillAll ends every node, starts no more, and returns when they have exited.
func (s *Supervisor) KillAll() {
	s.starting.Lock()
	defer s.starting.Unlock()
	nodes := s.running()
	for _, n := range nodes {
		n.kill()
	}
	for _, n := range nodes {
		<-n.exited
	}
	s.cancel()
}

// find returns a node, or nil, and its description at this moment.
func (s *Supervisor) find(name string) (*node, host.Process) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := s.nodes[name]; n != nil {
		return n, n.Process
	}
	return nil, host.Process{}
}

func (s *Supervisor) running() []*node {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(s.nodes)), func(n *node) bool { return n.Exited })
}
