// Package gateway takes clients' requests and WebSockets to the nodes that hold
// their cells. Nothing in it outlives a request or a connection, but for copies of releases' assets.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.opentelemetry.io/otel/trace"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/handshake"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/base/quota"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/base/telemetry"
	"sluice.dev/sluice/internal/base/threads"
	"sluice.dev/sluice/internal/gateway/door"
	"sluice.dev/sluice/internal/gateway/front"
	"sluice.dev/sluice/internal/gateway/static"
	"sluice.dev/sluice/internal/protocol/address"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/cutoff"
	"sluice.dev/sluice/internal/protocol/logs"
	"sluice.dev/sluice/internal/protocol/routes"
)

const (
	// DefaultMemoryBytes stands in for a zero Config.MemoryBytes.
	DefaultMemoryBytes = 2 << 30
	// slotBytes is about what a request or a socket costs without long bodies.
	slotBytes      = 48 << 10
	maxHeaderBytes = 64 << 10
	// idleTime outlasts a proxy's, or the proxy could send a request just as the gateway closes. Google's balancer keeps a connection
	// for 10 minutes, Envoy for an hour, and Amazon's for 4,000 s at most. A full gateway closes idle connections sooner.
	idleTime = 70 * time.Minute
	// shutdownGrace is how long requests in progress get to finish.
	shutdownGrace = 10 * time.Second
)

