// Package controller runs fleets. Data flows one way through each pass of a fleet's runner:
//
//	observe    keeps what hosts, nodes and the store have said
//	diagnose   says what state each node, host and release is in, with package blame
//	plan       picks actions, with the judge's and the autoscaler's advice
//	act        sends them, and their outcomes are observed in turn
//
// The first three do no I/O. This package does all of it, and decides nothing.
// Package timing has their waits and limits.
//
// When a node is given up: diagnose/node.go has each symptom and how long it may last, and plan/repair what follows.
// Why a step waits: plan/gate.go has every gate, in order.
//
// Time comes only from Config.Clock and Config.Calendar, and the world is reached only
// through Config, so that a simulation can run all of it.
package controller

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/controller/timing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/leader"
	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
)

// Config is what a controller is made of.
type Config struct {
	// Self's Epoch is ignored.
	Self    cluster.Leader
	Cluster cluster.Config
	// Bucket is the whole of the cluster's store.
	Bucket      bucket.Bucket
	Credentials bucket.Issuer
	Clock       clock.Clock
	// Calendar dates events, restores and previews' ends. The controller keeps it, and tells it to the nodes.
	Calendar *clock.Calendar
	DialHost func(addr string) host.Host
	DialNode func(fleetID, addr string, confined bool) control.Node
	// Pulse asks a host for its vitals, and Sound calls another controller's method of that name. If Pulse is nil, no host is found slow.
	Pulse func(ctx context.Context, hostAddr string) (host.Vitals, error)
	Sound func(ctx context.Context, controllerAddr string, hostAddrs []string) ([]slowhost.Reading, error)
	// Strain measures this process and its machine, from its call to that of its result. It is needed with Pulse.
	Strain func() (end func() slowhost.Strain)
	// CarriedTime asks a host for the cluster's time.
	CarriedTime func(ctx context.Context, hostAddr string) (clock.Reading, error)
	// NodeClient returns a new client for a fleet's nodes. It is called only once the fleet is restored.
	NodeClient func(fleetID string, confined bool) *rpc.Client
	// DialEraser returns a node of a fleet, for use until ctx ends.
	DialEraser func(ctx context.Context, fleetID, addr string, confined bool) cellops.Eraser
	ScrubLogs  func(ctx context.Context, hostAddr string, o host.ScrubOrder) error
	// Seal gives a host an order for a sealed process. If it is nil, no releases are compared.
	Seal func(ctx context.Context, hostAddr string, o host.SealOrder) (host.Sealed, error)
	// CheckStore, unless nil, fails if Bucket is empty or older than it was.
	CheckStore func(context.Context) error
	// StoreWaits, unless nil, says for whom Bucket waits before it takes writes again, or is empty.
	StoreWaits func() string
	// KeepsVersions makes one attempt to learn whether Bucket keeps what is deleted from it.
	KeepsVersions func(context.Context) (bool, error)
	// Outside calls the services that fleet files name.
	Outside http.RoundTripper
	Log     *slog.Logger
	// HostExpiry, unless zero, takes the place of timing.HostExpiry.
	HostExpiry time.Duration
}

// Controller stands by until it is elected, and then runs every fleet. Its methods
// fail with fleet.ErrNotLeader while it does not lead.
type Controller struct {
	config  Config
	store   record.Store
	metrics *metrics
	// newestEpoch is the last that this controller has had, or found in a fleet's record. The leader's own record may have been put back from a copy.
	newestEpoch atomic.Uint64
	// unknownTime says why this controller cannot lead yet, unless it is nil.
	unknownTime atomic.Pointer[leader.UnknownTime]
	// mayYield is from when this controller may step down for being slow. It belongs to Run.
	mayYield time.Duration

	mu     sync.Mutex
	leader cluster.Leader
	term   *term
}

// New returns a controller that is yet to Run.
func New(config Config) *Controller {
	return &Controller{config: config, store: record.Store{Bucket: config.Bucket, Clock: config.Clock}, metrics: newMetrics()}
}

// Run takes part in elections, and leads when it wins, until ctx ends or the store is found damaged.
func (c *Controller) Run(ctx context.Context) error {
	for self := c.config.Self; ; {
		self.Epoch = c.newestEpoch.Load()
		won, err := leader.Campaign(ctx, c.store, c.timekeeper(), self, func(l cluster.Leader) { c.seat(l, nil) }, c.checkStore)
		if err == nil {
			c.config.Log.Info("leading", "epoch", won.Epoch)
			err = c.lead(ctx, won)
			c.config.Log.Info("no longer leading", "epoch", won.Epoch, "why", err)
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errSlowLeader):
			c.mayYield = c.config.Clock.Now() + timing.Abdication
			fallthrough
		case errors.Is(err, errCutOff):
			_ = clock.Sleep(ctx, c.config.Clock, timing.Forsaken) // The next campaign sees ctx end.
		case !errors.Is(err, leader.ErrDeposed):
			return err
		}
	}
}

func (c *Controller) lead(ctx context.Context, won *leader.Term) error {
	t := newTerm(ctx, c, won)
	t.spawn(func() { t.end(won.Hold(t.ctx)) })
	if err := t.begin(); err != nil {
		t.end(err)
	} else if err := c.checkStore(t.ctx); err != nil { // Gateways take a fleet that the leader has not read for one that does not exist.
		t.end(err)
	} else {
		c.seat(won.Leader, t)
		from := c.mayYield
		t.spawn(func() { t.yieldIfSlow(from) })
	}
	<-t.ctx.Done()
	c.seat(cluster.Leader{}, nil)
	t.wait()
	c.newestEpoch.Store(max(won.Epoch, t.laterEpoch.Load()))
	err := context.Cause(t.ctx)
	if !errors.Is(err, leader.ErrDeposed) {
		// One that was paused has heard no host either, and has nobody to stand back for.
		if deposed := won.Resign(ctx); deposed && errors.Is(err, errCutOff) {
			return leader.ErrDeposed
		}
	}
	return err
}

func (c *Controller) checkStore(ctx context.Context) error {
	if c.config.CheckStore == nil {
		return nil
	}
	return c.config.CheckStore(ctx)
}

func (c *Controller) seat(l cluster.Leader, t *term) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leader, c.term = l, t
}

// Leader returns the leader as far as this controller knows, and whether it is this one.
func (c *Controller) Leader() (cluster.Leader, bool) {
	_, err := c.leading()
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil && c.term != nil {
		return cluster.Leader{}, false
	}
	return c.leader, err == nil
}

// Confirmed reports whether this controller leads, and no other can have taken over. Only then is its memory sure to lack nothing.
func (c *Controller) Confirmed() bool {
	t, err := c.leading()
	return err == nil && t.Valid()
}

// leading returns the present term. While the store is away, hosts that lately
// accepted the term's epoch make it likely that nobody has taken over.
func (c *Controller) leading() (*term, error) {
	c.mu.Lock()
	t := c.term
	c.mu.Unlock()
	if lasts := t != nil && t.ctx.Err() == nil; lasts && (t.Valid() || t.hosts.anyAccepts()) {
		return t, nil
	}
	return nil, fleet.ErrNotLeader
}

// Mount serves the route table to gateways, for as long as this controller leads.
func (c *Controller) Mount(peers *http.ServeMux) {
	peers.HandleFunc("/routes/", func(w http.ResponseWriter, r *http.Request) {
		if t, err := c.leading(); err != nil {
			rpc.Fail(w, &rpc.Error{Status: http.StatusServiceUnavailable, Message: err.Error()})
		} else {
			t.mux.ServeHTTP(w, r)
		}
	})
}
