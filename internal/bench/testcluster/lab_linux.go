package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/store"
)

// LabOptions describe a lab. It always has one store and two controllers.
type LabOptions struct {
	// Sluice and StoreOnDisk are as for a site.
	Sluice      string
	StoreOnDisk bool
	// Hosts is three by default, and Gateways one.
	Hosts, Gateways int
	StoreLatency    time.Duration
	// GatewayArgs are further arguments of each gateway.
	GatewayArgs []string
	// Relay, if set, stands between the hosts and all who call them or their nodes.
	Relay Relay
	// WrongClocks says that the roles' clocks disagree, so the first leader needs an operator's word.
	WrongClocks bool
}

// Lab is a running site with every role. It has no TLS, so that a relay can read what passes.
type Lab struct {
	*Site
	Store                        *Machine
	Controllers, Gateways, Hosts []*Machine

	storeLatency time.Duration
}

// StartLab returns a cluster whose leader can reach every host. It skips under -short.
func StartLab(t testing.TB, o LabOptions) *Lab {
	t.Helper()
	l := &Lab{Site: NewSite(t, SiteOptions{Sluice: o.Sluice, StoreOnDisk: o.StoreOnDisk}), storeLatency: o.StoreLatency}
	l.Store = l.Add("store", "store", "--latency", o.StoreLatency.String())
	for i := range cmp.Or(o.Hosts, 3) {
		l.Hosts = append(l.Hosts, l.Add("supervisor", fmt.Sprint("host-", i+1)))
		if o.Relay != nil {
			l.Hosts[i].interpose(o.Relay)
		}
	}
	for i := range cmp.Or(o.Gateways, 1) {
		l.Gateways = append(l.Gateways, l.Add("gateway", fmt.Sprint("gateway-", i+1), o.GatewayArgs...))
	}
	for i := range 2 {
		l.Controllers = append(l.Controllers, l.Add("controller", fmt.Sprint("controller-", i+1)))
	}
	l.Must(l.Init("--tls=false"))
	for _, m := range l.Machines {
		m.Start()
	}
	if o.WrongClocks {
		l.Run("cluster", "trust-clock", "--store")
	}
	l.AwaitHosts()
	return l
}

// AwaitHosts returns the hosts once a leader can reach them all.
func (l *Lab) AwaitHosts() []fleet.HostStatus {
	l.t.Helper()
	ctx := l.Context()
	hosts, err := rig.Poll(ctx, func() ([]fleet.HostStatus, error) { return admin.Hosts.Call(ctx, l.Admin, admin.None{}) },
		func(hosts []fleet.HostStatus) bool {
			return len(hosts) == len(l.Hosts) && !slices.ContainsFunc(hosts, func(h fleet.HostStatus) bool { return !h.Reachable })
		})
	l.Must(err)
	return hosts
}

// Leader returns the controller that last led and the other, or either way round if the store does not say.
func (l *Lab) Leader() (leader, standby *Machine) {
	ctx, cancel := context.WithTimeout(l.t.Context(), 2*time.Second)
	defer cancel()
	if found, _ := cluster.FindLeader(ctx, record.Store{Bucket: l.Bucket, Clock: clock.System()}); found.Name == l.Controllers[1].Name {
		return l.Controllers[1], l.Controllers[0]
	}
	return l.Controllers[0], l.Controllers[1]
}

// TroubleStore injects faults into the store until heal is called. Without a latency, they have the lab's.
func (l *Lab) TroubleStore(faults store.Faults) (heal func()) {
	set := func(faults store.Faults) {
		ctx := l.Context()
		if !faults.S3Like {
			faults.Latency = cmp.Or(faults.Latency, l.storeLatency)
		}
		// The store may be starting.
		_, err := rig.Poll(ctx, func() (bool, error) { return true, l.Meter.SetFaults(ctx, faults) }, func(bool) bool { return true })
		l.check(err)
	}
	set(faults)
	return func() { set(store.Faults{}) }
}
