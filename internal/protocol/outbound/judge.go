package outbound

import (
	"errors"
	"net/netip"
	"slices"
	"strings"
)

var (
	// ErrUnlisted means that a target is not on the list.
	ErrUnlisted = errors.New("a preview may connect only to the store, and to what previews.outbound lists in its fleet's file")
	errBarred   = errors.New("no preview may connect to a link-local, metadata or reserved address")
	errInside   = errors.New("no preview may connect to the cluster's own machines, or to its store by another name")
	errPrivate  = errors.New("the name leads to a private address, which previews.outbound must list too")
)

func prefixes(texts ...string) (parsed []netip.Prefix) {
	for _, text := range texts {
		parsed = append(parsed, netip.MustParsePrefix(text))
	}
	return parsed
}

func within(list []netip.Prefix, addr netip.Addr) bool {
	return slices.ContainsFunc(list, func(p netip.Prefix) bool { return p.Contains(addr) })
}

var (
	reserved = prefixes(
		"0.0.0.0/8", "192.0.0.0/24", "240.0.0.0/4",
		// The services that clouds offer their own machines outside the link-local ranges: Amazon's, Google's, Oracle's, Azure's and Alibaba's.
		"fd00:ec2::/32", "fd20:ce::254/128", "fd00:c1::a9fe:a9fe/128", "168.63.129.16/32", "100.100.100.200/32",
		// These carry an IPv4 address inside, which could be any: Teredo and 6to4. So does NAT64, which is outside routable.
		"2001::/32", "2002::/16",
	)
	routable = prefixes("0.0.0.0/0", "2000::/3", "fc00::/7", "::1/128")
	private  = prefixes("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "198.18.0.0/15", "127.0.0.0/8", "fc00::/7", "::1/128")
)

// barred reports whether no list can allow addr. No prefix contains an address that has a zone.
func barred(addr netip.Addr) bool {
	return !within(routable, addr) || within(reserved, addr) || addr.IsLinkLocalUnicast() || addr.IsMulticast()
}

// Inside is what belongs to the cluster. All ports of its addresses are closed, since a node may get any.
type Inside struct {
	Addrs []netip.Prefix
	// Domain and PreviewDomain end the names that lead to the gateways.
	Domain, PreviewDomain string
}

// Judge reports why a preview that asks for t may not be connected to addr, which is t's or what its name resolved to.
// Whoever owns a name chooses where it leads, so a private address must be on the list itself.
func (l List) Judge(t Target, addr netip.Addr, inside Inside) error {
	switch addr = addr.Unmap(); {
	case slices.Contains(l, exception+t.Name):
		return errInside
	case !l.Has(t), t.Addr.IsValid() && t.Addr != addr:
		return ErrUnlisted
	case barred(addr):
		return errBarred
	case within(inside.Addrs, addr), strings.HasSuffix(t.Name, "."+inside.Domain), inside.PreviewDomain != "" && strings.HasSuffix(t.Name, "."+inside.PreviewDomain):
		return errInside
	case within(private, addr) && !l.Has(Target{Addr: addr, Port: t.Port}):
		return errPrivate
	}
	return nil
}
