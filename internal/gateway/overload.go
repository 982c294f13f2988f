package gateway

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/gateway/door"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/host"
)

const (
	// refusingFor is how long a gateway counts as overloaded after it has turned a connection away.
	refusingFor = 3 * time.Second
	// askPeersEvery is how often it then asks the other gateways how they are, and how long they have to answer.
	askPeersEvery = time.Second
)

var errOverloaded = errors.New("this gateway is overloaded, and others have room")

// overload knows whether the gateway turns connections away, and whether a load balancer should then pass it over.
type overload struct {
	door *door.Listener
	name string
	// isReady is the whole of the gateway's readiness, and may be nil.
	isReady func() error
	roster  cluster.Roster
	client  *rpc.Client
	log     *slog.Logger
	aside   atomic.Bool
}

func newOverload(c Config, entrance *door.Listener, store record.Store, log *slog.Logger) *overload {
	o := &overload{
		door: entrance, name: c.Name, isReady: c.Ready, log: log,
		roster: cluster.Roster{Store: store, Prefix: cluster.GatewaysPrefix}, client: rpc.NewClient(c.Cluster.Credentials(cluster.Peers)),
	}
	promauto.With(c.Metrics).NewCounterFunc(
		prometheus.CounterOpts{Name: "sluice_gateway_refused_connections_total", Help: "Connections that were closed before their handshake, in an overload."},
		func() float64 { return float64(o.door.Refused()) })
	return o
}

func (o *overload) isRefusing() bool { return o.door.RefusedWithin(refusingFor) }

func (o *overload) isWelcoming() bool {
	return !o.isRefusing() && (o.isReady == nil || o.isReady() == nil)
}

// ready fails while a load balancer should send new connections to other gateways.
func (o *overload) ready() error {
	if o.aside.Load() && o.isRefusing() {
		return errOverloaded
	}
	return nil
}

// run keeps ready up to date until ctx ends.
func (o *overload) run(ctx context.Context) {
	for clock.Sleep(ctx, o.roster.Store.Clock, askPeersEvery) == nil {
		if o.isRefusing() {
			o.log.Warn("overloaded: refusing some new connections")
			o.watchPeers(ctx)
			o.log.Info("no longer overloaded")
		}
	}
}

// watchPeers returns when the overload is over. It lists the gateways only once in it, so as to ask little of the store.
func (o *overload) watchPeers(ctx context.Context) {
	defer o.aside.Store(false)
	var peers []cluster.Member
	var before []host.Vitals
	for o.isRefusing() && ctx.Err() == nil {
		round, cancel := context.WithTimeout(ctx, askPeersEvery)
		if peers == nil {
			peers, _ = o.roster.Members(round) // With no peers, the gateway stays ready.
			peers = slices.DeleteFunc(peers, func(m cluster.Member) bool { return m.Name == o.name })
			before = make([]host.Vitals, len(peers))
		}
		lately := make([]host.Vitals, len(peers))
		var asking sync.WaitGroup
		for i, peer := range peers {
			asking.Go(func() {
				now, _ := host.Pulse(round, o.client, peer.Addr) // A peer that does not answer has no room.
				lately[i], before[i] = now.Since(before[i]), now
			})
		}
		asking.Wait()
		o.aside.Store(othersHaveRoom(lately))
		<-round.Done()
		cancel()
	}
}

// othersHaveRoom reports whether an overloaded gateway's clients would do better at its peers. It takes one with room for each that is overloaded.
// So when the load that moves overloads the peers too, all are ready again, and serve what they can.
func othersHaveRoom(peers []host.Vitals) bool {
	overloaded, roomy := 1, 0
	for _, v := range peers {
		switch {
		case v.Refusing:
			overloaded++
		case v.Welcoming && 2*v.Own < time.Duration(v.Cores)*v.Sampled:
			roomy++
		}
	}
	return roomy >= overloaded
}
