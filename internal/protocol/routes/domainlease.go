package routes

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const domainsPath = "/routes/domains"

var errDomainsUnread = errors.New("the gateway cannot tell which fleet has this domain, since the store does not answer")

// hasDomain reports whether a request for the domain may go to the fleet. The request came at the time asked, by clock.Wary.
func (v *View) hasDomain(ctx context.Context, domain string, asked time.Duration) (bool, error) {
	has := func(domains []string) bool { return slices.Contains(domains, domain) }
	domains, ok := v.domains.get(ctx, asked, has)
	if !ok {
		return false, errDomainsUnread
	}
	return has(domains), nil
}

func (v *View) fetchDomains(time.Duration) ([]string, bool) {
	return readOrAsk(v, domainsPath, readDomains)
}

func readDomains(ctx context.Context, store record.Store, of recordQuery) ([]string, error) {
	found, err := fleet.ReadNewest(ctx, store, of.Name)
	if errors.Is(err, bucket.ErrNotFound) || err == nil && found.Value.ID != of.ID {
		return nil, nil
	}
	if errors.Is(err, record.ErrDamaged) {
		return unclaimed(ctx, store, strings.Fields(of.Known))
	}
	return found.Value.Spec.Domains, err
}

// unclaimed returns those of some domains that no sound record has. A fleet whose record is damaged goes on serving them.
func unclaimed(ctx context.Context, store record.Store, domains []string) ([]string, error) {
	var mu sync.Mutex
	err := eachFleet(ctx, store, func(name string) error {
		found, err := fleet.ReadNewest(ctx, store, name)
		if errors.Is(err, record.ErrDamaged) || errors.Is(err, bucket.ErrNotFound) {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		domains = slices.DeleteFunc(domains, func(domain string) bool { return slices.Contains(found.Value.Spec.Domains, domain) })
		return err
	})
	return domains, err
}
