// Package role assembles each long-running process of a cluster from its parts.
package role

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/build"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/proc"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/base/telemetry"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/rekey"
	"sluice.dev/sluice/internal/protocol/standstill"
)

// Common is what every role is told. An address is host:port, or fd:N for an inherited socket.
type Common struct {
	Cluster cluster.Config
	// ClusterFile is where Cluster was read, and is read again for a change of its secret.
	ClusterFile string
	// Name is unique among the processes of a role.
	Name string
	// Listen is the address that the cluster's other processes call.
	Listen string
	// Advertise is the name or IP address by which they reach this machine. If empty, it
	// is Listen's address, or the machine's name when that is every address.
	Advertise string
	// MetricsListen, if set, serves /metrics, /healthz and /readyz without credentials.
	MetricsListen string

	// stopping, once it is closed, fails both probes.
	stopping <-chan struct{}
	// leaving, once it is closed, fails only /readyz. A host that drains must not be restarted for a failed /healthz.
	leaving <-chan struct{}
}

// process is the part that all roles share. Its tasks run until one fails or ctx ends.
type process struct {
	*errgroup.Group
	ctx      context.Context
	cluster  cluster.Config
	self     cluster.Member
	listener net.Listener
	// advertise is the host part of every address that the process gives out.
	advertise string
	store     record.Store
	metrics   *prometheus.Registry
	// mux is served behind credentials, and open at MetricsListen.
	mux, open *http.ServeMux
	ready     readiness
	joined    atomic.Bool
	// home is the store's, as it was when the process joined.
	home cluster.Home
	// beforeListing, unless nil, runs once the store has passed its checks, and before the process is announced there.
	beforeListing func() error
}

// run calls start, which adds the role's tasks, and waits for them.
func run(ctx context.Context, c Common, start func(*process) error) error {
	hostname, err := os.Hostname()
	if err != nil {
		return err
	}
	connected, objects, err := c.Cluster.Connect(ctx)
	if err != nil {
		return err
	}
	p := &process{cluster: connected, store: record.Store{Bucket: objects, Clock: clock.System()}, metrics: telemetry.NewRegistry(), mux: http.NewServeMux(), open: http.NewServeMux()}
	if p.listener, err = p.listen(c.Listen); err != nil {
		return err
	}
	defer p.listener.Close()
	if ip := tcpAddr(p.listener).IP; !ip.IsUnspecified() {
		c.Advertise = cmp.Or(c.Advertise, ip.String())
	}
	p.advertise = cmp.Or(c.Advertise, hostname)
	p.self = cluster.Member{Name: c.Name, Addr: p.addr(p.listener), Host: hostname, PID: os.Getpid(), Build: build.Version, Protocol: rpc.Protocol, Listens: p.self.Listens, Machine: proc.Machine()}
	p.ready.stopping = cmp.Or(c.stopping, c.leaving)
	p.metrics.MustRegister(objects.Gauge().Collectors()...)
	telemetry.Mount(p.mux, p.metrics)
	standstill.Mount(p.mux, p.self.Machine)

	p.Group, p.ctx = errgroup.WithContext(ctx)
	go p.cluster.Follow(p.ctx, c.ClusterFile, p.joined.Load)
	if c.MetricsListen != "" {
		mux := p.open
		telemetry.MountMetrics(mux, p.metrics, c.stopping)
		mux.Handle(telemetry.ReadyPath, telemetry.Readiness(p.ready.check))
		listener, err := p.listen(c.MetricsListen)
		if err != nil {
			return err
		}
		p.Go(func() error { return rpc.ServeOpen(p.ctx, listener, rpc.Credentials{}, mux) })
	}
	p.Go(func() error { return start(p) })
	if err := p.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// listen must come before join, which announces where the process listens so that previews are kept from there.
func (p *process) listen(addr string) (net.Listener, error) {
	listener, err := bind(addr)
	if err != nil {
		return nil, err
	}
	var machine []netip.Addr
	bound := tcpAddr(listener).AddrPort().Addr()
	if bound.Unmap().IsUnspecified() {
		found, err := net.InterfaceAddrs()
		if err != nil {
			return nil, errors.Join(err, listener.Close())
		}
		for _, addr := range found {
			if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
				machine = append(machine, prefix.Addr())
			}
		}
	}
	p.self = p.self.Listening(bound, machine)
	return listener, nil
}

