package routes

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/address"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// surveyRest bounds the store's work for clients who ask for unknown domains while no controller leads.
const surveyRest = 10 * time.Second

var (
	errDomainUnconfirmed = errors.New("no fleet is known to have this domain, and no controller leads to confirm that")
	errDomainDisputed    = errors.New("two fleets have this domain: take it out of one's file")
)

// domainIndex has the names of the fleets that list each domain. The leader lets only one do so, but a deposed leader's last write may land late.
type domainIndex map[string][]string

func (d domainIndex) add(f *Fleet) {
	for domain := range strings.FieldsSeq(f.Domains) {
		d[domain] = append(d[domain], f.Name)
	}
}

func (d domainIndex) remove(f *Fleet) {
	for domain := range strings.FieldsSeq(f.Domains) {
		if d[domain] = slices.DeleteFunc(slices.Clone(d[domain]), func(name string) bool { return name == f.Name }); len(d[domain]) == 0 {
			delete(d, domain)
		}
	}
}

// HasDomain reports whether a fleet is known to have the domain. It reads nothing.
func (t *Table) HasDomain(domain string) bool { return len(t.owners(domain)) > 0 }

// HostNames returns those of all the fleets that are known, but not of previews. It reads nothing.
func (t *Table) HostNames(domains address.Domains) []string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	hosts := slices.Collect(maps.Keys(t.domains))
	for name := range t.views {
		if !address.IsPreview(name) {
			hosts = append(hosts, domains.Host(name))
		}
	}
	return hosts
}

// Owner returns the name of the fleet that has a domain, or ErrUnknownFleet. It heeds every change that was answered before the call.
func (t *Table) Owner(ctx context.Context, domain string) (string, error) {
	asked := t.store.Clock.Wary()
	if name, err := t.confirmedOwner(ctx, domain, asked); name != "" || err != nil {
		return name, err
	}
	if !t.Following() {
		if t.survey.unlessRecent(t.readFleets); !t.HasDomain(domain) {
			<-t.tried.Done()
		}
	}
	if t.Following() && asked-time.Duration(t.watchedAt.Load()) < fleet.DomainLease && !t.HasDomain(domain) {
		return "", ErrUnknownFleet
	}
	if name, err := t.confirmedOwner(ctx, domain, asked); name != "" || err != nil {
		return name, err
	}
	return "", errDomainUnconfirmed
}

// confirmedOwner returns the one of the table's fleets for a domain that does have it, if any.
func (t *Table) confirmedOwner(ctx context.Context, domain string, asked time.Duration) (owner string, doubt error) {
	for _, name := range t.owners(domain) {
		v, err := t.Fleet(name) // This reads again any that the leader does not publish, and may have deleted.
		if err != nil {
			continue
		}
		switch has, err := v.hasDomain(ctx, domain, asked); {
		case err != nil:
			doubt = err
		case has && owner != "":
			return "", errDomainDisputed
		case has:
			owner = name
		}
	}
	if owner != "" {
		return owner, nil
	}
	return "", doubt
}

func (t *Table) owners(domain string) []string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.domains[domain]
}

// survey lets many callers wait for one run of a job.
type survey struct {
	mu    sync.Mutex
	ended time.Time
}

func (s *survey) unlessRecent(job func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.ended) >= surveyRest {
		job()
		s.ended = time.Now()
	}
}

// readFleets reads the record of every fleet that may have domains.
func (t *Table) readFleets() {
	ctx, cancel := context.WithTimeout(t.life, readPatience+3*t.store.Latency())
	defer cancel()
	_ = eachFleet(ctx, t.store, func(name string) error { // A failure leaves some domains unconfirmed.
		_, err := t.readFleet(name)
		return err
	})
}

// eachFleet calls read, many times at once, with the name of every fleet but previews, which have no domains.
func eachFleet(ctx context.Context, store record.Store, read func(name string) error) error {
	var reads errgroup.Group
	reads.SetLimit(parallelReads / 2)
	err := store.Walk(ctx, cluster.FleetsPrefix, "", func(info bucket.Info) error {
		if name := strings.TrimPrefix(info.Key, cluster.FleetsPrefix); !strings.Contains(name, ".") {
			reads.Go(func() error { return read(name) })
		}
		return ctx.Err()
	})
	return errors.Join(err, reads.Wait())
}