// Config is what a gateway needs.
type Config struct {
	// Name is that of no other gateway.
	Name    string
	Cluster cluster.Config
	// Bucket is the whole of the cluster's bucket.
	Bucket   bucket.Bucket
	Listener net.Listener
	// TLS, unless nil, makes Listener serve HTTPS.
	TLS *tls.Config
	// MemoryBytes bounds what requests hold: half for their number, and a quarter
	// each for long requests and long answers. Assets may take a quarter more, and previews' a sixteenth.
	MemoryBytes int64
	// PingTime is how long a WebSocket's client may be silent before it is pinged. Zero means 20 s.
	PingTime time.Duration
	// Stopping, once it is closed, makes the health check fail.
	Stopping <-chan struct{}
	// StopDelay is how long after that Run's context is to end. Sockets and streams are closed over that time.
	StopDelay time.Duration
	// Ready, unless nil, answers /readyz for a host that names no fleet.
	Ready func() error
	// OnServing, unless nil, is given a function that fails while the gateway is cut off from the nodes, or overloaded, and others are not.
	OnServing func(duty func() error)
	// Doubt is as in link.Client.
	Doubt func() time.Duration
	// AccessLog, unless nil, gets a line for each request.
	AccessLog io.Writer
	// Tracer, unless nil, gets a span for each request.
	Tracer trace.Tracer
	// Peers, unless nil, is where the gateway serves the cluster's other processes. It must check credentials.
	Peers *http.ServeMux
	// Log and Metrics may be nil.
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Gateway is the handler that Run serves.
type Gateway struct {
	cluster  cluster.Config
	domains  address.Domains
	previews *previewGuard
	table    *routes.Table
	tenants  sync.Map // From a *routes.View to its *tenant.
	ids      *courier.IDs
	metrics  *metrics
	log      *slog.Logger
	pingTime time.Duration
	doubt    func() time.Duration

	flood     telemetry.Flood
	accessLog *accessLog
	tracer    trace.Tracer

	slots, requestBytes, answerBytes *quota.Pool
	// Previews have a cache of their own, so that they push out no fleet's assets.
	assets, previewsAssets *static.Cache

	// staying ends when the stop's delay begins, open when shutdown does, and life when its grace is over.
	staying, open, life context.Context
	stopDelay           time.Duration
	sockets             errands
}

// tenant is a fleet or a preview, as this gateway serves it.
type tenant struct {
	view      *routes.View
	courier   *courier.Courier
	claims    *rpc.Client
	metrics   *fleetMetrics
	backlogs  backlogs
	audiences audiences
	failures  failures
	leavers   leavers
}

// Run serves clients until ctx ends. It then lets requests finish, closes
// WebSockets with code 1012, and returns.
func Run(ctx context.Context, c Config) error {
	log, memory := cmp.Or(c.Log, slog.Default()), cmp.Or(c.MemoryBytes, DefaultMemoryBytes)
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	connections := connectionLimit(memory / 2 / slotBytes)
	store := record.Store{Bucket: c.Bucket, Clock: clock.System()}
	g := &Gateway{
		cluster: c.Cluster, domains: c.Cluster.Domains(),
		table: routes.Follow(life, c.Name, store, c.Cluster.Credentials(cluster.Peers), log),
		ids:   courier.NewIDs(), log: log, doubt: c.Doubt, tracer: c.Tracer,
		// Some connections are always left over, to be told that there is no slot.
		slots:        quota.New(connections * 15 / 16),
		requestBytes: quota.NewWithHeadroom(memory / 4), answerBytes: quota.NewWithHeadroom(memory / 4),
		staying: until(ctx, c.Stopping), stopDelay: max(c.StopDelay, 0), open: ctx, life: life, pingTime: cmp.Or(c.PingTime, defaultPingTime),
	}
	g.assets, g.previewsAssets = static.NewCache(life, store, memory/4, log), static.NewCache(life, store, memory/16, log)
	g.previews = newPreviewGuard(g.domains, g.table)
	g.metrics = newMetrics(c.Metrics, g)
	defer g.flood.Flush()
	if c.AccessLog != nil {
		g.accessLog = openAccessLog(c.AccessLog, c.Metrics)
		defer g.accessLog.close()
	}
	turns := handshake.NewTurns(threads.Cores())
	entrance := door.New(c.Listener, door.Load{
		Cores: threads.Cores(), Waiting: turns.Waiting, Spent: turns.Spent, Saturated: threads.Saturated, Quota: proc.Quota, Used: threads.Used,
	})
	load := newOverload(c, entrance, store, log)
	if c.Peers != nil {
		answerPulses(c.Peers, load)
		rpc.Handle(c.Peers, logs.SearchPath, g.search)
	}
	if c.OnServing != nil {
		reach := &cutoff.Gateway{Name: c.Name, Store: store, Routes: g.table, Log: log}
		go reach.Run(ctx)
		go load.run(ctx)
		c.OnServing(func() error { return cmp.Or(reach.Ready(), load.ready()) })
	}
	server := &http.Server{
		Handler:           g.serveUntil(c.Stopping, c.Ready),
		ReadHeaderTimeout: stallTime, IdleTimeout: idleTime, MaxHeaderBytes: maxHeaderBytes,
		// A stream's write deadline does not end a write to its connection.
		HTTP2:    &http.HTTP2Config{WriteByteTimeout: mostSavedTime},
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	var accepted net.Listener
	if c.TLS == nil {
		accepted = limitConnections(c.Listener, connections, server)
	} else {
		allowHTTP2Fields(server)
		secure := c.TLS.Clone()
		secure.NextProtos = []string{"h2", "http/1.1"}
		accepted = front.Secure(limitConnections(entrance, connections, server), secure, turns)
	}
	listener, failed := front.Listen(accepted, server), make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	defer time.AfterFunc(shutdownGrace, end).Stop()
	_ = server.Shutdown(life)                                   // It fails if the grace is over.
	if err := <-failed; !errors.Is(err, http.ErrServerClosed) { // Serve closes its listener even if it began late.
		return errors.Join(err, server.Close())
	}
	if listener.Wait(life); life.Err() != nil {
		return server.Close()
	}
	g.sockets.wait()
	return nil
}

func (g *Gateway) tenantOf(view *routes.View) *tenant {
	t, found := g.tenants.Load(view)
	if !found {
		fleet := view.Fleet()
		label := fleet.Name
		if _, parent, preview := strings.Cut(label, "."); preview {
			label = "*." + parent // Previews come and go, so they share their series.
		}
		metrics := g.metrics.of(label)
		credentials := g.cluster.Credentials(cluster.Nodes(fleet.ID))
		nodes := courier.New(view, credentials, metrics.retried)
		nodes.SetDoubt(g.doubt)
		if t, found = g.tenants.LoadOrStore(view, &tenant{view: view, courier: nodes, claims: rpc.NewClient(credentials), metrics: metrics, backlogs: backlogs{byNode: map[string]backlog{}}}); !found {
			context.AfterFunc(view.Life(), func() { g.tenants.Delete(view) })
		}
	}
	return t.(*tenant)
}
