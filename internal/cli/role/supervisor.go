package role

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/otlp"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/rekey"
	"sluice.dev/sluice/internal/protocol/testclock"
	"sluice.dev/sluice/internal/relay"
	"sluice.dev/sluice/internal/supervisor"
	"sluice.dev/sluice/internal/supervisor/collect"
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
	// ForwardLogs copies nodes' logs to standard output, so that they outlast the host. It is off by default, since no purge reaches
	// those copies (journal/follow-one-request.md). Turn it on where a collector takes that output.
	ForwardLogs bool
}

// lastSignalWait is how long a supervisor serves on after SIGTERM. A StopHost or DrainHost that was sent along with it may be delivered later.
const lastSignalWait = 200 * time.Millisecond

// Run serves until ctx ends, or until StopHost or DrainHost has been obeyed. The end of ctx cuts neither of them short.
func (s Supervisor) Run(ctx context.Context, c Common) error {
	stopped, _ := signal.NotifyContext(context.Background(), StopHost)
	drained, _ := signal.NotifyContext(context.Background(), DrainHost)
	terminated := ctx
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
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
			// No preview can use a relay.
			StoreOf: func(id string) record.Store { return cluster.DataOf(p.store, id, bucket.Trusted) },
		})
		traces, err := otlp.Open(p.ctx)
		if err != nil {
			return err
		}
		defer traces.Close()
		host, accepted, err := p.openHost(supervisor.Config{
			Name: c.Name, Dir: s.Dir, Store: store.Name(), MemoryBytes: s.MemoryBytes, MaxNodes: s.MaxNodes, NoPreviews: s.NoPreviews,
			Ports:  supervisor.Ports{Bind: tcpAddr(p.listener).IP.String(), Advertise: p.advertise, First: s.FirstPort, Last: s.LastPort},
			Bucket: p.store.Bucket, Uncapped: uncapped, Keys: p.cluster.Store.Keys, Proxies: p.cluster.Store.Proxies, Peers: rpc.NewClient(p.cluster.Credentials(cluster.Peers)),
			Inside: p.cluster.Perimeter(p.store, p.self, cluster.SystemResolve).Inside, Resolve: cluster.SystemResolve,
			Cluster: &p.cluster, OnPurge: lanes.Forget,
			Observers: s.observers(p, traces), Traced: traces != nil, TestClock: os.Getenv(testclock.Env),
		})
		if err != nil {
			return err
		}
		defer host.Close()
		defer func() {
			// However the role ends, even by a failure, StopHost ends the nodes.
			if stopped.Err() != nil {
				slog.Info("ending every node")
				host.KillAll()
			}
		}()
		p.self.Host, p.self.Dir, p.self.Zone = c.Name, host.OwnDir(), s.Zone
		p.metrics.MustRegister(append(lanes.Collectors(), host)...)
		host.Mount(p.mux)
		rekey.Mount(p.mux, p.cluster, host.PassKeysOn)
		p.open.Handle(collect.MetricsPath, collect.Metrics(host.Running, p.nodeCredentials))
		// Exits must be reported even while the store is away.
		peers := p.cluster.Credentials(cluster.Peers)
		p.Go(func() error {
			return rpc.ServeOpen(p.ctx, p.listener, peers, lanes.Handler(p.cluster, peers.Guard(p.mux)))
		})
		p.beforeListing = func() error {
			if p.home.Accepted > accepted {
				return cmp.Or(host.StartOver(p.home.Accepted), cluster.ErrStartAgain)
			}
			_, err := p.scrubIfUnlisted(p.ctx, host)
			return err
		}
		p.Go(func() error {
			if err := p.join(cluster.HostsPrefix); err != nil {
				return err
			}
			p.ready.also(func() error {
				if host.DiskFault() != nil {
					return errDiskFails
				}
				return nil
			})
			return p.stayListed(p.ctx, host)
		})
		if s.awaitSignal(p.ctx, terminated, stopped, drained) {
			close(leaving)
			known := s.drain(p.ctx, host, stopped)
			if cancel(); known {
				p.leave(cluster.HostsPrefix)
			}
		} else if p.ctx.Err() == nil { // Otherwise the role has failed, and cancel would hide why.
			cancel()
		}
		return nil
	})
}

// homePatience is how long the store may delay a supervisor's start, since exits must be reported while it is away.
const homePatience = time.Second

// openHost starts the host over if a person has accepted a loss since it last ran. It returns the last such loss that the host knows of.
func (p *process) openHost(config supervisor.Config) (_ *supervisor.Supervisor, accepted uint64, _ error) {
	host, err := supervisor.Open(config)
	if err != nil {
		return nil, 0, err
	}
	home, _ := cluster.PeekHome(p.ctx, p.store.Bucket, homePatience) // It is read again before the host is listed.
	if accepted = host.Accepted(); home.Accepted <= accepted {
		return host, accepted, nil
	}
	slog.Warn("ending any nodes and deleting their files, since a person has accepted the store's data as it is")
	err = host.StartOver(home.Accepted)
	if host.Close(); err == nil {
		host, err = supervisor.Open(config)
	}
	return host, home.Accepted, err
}

// awaitSignal returns when the supervisor is to exit or life ends, and reports whether the host is to be drained first.
func (s Supervisor) awaitSignal(life, terminated, stopped, drained context.Context) (drain bool) {
	var leave <-chan time.Time
	for terminate := terminated.Done(); ; terminate = nil {
		select {
		case <-terminate:
			if s.DrainOnStop {
				return true
			}
			leave = time.After(lastSignalWait)
		case <-drained.Done():
			return true
		case <-leave:
			return drained.Err() != nil
		case <-stopped.Done():
			return false
		case <-life.Done():
			return false
		}
	}
}
