package role

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/hugepages"
	"sluice.dev/sluice/internal/base/otlp"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/base/threads"
	"sluice.dev/sluice/internal/gateway"
	"sluice.dev/sluice/internal/gateway/certs"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/standstill"
)

// Gateway takes clients' requests.
type Gateway struct {
	Listen string
	// Certificate or CertDir, if set, turns on TLS for clients.
	Certificate certs.Pair
	CertDir     string
	// MemoryBytes bounds the bodies held at once. Zero is the default.
	MemoryBytes int64
	// StopDelay is how long it serves on, with a health check that fails, after it has been told to stop.
	StopDelay time.Duration
	// AccessLog has each request logged to standard output. It is off by default, since it names every user's cell where no purge
	// reaches, and costs processor time (journal/follow-one-request.md). Turn it on where a collector takes that output.
	AccessLog bool
}

// Run serves until StopDelay after ctx ends. An interrupt is a person's, and has no delay.
func (g Gateway) Run(ctx context.Context, c Common) error {
	life, end := signal.NotifyContext(context.WithoutCancel(ctx), os.Interrupt)
	defer end()
	threads.Follow(life, 0)
	go hugepages.Merge(life)
	c.stopping = ctx.Done()
	defer context.AfterFunc(ctx, func() {
		slog.Info("failing the health check before stopping", "delay", g.StopDelay)
		time.AfterFunc(g.StopDelay, end)
	})()
	context.AfterFunc(life, end) // A second interrupt ends the process.
	return run(life, c, func(p *process) error {
		secure, err := g.tls(p)
		if err != nil {
			return err
		}
		public, err := p.listen(g.Listen)
		if err != nil {
			return err
		}
		traces, err := otlp.Open(p.ctx)
		if err != nil {
			return err
		}
		defer traces.Close()
		var accessLog io.Writer
		if g.AccessLog {
			accessLog = collectedOutput()
		}
		p.servePeers()
		// Clients are served without waiting for this, which may itself wait for the store.
		join := func(duty func() error) {
			p.Go(func() error {
				if err := p.announce(cluster.GatewaysPrefix); err != nil {
					return err
				}
				p.ready.set(duty)
				<-p.ctx.Done()
				p.leave(cluster.GatewaysPrefix)
				return nil
			})
		}
		others := standstill.Members(p.store, rpc.NewClient(p.cluster.Credentials(cluster.Peers)), p.self.Machine)
		// Requests that finish after p.ctx has ended need it too.
		watching, stopWatching := context.WithCancel(context.WithoutCancel(p.ctx))
		defer stopWatching()
		return gateway.Run(p.ctx, gateway.Config{
			Name: c.Name, Cluster: p.cluster, Bucket: p.store.Bucket, Listener: public, TLS: secure, OnServing: join,
			MemoryBytes: g.MemoryBytes, Log: slog.Default(), Metrics: p.metrics, Stopping: c.stopping, StopDelay: g.StopDelay, Ready: p.ready.check,
			AccessLog: accessLog, Tracer: traces.Tracer("sluice-gateway", c.Name), Peers: p.mux,
			Doubt: standstill.Start(watching, others, p.store.Clock, slog.Default()).Doubt,
		})
	})
}

// tls reads the certificates again every 10 s, so that adding or renewing one closes no connection.
func (g Gateway) tls(p *process) (*tls.Config, error) {
	if g.Certificate.CertFile == "" && g.CertDir == "" {
		return nil, nil
	}
	set := &certs.Set{Main: g.Certificate, Dir: g.CertDir}
	if err := set.Load(); !set.Usable() {
		return nil, err
	} else if err != nil {
		slog.Warn("cannot read a certificate, and starts without it", "err", err)
	}
	p.Go(func() error {
		for clock.Sleep(p.ctx, p.store.Clock, 10*time.Second) == nil {
			if err := set.Load(); err != nil {
				slog.Warn("cannot read a certificate, and keeps any earlier one", "err", err)
			}
		}
		return nil
	})
	return set.Config(), nil
}
