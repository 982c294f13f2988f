package gateway

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/telemetry"
	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/routes"
)

// fleetFor returns the name of the fleet or preview that a request is for, or routes.ErrUnknownFleet if its Host picks none.
func (g *Gateway) fleetFor(r *http.Request) (string, error) {
	if name, ok := fleetOf(r.Host, g.domain); ok {
		return name, nil
	}
	// A probe must not wait for the store, and nor need a host that no fleet can have.
	if host := hostName(r.Host); g.table.HasDomain(host) || fleet.IsDomain(host) && r.URL.Path != telemetry.HealthPath {
		ctx, cancel := domainPatience(r)
		defer cancel()
		return g.table.Owner(ctx, host)
	}
	return "", routes.ErrUnknownFleet
}

// domainPatience ends when a request may wait no longer to learn its fleet. One with a key may be a repeat, and must reach its cell before that forgets the key.
func domainPatience(r *http.Request) (context.Context, context.CancelFunc) {
	if r.Header.Get("Idempotency-Key") == "" {
		return r.Context(), func() {}
	}
	return context.WithTimeout(r.Context(), courier.HoldTime)
}

// hostName returns the one spelling of a Host header's name.
func hostName(host string) string {
	host, _, _ = strings.Cut(strings.ToLower(host), ":")
	return strings.TrimSuffix(host, ".")
}

// fleetOf returns the name of the fleet or preview that a Host header under the cluster's domain picks.
func fleetOf(host, domain string) (string, bool) {
	name, ok := strings.CutSuffix(hostName(host), domain)
	name, dotted := strings.CutSuffix(name, ".")
	first, second, preview := strings.Cut(name, ".")
	return name, ok && dotted && isLabel(first) && (!preview || isLabel(second))
}

// isOtherDomain reports whether a URL reaches a fleet, though not as a request's Host did. It may leave out the port, but another may be another server's.
func isOtherDomain(location, host string, f *routes.Fleet, clusterDomain string) bool {
	_, authority, _ := strings.Cut(location, "://")
	authority, _, _ = strings.Cut(authority, "/")
	_, port, _ := strings.Cut(authority, ":")
	if port != "" && !strings.HasSuffix(host, ":"+port) {
		return false
	}
	name, found := fleetOf(authority, clusterDomain)
	return found && name == f.Name || slices.Contains(strings.Fields(f.Domains), hostName(authority))
}

func isLabel(s string) bool {
	return s != "" && len(s) <= 63 && !strings.ContainsFunc(s, func(r rune) bool {
		return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '-'
	})
}

// cellOf returns the cell that a request's target names, and the target without
// any scheme and host. It works on the bytes that were sent: net/url would
// re-encode some paths, and an escaped slash would then end the name.
func cellOf(target string) (cell, uri string, err error) {
	if !strings.HasPrefix(target, "/") {
		scheme, rest, _ := strings.Cut(target, "://")
		target = ""
		// A target may lack a host, and have another URL in its path or query.
		if i := strings.IndexAny(rest, "/?"); i >= 0 && !strings.ContainsAny(scheme, ":/?") {
			target = rest[i:]
		}
	}
	segment, ok := strings.CutPrefix(target, "/")
	if i := strings.IndexAny(segment, "/?"); i >= 0 {
		segment = segment[:i]
	}
	if !ok || segment == "" {
		return "", "", errors.New("the path must begin with a cell's name: /CELL/rest/of/path")
	}
	if cell, err = url.PathUnescape(segment); err != nil {
		return "", "", errors.New("a cell's name must be percent-encoded correctly")
	}
	return cell, target, keyspace.CheckName(cell)
}
