package fleet

import (
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/lazy"
	"sluice.dev/sluice/internal/protocol/address"
)

// A gateway sends a domain's requests to a fleet only for DomainLease after it began a read of the fleet's record that had the domain.
// A change of domains is answered DomainWait after it is saved, which outlasts that on any sound clock.
const (
	DomainLease = 3 * time.Second
	DomainWait  = DomainLease + DomainLease/20
)

const (
	// maxDomains bounds a list that is part of a record which every step rewrites.
	maxDomains     = 100
	maxDomainBytes = 253
)

var domainPattern = lazy.Regexp(`^([a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?\.)+[a-z]([a-z0-9-]{0,61}[a-z0-9])?$`)

// IsDomain reports whether a fleet could have the host name.
func IsDomain(name string) bool {
	return len(name) <= maxDomainBytes && domainPattern().MatchString(name)
}

// domainProblem says what is wrong with one of a fleet file's domains, if anything.
func domainProblem(domain string, earlier []string) string {
	switch {
	case !IsDomain(domain):
		return "want a host name such as notes.example.com, in lower-case ASCII (xn-- for other letters), with no scheme, port, star or final dot"
	case slices.Contains(earlier, domain):
		return "it is listed twice"
	}
	return ""
}

func suffixOf(clusterDomain string) string {
	return "." + strings.ToLower(strings.Trim(clusterDomain, "."))
}

// HostNames returns each name by which clients reach the fleet, in a cluster with that domain.
func (f Fleet) HostNames(clusterDomain string) []string {
	return append([]string{f.Name + suffixOf(clusterDomain)}, f.Spec.Domains...)
}

// CheckDomains reports why the file's fleet may not have its domains, in a cluster with those domains and fleets.
func (f File) CheckDomains(cluster address.Domains, fleets []Fleet) error {
	suffix := suffixOf(cluster.Fleets)
	// A fleet that exists keeps the name that it has, and the previews are closed instead.
	if err := cluster.CheckApart(f.Name + suffix); err != nil && !slices.ContainsFunc(fleets, func(other Fleet) bool { return other.Name == f.Name }) {
		return invalid("name: %v", err)
	}
	for _, domain := range f.Domains {
		// Safeguard: no fleet takes a name under the cluster's domain.
		if strings.HasSuffix(domain, suffix) && domain != f.Name+suffix {
			return invalid("domains: %s is under the cluster's domain, whose names belong to the fleets that they name", domain)
		}
		if err := cluster.CheckApart(domain); err != nil {
			return invalid("domains: %v", err)
		}
		for _, other := range fleets {
			// Safeguard: no fleet takes another's domain.
			if other.Name != f.Name && slices.Contains(other.Spec.Domains, domain) {
				return conflict("domains: %s belongs to another fleet: take it out of that fleet's file first", domain)
			}
		}
	}
	return nil
}
