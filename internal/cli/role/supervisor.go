package role

import (
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/relay"
	"sluice.dev/sluice/internal/supervisor"
)

// StopHost is the signal that ends a supervisor's nodes, and then the supervisor. SIGTERM leaves them running.
const StopHost = syscall.SIGUSR1

// Supervisor runs a host's nodes.
type Supervisor struct {
	Dir                 string
	FirstPort, LastPort int
	MemoryBytes         int64
	MaxNodes            int
	NoPreviews          bool
	Zone                string
	// DrainOnStop makes the end of Run's context do what DrainHost does.
	DrainOnStop  bool
	DrainTimeout time.Duration
}

// Run serves until ctx ends.
func (s Supervisor) Run(ctx context.Context, c Common) error {
	stopped, _ := signal.NotifyContext(context.Background(), StopHost)
	drain := make(chan os.Signal, 2)
	if signal.Notify(drain, DrainHost); s.DrainOnStop {
		defer context.AfterFunc(ctx, func() { drain <- DrainHost })()
		ctx = context.WithoutCancel(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leaving := make(chan struct{})
	c.leaving = leaving
	return run(ctx, c, func(p *process) error {
		store := p.cluster.Store
		store.Cap = bucket.Cap{}
		uncapped, err := bucket.Open(store)
		if err != nil {
			return err
		}
		lanes := relay.New(p.ctx, relay.Config{
			Life: nodelog.MarkedLife(rand.Text()), Log: slog.Default(), Tuning: relay.DefaultTuning(),
			StoreOf: func(id string) record.Store {
				return record.Store{Bucket: bucket.Within(p.store.Bucket, cluster.DataPrefix(id)), Clock: p.store.Clock}
			},
		})
		host, err := supervisor.Open(supervisor.Config{
			Name: c.Name, Dir: s.Dir, Store: store.Name(), MemoryBytes: s.MemoryBytes, MaxNodes: s.MaxNodes, NoPreviews: s.NoPreviews,
			Ports:  supervisor.Ports{Bind: tcpAddr(p.listener).IP.String(), Advertise: p.advertise, First: s.FirstPort, Last: s.LastPort},
			Bucket: p.store.Bucket, Uncapped: uncapped, Keys: p.cluster.Store.Keys, Proxies: p.cluster.Store.Proxies, Peers: rpc.NewClient(p.cluster.Credentials(cluster.Peers)),
			Inside: p.cluster.Perimeter(p.store, p.self, cluster.SystemResolve).Inside, Resolve: cluster.SystemResolve,
			RelayCredentials: func(id string) rpc.Credentials { return p.cluster.Credentials(cluster.Relays(id)).ForCallers() }, OnPurge: lanes.Forget,
		})
		if err != nil {
			return err
		}
		defer host.Close()
		p.self.Host, p.self.Dir, p.self.Zone = c.Name, host.OwnDir(), s.Zone
		p.metrics.MustRegister(append(lanes.Collectors(), host)...)
		host.Mount(p.mux)
		// Exits must be reported even while the store is away.
		peers := p.cluster.Credentials(cluster.Peers)
		p.Go(func() error {
			return rpc.ServeOpen(p.ctx, p.listener, peers, lanes.Handler(p.cluster, peers.Guard(p.mux)))
		})
		p.beforeListing = func() error {
			_, err := p.scrubIfUnlisted(p.ctx, host)
			return err
		}
		p.Go(func() error {
			err := p.join(cluster.HostsPrefix)
			if err == nil {
				p.stayListed(p.ctx, host)
			}
			return err
		})
		select {
		case <-p.ctx.Done():
		case <-drain:
			close(leaving)
			known := s.drain(p.ctx, host, stopped)
			if cancel(); known {
				p.leave(cluster.HostsPrefix)
			}
		case <-stopped.Done():
			slog.Info("ending every node")
			host.KillAll()
			cancel()
		}
		return nil
	})
}
