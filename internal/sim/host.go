package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/supervisor/warm"
)

// supervisor is a simulated host. The simulation's mu guards its fields.
type supervisor struct {
	*world.Process
	cluster        *controlled
	epoch, version uint64
	changed        chan struct{}
	programs       []string
	// copies is nil on a host that keeps no warm copies.
	copies   *warm.Keeper
	maxNodes int
	// memory is the host's, of which each running node uses nodeMemory. Zero is for a host that does not tell.
	memory, nodeMemory int64
	// cannotFetch has it refuse every start, as if it had lost the store and its programs.
	cannotFetch bool
	// spoils, unless empty, is how each node that it starts behaves.
	spoils string
	// stopping says that keepStopping is due to run again.
	stopping bool
	// callsNoRoll makes it refuse every roll call.
	callsNoRoll bool
	// computing counts the nodes that want a core for their start.
	computing int
	// logNext is as in host.State.
	logNext map[string]uint64
	// calendar carries the cluster's time.
	calendar *clock.Calendar
}

// obey refuses an order that is stale, or meant for another host.
func (h *supervisor) obey(o host.Order) (err error) {
	h.cluster.set(func() {
		if o.Target != h.Name || o.LeaderEpoch < h.epoch {
			err = fmt.Errorf("%s refuses a stale order", h.Name)
			return
		}
		h.epoch = o.LeaderEpoch
	})
	return err
}

// edit changes the host's state.
func (h *supervisor) edit(change func()) {
	h.cluster.set(func() {
		change()
		h.version++
		close(h.changed)
		h.changed = make(chan struct{})
	})
}

func (h *supervisor) look() (s host.State, changed <-chan struct{}) {
	h.cluster.set(func() {
		s = host.State{
			Name: h.Name, Version: h.version, Cores: 8, MaxNodes: h.maxNodes, Programs: slices.Clone(h.programs),
			MemoryBytes: h.memory, MemoryFree: h.memory, DiskFree: 1 << 40, LogNext: h.logNext, Starved: map[string]time.Duration{},
		}
		for _, n := range h.cluster.nodes {
			if n.on != h || n.removed {
				continue
			}
			if n.starved > 0 {
				s.Starved[n.Name] = n.starved
			}
			if s.Processes = append(s.Processes, n.listing); !n.listing.Exited {
				s.MemoryFree -= h.nodeMemory
			}
		}
		if changed = h.changed; h.copies != nil {
			s.Copies = new(h.copies.Space())
		}
	})
	return s, changed
}

func (h *supervisor) watch(ctx context.Context, o host.WatchOrder) (host.State, error) {
	err := h.obey(o.Order)
	if err == nil {
		h.calendarFor(o.Clock.Origin).Follow(o.Clock)
	}
	if state, changed := h.look(); err == nil && state.Version == o.Known {
		err = clock.Wait(ctx, h, o.Wait, changed)
	}
	state, _ := h.look()
	return state, err
}

// calendarFor forgets the time of any other origin.
func (h *supervisor) calendarFor(origin int64) (calendar *clock.Calendar) {
	h.cluster.set(func() {
		if h.calendar.Read().Origin != origin {
			h.calendar = h.cluster.calendarOf(h.Process, 0)
		}
		calendar = h.calendar
	})
	return calendar
}

func (h *supervisor) fetch(ctx context.Context, o host.FetchOrder) error {
	var unable bool
	h.cluster.set(func() { unable = h.cannotFetch })
	if unable || h.cluster.behaviour(o.Digest) == missing {
		return errors.New("the program cannot be fetched")
	}
	if state, _ := h.look(); !slices.Contains(state.Programs, o.Digest) {
		if err := clock.Sleep(ctx, h, h.cluster.pace.fetch); err != nil {
			return err
		}
		h.edit(func() { h.programs = slices.Compact(append(h.programs, o.Digest)) })
	}
	return h.obey(o.Order)
}

func (h *supervisor) start(ctx context.Context, o host.StartOrder) (listing host.Process, err error) {
	c, id := h.cluster, o.Config.Node
	if err := h.fetch(ctx, o.FetchOrder); err != nil {
		if o.Config.FleetID == fleetID {
			c.set(func() { c.refusedStarts[id.Release]++ })
		}
		return listing, err
	}
	if n := c.node(id.Name); n != nil {
		if c.set(func() { listing = n.listing }); n.Dead() {
			err = errors.New("that name has been started before")
		}
		return listing, err
	}
	n, program := c.newNode(id.Name, h.Name, id.Release), c.behaviour(o.Digest)
	c.set(func() { program = cmp.Or(h.spoils, program) })
	listing = host.Process{Node: n.Node, FleetID: o.Config.FleetID, Fleet: o.Config.Fleet, PID: 1, Dir: n.Name}
	n.on, n.confined, n.listing, n.digest, n.program = h, o.Confined, listing, o.Digest, program
	h.edit(func() { c.nodes = append(c.nodes, n) })
	context.AfterFunc(n.Context(), func() { h.AfterFunc(time.Millisecond, func() { h.noteExit(n, true) }) })
	go c.runNode(n, o.Config.Store.Prefix, program)
	return listing, nil
}

