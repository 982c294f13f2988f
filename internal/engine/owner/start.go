package owner

import (
	"context"
	"log/slog"
	"net/http"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lane"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
)

// StartNode starts the engine of a real node, and serves its peers on mux.
func StartNode(ctx context.Context, c launch.Config, b bucket.Bucket, mux *http.ServeMux) (*Engine, error) {
	client := rpc.NewClient(c.Credentials)
	tuning := DefaultTuning(c.Limits.SharedBytes(), c.Limits.DiskBytes)
	if tuning.StoredBytes = c.Limits.StoredBytes; c.Confined {
		// A preview has one range. If history filled its quota in the store, it could not even append to its log.
		tuning.HistoryBytes = tuning.StoredBytes / 4
	}
	var dialRelay func(string) lane.Relay
	if c.Relays.Token != "" {
		relays := rpc.NewClient(c.Relays.On(bucket.Slate(b)))
		dialRelay = func(addr string) lane.Relay { return lane.Dial(relays, addr) }
	}
	e, err := Start(ctx, Config{
		Node: c.Node, Store: record.Store{Bucket: b, Clock: clock.System()}, Disk: shelf.Dir(c.Dir),
		Dial: func(n lease.Node) Peer { return remotePeer{client, n.Addr} },
		Log:  slog.Default(), Tuning: tuning, Confined: c.Confined, StrictReads: c.StrictReads, DialRelay: dialRelay,
	})
	if err != nil {
		return nil, err
	}
	mountPeer(mux, e)
	return e, nil
}

// StandaloneName is the name of a Standalone engine's node.
const StandaloneName = "standalone"

// Standalone starts an engine that holds every cell, on a store in memory. Its local files go in dir.
func Standalone(ctx context.Context, dir string) (*Engine, error) {
	store := record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
	if err := lease.Provision(ctx, store, 0); err != nil {
		return nil, err
	}
	e, err := Start(ctx, Config{
		Node: lease.Node{Name: StandaloneName, Release: 1}, Store: store, Disk: shelf.Dir(dir),
		Log: slog.Default(), Tuning: DefaultTuning(2<<30, 16<<30),
	})
	if err != nil {
		return nil, err
	}
	return e, e.Acquire(ctx, control.AcquireOrder{Order: control.Order{Target: StandaloneName}, Ranges: []keyspace.Range{keyspace.Root}})
}
