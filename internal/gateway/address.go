package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/telemetry"
	"sluice.dev/sluice/internal/protocol/address"
	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/routes"
)

// fleetFor returns the name of the fleet or preview that a request is for, or routes.ErrUnknownFleet if its Host picks none.
func (g *Gateway) fleetFor(r *http.Request) (string, error) {
	host := hostName(r.Host)
	if name, ok := g.domains.Name(host); ok && !address.IsPreview(name) {
		return name, nil
	} else if ok && !g.table.HasDomain(host) {
		return name, g.previews.check()
	}
	// A probe must not wait for the store, and nor need a host that no fleet can have.
	if g.table.HasDomain(host) || fleet.IsDomain(host) && r.URL.Path != telemetry.HealthPath {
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

// unknownHost is the answer to a request whose host names no fleet.
func (g *Gateway) unknownHost() string {
	if g.domains.Previews == "" {
		return fmt.Sprintf("the Host header must be FLEET.%s or one of a fleet's domains; no preview is served, since the cluster file has no previewDomain", g.domains.Fleets)
	}
	return fmt.Sprintf("the Host header must be FLEET.%s, PREVIEW.FLEET.%s or one of a fleet's domains", g.domains.Fleets, g.domains.Previews)
}

// isOtherDomain reports whether a URL reaches a fleet, though not as a request's Host did. It may leave out the port, but another may be another server's.
func isOtherDomain(location, host string, f *routes.Fleet, domains address.Domains) bool {
	_, authority, _ := strings.Cut(location, "://")
	authority, _, _ = strings.Cut(authority, "/")
	_, port, _ := strings.Cut(authority, ":")
	if port != "" && !strings.HasSuffix(host, ":"+port) {
		return false
	}
	name, found := domains.Name(hostName(authority))
	return found && name == f.Name || slices.Contains(strings.Fields(f.Domains), hostName(authority))
}

// withoutHost returns a request's target without any scheme and host. It works on the bytes
// that were sent: net/url would re-encode some paths, and an escaped slash would then end a segment.
func withoutHost(target string) string {
	if !strings.HasPrefix(target, "/") {
		scheme, rest, _ := strings.Cut(target, "://")
		target = ""
		// A target may lack a host, and have another URL in its path or query.
		if i := strings.IndexAny(rest, "/?"); i >= 0 && !strings.ContainsAny(scheme, ":/?") {
			target = rest[i:]
		}
	}
	return target
}

// cellOf returns the cell that a request's target names, and the target withoutHost.
func cellOf(target string) (cell, uri string, err error) {
	target = withoutHost(target)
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
