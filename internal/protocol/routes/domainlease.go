package routes

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	domainsPath = "/routes/domains"
	// renewAfter is the age at which a request has the lease renewed, so that steady traffic never waits.
	renewAfter = fleet.DomainLease / 3
	// longestRead is as long as a request is held for the store. One that comes when a read is overdue waits only for lateWait.
	longestRead = link.RetryWindow + link.Extension
	lateWait    = 500 * time.Millisecond
)

var (
	errDomainsUnread = errors.New("the gateway cannot tell which fleet has this domain, since the store does not answer")
	errNoLeader      = errors.New("no controller leads")
)

// domainLease is a gateway's right to send requests for some domains to one fleet. A node refuses a cell that it does
// not hold, but nothing would refuse a request that went to the wrong fleet. So here the table is not enough.
type domainLease struct {
	mu sync.Mutex
	// granted is the last read that succeeded, and ended the last of all.
	granted, ended, underWay *domainsRead
}

// domainsRead is one read of a fleet's domains.
type domainsRead struct {
	began   time.Duration // by clock.Wary
	done    chan struct{}
	domains []string
	err     error
}

// hasDomain reports whether a request for the domain may go to the fleet. The request came at the time asked, by clock.Wary.
func (v *View) hasDomain(ctx context.Context, domain string, asked time.Duration) (bool, error) {
	for {
		has, pending, err := v.consultLease(domain, asked)
		if pending == nil {
			return has, err
		}
		var givenUp <-chan time.Time
		if asked-pending.began > bucket.SlowestStore+3*v.StoreLatency() {
			givenUp = time.After(lateWait)
		}
		select {
		case <-givenUp:
			return false, errDomainsUnread
		case <-pending.done:
			if pending.err != nil {
				return false, pending.err
			}
		case <-ctx.Done():
			return false, errDomainsUnread
		}
	}
}

// consultLease returns the answer, or else a read to wait for. One that began after the request is good however long it took.
func (v *View) consultLease(domain string, asked time.Duration) (has bool, pending *domainsRead, _ error) {
	l := &v.domains
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.granted != nil && asked-l.granted.began < fleet.DomainLease && slices.Contains(l.granted.domains, domain):
		if asked-l.granted.began > renewAfter {
			v.renewLease()
		}
		return true, nil, nil
	case l.ended != nil && l.ended.began >= asked:
		return false, nil, l.ended.err
	}
	return false, v.renewLease(), nil
}

// renewLease returns the read that is under way. The caller has the lease's mu.
func (v *View) renewLease() *domainsRead {
	l := &v.domains
	if l.underWay != nil {
		return l.underWay
	}
	read := &domainsRead{began: v.table.store.Clock.Wary(), done: make(chan struct{})}
	l.underWay = read
	go func() {
		defer close(read.done)
		read.domains, read.err = v.table.fetchDomains(domainsQuery{v.Fleet().Name, v.Fleet().ID, v.Fleet().Domains})
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.ended, l.underWay = read, nil; read.err == nil {
			l.granted = read
		}
	}()
	return read
}

// domainsQuery asks for a fleet's domains.
type domainsQuery struct {
	Name string `json:"name"`
	ID   string `json:"id"`
	// Known is Fleet.Domains as the gateway has it.
	Known string `json:"known"`
}

// fetchDomains reads the store. If that takes long it has the leader read it too, since the gateway alone may be cut off.
func (t *Table) fetchDomains(of domainsQuery) ([]string, error) {
	ctx, cancel := context.WithTimeout(t.life, longestRead)
	defer cancel()
	found := make(chan []string, 2)
	keepTrying := func(rest time.Duration, read func(context.Context) ([]string, error)) {
		for ; clock.Sleep(ctx, t.store.Clock, rest) == nil; rest = leaseRest {
			try, end := context.WithTimeout(ctx, readPatience+bucket.SlowestStore)
			domains, err := read(try)
			if end(); err == nil {
				found <- domains
				return
			}
		}
	}
	go keepTrying(0, func(ctx context.Context) ([]string, error) { return readDomains(ctx, t.store, of) })
	go keepTrying(leaderGrace, func(ctx context.Context) ([]string, error) {
		if leader := t.leader.Load(); leader != nil {
			return rpc.Call[[]string](ctx, t.peers, *leader, domainsPath, of)
		}
		return nil, errNoLeader
	})
	select {
	case domains := <-found:
		return domains, nil
	case <-ctx.Done():
		return nil, errDomainsUnread
	}
}

func readDomains(ctx context.Context, store record.Store, of domainsQuery) ([]string, error) {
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

// MountDomains reads fleets' domains for the Peers audience. It answers from the store, so it is right even after the leader is deposed.
func MountDomains(mux *http.ServeMux, store record.Store) {
	rpc.Handle(mux, domainsPath, func(ctx context.Context, of domainsQuery) ([]string, error) { return readDomains(ctx, store, of) })
}