func bind(addr string) (net.Listener, error) {
	number, inherited := strings.CutPrefix(addr, "fd:")
	if !inherited {
		return net.Listen("tcp", addr)
	}
	fd, err := strconv.ParseUint(number, 10, 16)
	if err != nil {
		return nil, fmt.Errorf("%s is not a file descriptor", addr)
	}
	file := os.NewFile(uintptr(fd), addr)
	defer file.Close() // Left open, it would be inherited in turn by nodes.
	listener, err := net.FileListener(file)
	if _, isTCP := listener.(*net.TCPListener); err == nil && !isTCP {
		err = fmt.Errorf("%s is not a TCP socket", addr)
	}
	return listener, err
}

func tcpAddr(listener net.Listener) *net.TCPAddr { return listener.Addr().(*net.TCPAddr) }

// addr is the address by which others reach listener.
func (p *process) addr(listener net.Listener) string {
	return net.JoinHostPort(p.advertise, strconv.Itoa(tcpAddr(listener).Port))
}

// servePeers serves mux to the cluster's other processes.
func (p *process) servePeers() {
	rekey.Mount(p.mux, p.cluster, rekey.ToNobody)
	p.Go(func() error { return rpc.Serve(p.ctx, p.listener, p.cluster.Credentials(cluster.Peers), p.mux) })
}

// awaitStore runs a step that waits out an unreachable store, and says so if that takes long.
func (p *process) awaitStore(step func() error) error {
	slow := time.AfterFunc(3*time.Second, func() { slog.Warn("waiting for the store", "endpoints", p.cluster.Store.Endpoints) })
	defer slow.Stop()
	return step()
}

// leave takes the process off the list. If the store is away, it stays listed, as after a crash.
func (p *process) leave(prefix string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(p.ctx), time.Second)
	defer cancel()
	_ = p.store.Bucket.Delete(ctx, prefix+p.self.Name)
}

// join announces a role. From then on, it is ready while the store answers.
func (p *process) join(prefix string) error {
	if err := p.announce(prefix); err != nil {
		return err
	}
	store := &storeCheck{store: p.store.Bucket, key: prefix + p.self.Name}
	p.ready.set(store.check)
	return nil
}

// checkStore fails if the store is another cluster's, a copy, or closed. A store process serves whichever it has, or no command could say what that is.
func (p *process) checkStore(prefix string) (cluster.Home, error) {
	if _, err := p.cluster.CheckOwner(p.ctx, p.store); err != nil || prefix == cluster.StoresPrefix {
		return cluster.Home{}, err
	}
	home, err := p.cluster.CheckHome(p.ctx, p.store)
	return home.Value, err
}

// claim records whose the store is, and where. The process fails once a person's command changes that.
func (p *process) claim() (err error) {
	if err := p.cluster.Claim(p.ctx, p.store); err != nil {
		return err
	}
	if p.home, err = p.cluster.JoinHome(p.ctx, p.store); err == nil {
		p.Go(func() error { return cluster.WatchHome(p.ctx, p.store.Bucket, p.home) })
	}
	return err
}

// announce checks the store and the versions, and then lists the process under its role's prefix.
func (p *process) announce(prefix string) error {
	return p.awaitStore(func() error {
		if _, err := p.checkStore(prefix); err != nil {
			return err
		}
		checks, ctx := errgroup.WithContext(p.ctx)
		checks.Go(func() error { return bucket.Probe(ctx, p.store.Bucket) })
		checks.Go(func() error { return p.cluster.CheckCompatible(ctx, p.store, p.self) })
		if prefix != cluster.StoresPrefix { // The store serves any version, and its refusal would stop the cluster.
			checks.Go(func() error { return p.checkNoneRetired(ctx) })
		}
		var earlier record.Record[cluster.Member]
		checks.Go(func() (err error) {
			earlier, err = p.cluster.CheckName(ctx, p.store, prefix, p.self)
			return err
		})
		if err := checks.Wait(); err != nil {
			return err
		}
		// Only now may the process answer to its name. The earlier record may have another address of this very process.
		cluster.MountIdentity(p.mux, prefix, p.self.Name)
		// The claim is a conditional write, so it follows the probe of those. A store makes none: it may be the bucket of another cluster file.
		if prefix != cluster.StoresPrefix {
			if err := p.claim(); err != nil {
				return err
			}
		}
		if p.beforeListing != nil {
			if err := p.beforeListing(); err != nil {
				return err
			}
		}
		if err := p.cluster.TakeName(p.ctx, p.store, prefix, earlier, p.self); err != nil {
			return err
		}
		p.joined.Store(true)
		slog.Info("joined the cluster", "name", p.self.Name, "addr", p.self.Addr)
		return nil
	})
}
