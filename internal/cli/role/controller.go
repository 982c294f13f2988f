package role

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/audit"
	"sluice.dev/sluice/internal/controller/redact"
	"sluice.dev/sluice/internal/controller/rivals"
	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
)

// Controller leads the cluster or stands by, and serves the admin API.
type Controller struct {
	// Dir remembers how far the store has got, so that an empty or older one is refused.
	Dir         string
	AdminListen string
}

// Run serves until ctx ends.
func (r Controller) Run(ctx context.Context, c Common) error {
	lock, err := proc.LockDir(r.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	return run(ctx, c, func(p *process) (err error) {
		if p.self.Dir, err = filepath.Abs(r.Dir); err != nil {
			return err
		}
		var witness *bucket.Witness
		if err := p.awaitStore(func() (err error) {
			home, err := p.checkStore(cluster.ControllersPrefix)
			if err != nil && !errors.Is(err, bucket.ErrBehind) { // The witness meets that too, and has the evidence.
				return err
			}
			witness, err = bucket.OpenWitness(p.ctx, p.cluster.Store, bucket.WitnessConfig{
				Path: filepath.Join(r.Dir, "witness.json"), Controller: c.Name, Since: home.Since, Worth: []string{cluster.FleetsPrefix},
			})
			return err
		}); err != nil {
			return err
		}
		p.Go(func() error { return witness.Run(p.ctx) })
		listener, err := p.listen(r.AdminListen)
		if err != nil {
			return err
		}
		if err := p.join(cluster.ControllersPrefix); err != nil {
			return err
		}
		defer p.leave(cluster.ControllersPrefix)
		return r.serve(p, listener, witness)
	})
}

func (r Controller) serve(p *process, listener net.Listener, witness *bucket.Witness) error {
	issuer, err := bucket.NewIssuer(p.cluster.Store)
	if err != nil {
		return err
	}
	versions, err := bucket.NewVersionProbe(p.cluster.Store)
	if err != nil {
		return err
	}
	peers := rpc.NewClient(p.cluster.Credentials(cluster.Peers))
	// Pulses have connections of their own, so that none waits for a handshake.
	pulses := rpc.NewTimingClient(p.cluster.Credentials(cluster.Peers))
	nodeClient := func(fleetID string, confined bool) *rpc.Client {
		client := rpc.NewClient(p.cluster.Credentials(cluster.Nodes(fleetID)))
		if confined {
			return client.Limit(control.PreviewAnswerBytes)
		}
		return client
	}
	c := controller.New(controller.Config{
		Self:    cluster.Leader{Member: p.self, AdminAddr: p.addr(listener), Cluster: p.cluster.Identity()},
		Cluster: p.cluster, Bucket: p.store.Bucket, Credentials: issuer, Clock: p.store.Clock, Calendar: clock.Local(), Log: redact.Log(slog.Default()),
		DialHost:   func(addr string) host.Host { return host.Dial(peers, addr) },
		Outside:    http.DefaultTransport,
		NodeClient: nodeClient,
		Pulse:      func(ctx context.Context, addr string) (host.Vitals, error) { return host.Pulse(ctx, pulses, addr) },
		CarriedTime: func(ctx context.Context, addr string) (clock.Reading, error) {
			return host.CarriedTime(ctx, peers, addr)
		},
		Strain: measureStrain,
		Sound: func(ctx context.Context, addr string, hostAddrs []string) ([]slowhost.Reading, error) {
			return rpc.Call[[]slowhost.Reading](ctx, peers, addr, controller.SoundPath, hostAddrs)
		},
		DialNode: func(fleetID, addr string, confined bool) control.Node {
			return control.Dial(nodeClient(fleetID, confined), addr)
		},
		DialEraser: func(ctx context.Context, fleetID, addr string, confined bool) cellops.Eraser {
			client := nodeClient(fleetID, confined)
			context.AfterFunc(ctx, client.Close)
			return cellops.Node{Client: client, Addr: addr}
		},
		CheckStore:    witness.Check,
		StoreWaits:    witness.StoreWaits,
		KeepsVersions: versions.KeepsVersions,
		Seal: func(ctx context.Context, addr string, o host.SealOrder) (host.Sealed, error) {
			return host.Seal(ctx, peers, addr, o)
		},
		ScrubLogs: func(ctx context.Context, addr string, o host.ScrubOrder) error {
			return host.ScrubLogs(ctx, peers, addr, o)
		},
	})
	p.metrics.MustRegister(c)
	c.Mount(p.mux)
	rpc.Handle(p.mux, controller.SoundPath, c.Sound)
	others := &rivals.Rivals{Self: p.self, Peers: peers, Epoch: func() uint64 {
		leader, _ := c.Leader()
		return leader.Epoch
	}}
	others.Mount(p.mux)
	go others.Follow(p.ctx, p.store)
	p.servePeers()
	refusals := audit.NewRefusals(audit.Trail{Store: p.store})
	refusals.KeepIn(filepath.Join(r.Dir, "refusals"))
	api := admin.NewServer(admin.Config{
		Controller: c, Cluster: p.cluster, Bucket: p.store.Bucket, Issuer: issuer, Refusals: refusals, CheckRivals: others.Check,
		Development: fleet.DevelopmentOfProcess(),
	})
	p.Go(func() error {
		defer refusals.Close()
		return rpc.ServeOpen(p.ctx, listener, p.cluster.Credentials(cluster.Admin), api)
	})
	return c.Run(p.ctx)
}
