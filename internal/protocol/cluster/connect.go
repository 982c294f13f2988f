package cluster

import (
	"context"
	"net"
	"net/netip"
	"os"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

// DataCap bounds each listing that a role makes where nodes write, and each read where a preview's do, since those are hostile.
// A listing that grows with a fleet's size or age must be made with record.Store.Walk.
func DataCap() bucket.Cap { return bucket.Cap{Prefix: dataPrefix, Bytes: 1 << 20, Keys: 5000} }

// DataOf returns a fleet's part of a role's store. Only an untrusted fleet's objects have a limit on their size.
func DataOf(root record.Store, fleetID string, trust bucket.Trust) record.Store {
	data := bucket.Within(root.Bucket, DataPrefix(fleetID))
	if trust == bucket.Trusted {
		data = bucket.Whole(data)
	}
	return record.Store{Bucket: data, Clock: root.Clock}
}

const resolvePatience = 2 * time.Second

// Connect is how a role opens the store. It makes no request to it. The Config that it returns has this
// machine's proxies, and credentials that only the processes of this very store accept, not those of a copy.
func (c Config) Connect(ctx context.Context) (Config, bucket.Bucket, error) {
	machine, err := thisMachine()
	if err != nil {
		return c, nil, err
	}
	if c.Store, err = c.Store.WithProxies(); err != nil {
		return c, nil, err
	}
	c.Store.Cap = DataCap()
	c = c.following()
	if c.objects, err = bucket.Open(c.Store); err != nil {
		return c, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, resolvePatience)
	defer cancel()
	c.place = c.Store.Place(machine, func(host string) []netip.Addr {
		addrs, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host) // Without them, the place is this machine's alone.
		return addrs
	})
	return c, c.objects, nil
}

// thisMachine names all that decides where an address leads from here. A cloned machine or a container may have another's host name.
func thisMachine() (string, error) {
	name, err := os.Hostname()
	// Only Linux has these two.
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	network, _ := os.Readlink("/proc/self/ns/net")
	return strings.Join([]string{name, string(boot), network}, " "), err
}

// slatePrefix is a part of the store that all of an audience's servers can read. Operators' audiences have none.
func (a Audience) slatePrefix() (string, bool) {
	if fleetID, ok := strings.CutPrefix(string(a), string(Nodes(""))); ok {
		return DataPrefix(fleetID), true
	}
	if fleetID, ok := a.relayedFleet(); ok {
		return DataPrefix(fleetID), true
	}
	return "meta/", a == Peers
}
