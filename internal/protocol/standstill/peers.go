package standstill

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"net/netip"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
)

const pingPath = "/uptime"

// Mount answers the pings of gateways.
func Mount(peers *http.ServeMux, machine string) {
	life, c := rand.Text(), clock.System()
	rpc.Handle(peers, pingPath, func(context.Context, struct{}) (Reading, error) {
		return Reading{Machine: machine, Life: life, Uptime: c.Now()}, nil
	})
}

// Members returns the Peers that the store lists, for a process on the given machine. They are the other machines'
// supervisors and controllers, without which no node of a paused machine can be replaced.
func Members(store record.Store, client *rpc.Client, machine string) Peers {
	return &members{client: client, machine: machine, rosters: []*cluster.Roster{
		{Store: store, Prefix: cluster.HostsPrefix}, {Store: store, Prefix: cluster.ControllersPrefix},
	}}
}

type members struct {
	client  *rpc.Client
	machine string
	rosters []*cluster.Roster
}

func (m *members) List(ctx context.Context) (addrs []string, _ error) {
	for _, roster := range m.rosters {
		listed, err := roster.Members(ctx)
		if err != nil {
			return nil, err
		}
		for _, member := range listed {
			if isElsewhere(member, m.machine) {
				addrs = append(addrs, member.Addr)
			}
		}
	}
	return addrs, nil
}

// isElsewhere leaves out a loopback address, whose record can only be this machine's from before a reboot.
func isElsewhere(m cluster.Member, machine string) bool {
	addr, _ := netip.ParseAddrPort(m.Addr) // A host's name is not taken for loopback.
	return m.Machine != "" && m.Machine != machine && !addr.Addr().IsLoopback()
}

func (m *members) Ping(ctx context.Context, addr string) (Reading, error) {
	reading, err := rpc.Call[Reading](ctx, m.client, addr, pingPath, struct{}{})
	if err == nil && reading.Machine == m.machine {
		err = errors.New("it is on this machine")
	}
	return reading, err
}
