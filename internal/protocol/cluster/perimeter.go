package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/outbound"
)

const (
	// perimeterAge is how long a new machine can be unknown, and bounds the listings that previews can cause.
	perimeterAge      = 5 * time.Second
	perimeterPatience = 10 * time.Second
)

// Resolve looks a name up. An address is its own answer.
type Resolve func(ctx context.Context, host string) ([]netip.Addr, error)

// SystemResolve asks this machine's resolver. Names under localhost never leave the machine.
func SystemResolve(ctx context.Context, host string) ([]netip.Addr, error) {
	if strings.HasSuffix("."+host, ".localhost") {
		return []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1}), netip.IPv6Loopback()}, nil
	}
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
}

// Listening returns m as a process that also listens on an address. If that is every address, so are all of the machine's.
func (m Member) Listening(bound netip.Addr, machine []netip.Addr) Member {
	if bound = bound.Unmap(); !bound.IsUnspecified() {
		machine = []netip.Addr{bound}
	}
	all := strings.Fields(m.Listens)
	for _, addr := range machine {
		prefix := only(addr)
		if addr.Is4() && addr.IsLoopback() && bound.IsUnspecified() {
			prefix = netip.PrefixFrom(addr, 8).Masked()
		}
		if !addr.IsLinkLocalUnicast() {
			all = append(all, prefix.String())
		}
	}
	slices.Sort(all)
	m.Listens = strings.Join(slices.Compact(all), " ")
	return m
}

func only(addr netip.Addr) netip.Prefix { return netip.PrefixFrom(addr.Unmap(), addr.Unmap().BitLen()) }

// Perimeter finds the addresses that are the cluster's: those of its members, its store, its proxies and its domains.
type Perimeter struct {
	config  Config
	self    Member
	resolve Resolve
	finding singleflight.Group
	rosters []*Roster
	// fronts returns names that lead to the gateways.
	fronts func(context.Context) ([]string, error)
	// named has what each name last resolved to.
	named map[string][]netip.Addr

	mu     sync.Mutex
	inside outbound.Inside
	found  time.Time
}

// Perimeter makes no request until it is asked. It counts self, even if that has not been announced.
func (c Config) Perimeter(s record.Store, self Member, resolve Resolve) *Perimeter {
	fronts := []string{c.Domains().Host("any-fleet")}
	if front := c.Domains().Host("any-preview.any-fleet"); front != "" {
		fronts = append(fronts, front)
	}
	p := PerimeterOf(func(context.Context) ([]string, error) { return slices.Clone(fronts), nil }, resolve)
	p.config, p.self = c, self
	for _, prefix := range []string{HostsPrefix, GatewaysPrefix, ControllersPrefix, StoresPrefix} {
		p.rosters = append(p.rosters, &Roster{Store: s, Prefix: prefix})
	}
	return p
}

// PerimeterOf has only the addresses of some names that lead to the gateways, such as a balancer's.
func PerimeterOf(fronts func(context.Context) ([]string, error), resolve Resolve) *Perimeter {
	return &Perimeter{fronts: fronts, resolve: resolve}
}

// Inside fails rather than give an old or partial answer.
func (p *Perimeter) Inside(ctx context.Context) (outbound.Inside, error) {
	p.mu.Lock()
	inside, age := p.inside, time.Since(p.found)
	p.mu.Unlock()
	if age < perimeterAge/2 {
		return inside, nil
	}
	// Half way, the next answer is begun, so that a busy preview never waits for one.
	next := p.finding.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), perimeterPatience)
		defer cancel()
		began := time.Now()
		inside, err := p.find(ctx)
		if err == nil {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.inside, p.found = inside, began
		}
		return inside, err
	})
	if age < perimeterAge {
		return inside, nil
	}
	select {
	case result := <-next:
		return result.Val.(outbound.Inside), result.Err
	case <-ctx.Done():
		return outbound.Inside{}, context.Cause(ctx)
	}
}

func (p *Perimeter) find(ctx context.Context) (outbound.Inside, error) {
	members := make([][]Member, len(p.rosters))
	var names []string
	var listing errgroup.Group
	listing.Go(func() (err error) {
		names, err = p.fronts(ctx)
		return err
	})
	for i, roster := range p.rosters {
		listing.Go(func() (err error) {
			members[i], err = roster.Members(ctx)
			return err
		})
	}
	if err := listing.Wait(); err != nil {
		return outbound.Inside{}, err
	}
	inside := outbound.Inside{Domain: p.config.Domains().Fleets, PreviewDomain: p.config.Domains().Previews}
	for _, m := range append(slices.Concat(members...), p.self) {
		// Behind address translation, others call it by an address that it does not listen on.
		if host, _, err := net.SplitHostPort(m.Addr); err == nil {
			names = append(names, host)
		}
		for text := range strings.FieldsSeq(m.Listens) {
			prefix, err := netip.ParsePrefix(text)
			if err != nil {
				return outbound.Inside{}, fmt.Errorf("the record of %s: %w", m.Name, err)
			}
			inside.Addrs = append(inside.Addrs, prefix)
		}
	}
	store := p.config.Store
	for _, text := range slices.Concat(store.Endpoints, slices.Collect(maps.Values(store.Proxies))) {
		if u, err := url.Parse(text); err == nil {
			names = append(names, u.Hostname())
		}
	}
	slices.Sort(names)
	addrs, err := p.resolveAll(ctx, slices.Compact(names))
	for _, addr := range addrs {
		inside.Addrs = append(inside.Addrs, only(addr))
	}
	return inside, err
}

// resolveAll uses a name's last addresses while the resolver fails. A name that does not exist, as a lost machine's may not, has none.
func (p *Perimeter) resolveAll(ctx context.Context, names []string) ([]netip.Addr, error) {
	found := make([][]netip.Addr, len(names))
	var group errgroup.Group
	group.SetLimit(parallelReads)
	for i, name := range names {
		group.Go(func() (err error) {
			found[i], err = p.resolve(ctx, name)
			last, known := p.named[name]
			if failure, ok := errors.AsType[*net.DNSError](err); err != nil && (known || ok && failure.IsNotFound) {
				found[i], err = last, nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	p.named = make(map[string][]netip.Addr, len(names))
	for i, name := range names {
		p.named[name] = found[i]
	}
	return slices.Concat(found...), nil
}
