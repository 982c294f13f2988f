package supervisor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/outbound"
)

const (
	outboundPatience = 15 * time.Second
	// attemptPatience leaves time for a name's other addresses.
	attemptPatience = 5 * time.Second
	// domainPatience is how long a call waits for the lookup of one of the parent's own domains.
	domainPatience = 2 * time.Second
)

var errNoPerimeter = errors.New("the host cannot tell the cluster's addresses from others at the moment")

// dialFor connects a confined node to the store, or to what its list allows. The node reads the error, which names no address that it did not.
func (s *Supervisor) dialFor(ctx context.Context, c *confinement, addr string) (*net.TCPConn, error) {
	if slices.Contains(c.Addrs, addr) {
		return s.config.Proxies.Dial(ctx, addr)
	}
	// A name that is not on the list is not even resolved: that alone could carry data out.
	target, err := outbound.ParseTarget(addr)
	if err != nil || !c.Outbound.Has(target) {
		return nil, outbound.ErrUnlisted
	}
	ctx, cancel := context.WithTimeout(ctx, outboundPatience)
	defer cancel()
	if _, err := s.perimeter(ctx, c); err != nil {
		return nil, err
	}
	candidates := []netip.Addr{target.Addr}
	if target.Name != "" {
		if candidates, err = s.config.Resolve(ctx, target.Name); err != nil || len(candidates) == 0 {
			return nil, errors.New("the name could not be resolved")
		}
	}
	var refused, failed error
	for _, candidate := range candidates {
		// Whoever owns the name decides how long its lookup and each attempt take, and a machine may join meanwhile.
		inside, err := s.perimeter(ctx, c)
		if err != nil {
			return nil, err
		}
		if err := c.Outbound.Judge(target, candidate, inside); err != nil {
			refused = cmp.Or(refused, err)
			continue
		}
		conn, err := (&net.Dialer{Timeout: attemptPatience}).DialTCP(ctx, "tcp", netip.AddrPort{}, netip.AddrPortFrom(candidate.Unmap(), target.Port))
		if err == nil {
			return conn, nil
		}
		failed = cmp.Or(errors.Unwrap(err), err)
	}
	return nil, cmp.Or(failed, refused)
}

func (s *Supervisor) perimeter(ctx context.Context, c *confinement) (outbound.Inside, error) {
	inside, err := s.config.Inside(ctx)
	if err == nil && c.parent != nil {
		var parent outbound.Inside
		parent, err = c.parent.Inside(ctx)
		inside.Addrs = slices.Concat(inside.Addrs, parent.Addrs)
	}
	if err != nil {
		slog.Warn("refusing a preview's call, for want of the cluster's addresses", "err", err)
		return inside, errNoPerimeter
	}
	return inside, nil
}

// parentsPerimeter finds where a parent's names lead. It fails only for the first, which is under the cluster's domain.
// The others may be anybody's to keep, and broken for good. One that cannot be looked up leads where it last did, or nowhere.
func (s *Supervisor) parentsPerimeter(preview string, names []string) *cluster.Perimeter {
	resolve := s.config.Resolve
	present := func(ctx context.Context) ([]string, error) {
		domains, err := s.parentsDomains(ctx, preview)
		return slices.Concat(names, domains), err
	}
	return cluster.PerimeterOf(present, func(ctx context.Context, name string) ([]netip.Addr, error) {
		if slices.Index(names, name) == 0 {
			return resolve(ctx, name)
		}
		ctx, cancel := context.WithTimeout(ctx, domainPatience)
		defer cancel()
		addrs, err := resolve(ctx, name)
		if err != nil {
			return nil, &net.DNSError{Name: name, Err: err.Error(), IsNotFound: true}
		}
		return addrs, nil
	})
}

// parentsDomains returns those that a preview's parent has now, which may be more than when the preview started.
// A parent whose record is gone or damaged has gained none.
func (s *Supervisor) parentsDomains(ctx context.Context, preview string) ([]string, error) {
	_, parent, ok := strings.Cut(preview, ".")
	if !ok {
		return nil, nil
	}
	found, err := record.Read[fleet.Fleet](ctx, record.Store{Bucket: s.config.Bucket, Clock: clock.System()}, fleet.Key(parent))
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged) {
		return nil, nil
	}
	return found.Value.Spec.Domains, err
}