// noteExit keeps the first word of how a node ended.
func (h *supervisor) noteExit(n *node, killed bool) {
	var known bool
	if h.cluster.set(func() { known = n.listing.Exited }); known {
		return
	}
	exit := "exit status 1"
	if killed {
		exit = "signal: killed"
	}
	h.edit(func() {
		n.listing.Exited, n.listing.Witnessed, n.listing.Killed, n.listing.Exit = true, true, killed, exit
	})
}

func (h *supervisor) kill(_ context.Context, o host.NodeOrder) error {
	err := h.obey(o.Order)
	if n := h.cluster.node(o.Node); err == nil && n != nil && n.on == h {
		n.kill()
	}
	return err
}

func (h *supervisor) remove(ctx context.Context, o host.NodeOrder) error {
	err := h.obey(o.Order)
	if n := h.cluster.node(o.Node); err == nil && n != nil && n.on == h {
		h.edit(func() { n.removed = n.removed || n.listing.Exited })
	}
	if err == nil && o.Purge != "" && h.copies != nil {
		err = h.copies.Forget(ctx, o.Purge)
	}
	return err
}

// keepCopies starts a keeper of warm copies.
func (h *supervisor) keepCopies() {
	c := h.cluster
	keeper := warm.NewKeeper(warm.Config{Disk: c.disk(h.Name).Copies(), Bucket: c.bucketFor(h.Process), Clock: h.Process, Log: c.log.With("host", h.Name)})
	c.set(func() { h.copies = keeper })
	go keeper.Run(h.Context())
}

// destroy ends the host and its nodes without a word.
func (h *supervisor) destroy() {
	c := h.cluster
	c.Cut(h.Name, "store", time.Hour)
	for _, controller := range c.controllers {
		c.Cut(controller.Host, h.Name, time.Hour)
	}
	h.Kill()
	for _, n := range c.nodesWhere(func(n *node) bool { return n.on == h }) {
		n.Kill()
	}
}

// remoteHost is a supervisor across the simulated network.
type remoteHost struct {
	from *world.Process
	to   *supervisor
}

func (r remoteHost) message(verb, subject string) world.Message {
	return world.Message{From: r.from, To: r.to.Process, Verb: verb, Subject: subject}
}

func (r remoteHost) Watch(ctx context.Context, o host.WatchOrder) (host.State, error) {
	return world.Call(ctx, r.message("watch", ""), func(ctx context.Context) (host.State, error) { return r.to.watch(ctx, o) })
}

func (r remoteHost) carriedTime(ctx context.Context) (clock.Reading, error) {
	return world.Call(ctx, r.message("time", ""), func(context.Context) (told clock.Reading, _ error) {
		r.to.cluster.set(func() { told = r.to.calendar.Read() })
		return told, nil
	})
}

func (r remoteHost) Fetch(ctx context.Context, o host.FetchOrder) error {
	return world.Command(ctx, r.message("fetch", o.Digest), func(ctx context.Context) error { return r.to.fetch(ctx, o) })
}

func (r remoteHost) Start(ctx context.Context, o host.StartOrder) (host.Process, error) {
	return world.Call(ctx, r.message("start", o.Config.Node.Name), func(ctx context.Context) (host.Process, error) {
		listing, err := r.to.start(ctx, o)
		if err != nil { // Over HTTP too, a caller can tell the host's own error from the network's.
			err = &rpc.Error{Status: http.StatusInternalServerError, Message: err.Error()}
		}
		return listing, err
	})
}

func (r remoteHost) Kill(ctx context.Context, o host.NodeOrder) error {
	return world.Command(ctx, r.message("kill", o.Node), func(ctx context.Context) error { return r.to.kill(ctx, o) })
}

func (r remoteHost) Remove(ctx context.Context, o host.NodeOrder) error {
	return world.Command(ctx, r.message("remove", o.Node), func(ctx context.Context) error { return r.to.remove(ctx, o) })
}

func (r remoteHost) KeepCopies(ctx context.Context, o host.CopyOrder) (host.Copies, error) {
	return world.Call(ctx, r.message("keep copies", o.FleetID), func(context.Context) (host.Copies, error) {
		if err := r.to.obey(o.Order); err != nil {
			return host.Copies{}, err
		}
		return r.to.copies.Keep(o)
	})
}
