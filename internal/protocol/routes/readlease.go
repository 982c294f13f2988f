package routes

import (
	"context"
	"errors"
	"net/http"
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
	// renewAfter is the age at which a request has the lease renewed, so that steady traffic never waits.
	renewAfter = fleet.DomainLease / 3
	// longestRead is as long as a request is held for the store. One that comes when a read is overdue waits only for lateWait.
	longestRead = link.RetryWindow + link.Extension
	lateWait    = 500 * time.Millisecond
)

var errNoLeader = errors.New("no controller leads")

// readLease is a gateway's right to go by a part of a fleet's record, for fleet.DomainLease after it began to read that. A node refuses
// a cell that it does not hold, but nothing would refuse a request that went to the wrong fleet or cell. So there the leader's table is not enough.
type readLease[T any] struct {
	view *View
	// fetch is told when it began, by clock.Wary. It reports false if it could not read the record.
	fetch func(began time.Duration) (T, bool)

	mu sync.Mutex
	// granted is the last read that succeeded, and ended the last of all.
	granted, ended, underWay *leaseRead[T]
}

// leaseRead is one read of the record.
type leaseRead[T any] struct {
	began time.Duration // by clock.Wary
	done  chan struct{}
	value T
	ok    bool
}

// get returns what a request that came at the time asked, by clock.Wary, may go by. It reports false if that cannot be known in time.
// A read that began before the request counts only if its value suffices.
func (l *readLease[T]) get(ctx context.Context, asked time.Duration, suffices func(T) bool) (none T, ok bool) {
	for {
		read, isPending := l.consult(asked, suffices)
		if !isPending {
			return read.value, read.ok
		}
		var givenUp <-chan time.Time
		if asked-read.began > bucket.SlowestStore+3*l.view.StoreLatency() {
			givenUp = time.After(lateWait)
		}
		select {
		case <-givenUp:
			return none, false
		case <-read.done:
			if !read.ok {
				return none, false
			}
		case <-ctx.Done():
			return none, false
		}
	}
}

// consult returns the read that has the answer, or else a read to wait for. One that began after the request is good however long it took.
func (l *readLease[T]) consult(asked time.Duration, suffices func(T) bool) (_ *leaseRead[T], isPending bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.granted != nil && asked-l.granted.began < fleet.DomainLease && suffices(l.granted.value):
		if asked-l.granted.began > renewAfter {
			l.renew()
		}
		return l.granted, false
	case l.ended != nil && l.ended.began >= asked:
		return l.ended, false
	}
	return l.renew(), true
}

// renew returns the read that is under way. The caller has mu.
func (l *readLease[T]) renew() *leaseRead[T] {
	if l.underWay != nil {
		return l.underWay
	}
	read := &leaseRead[T]{began: l.view.table.store.Clock.Wary(), done: make(chan struct{})}
	l.underWay = read
	go func() {
		defer close(read.done)
		read.value, read.ok = l.fetch(read.began)
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.ended, l.underWay = read, nil; read.ok {
			l.granted = read
		}
	}()
	return read
}

// recordQuery asks for a part of a fleet's record.
type recordQuery struct {
	Name string `json:"name"`
	ID   string `json:"id"`
	// Known is Fleet.Domains as the gateway has it.
	Known string `json:"known"`
}

// readOrAsk reads the store. If that takes long it has the leader read it too, at path, since the gateway alone may be cut off.
func readOrAsk[T any](v *View, path string, read func(context.Context, record.Store, recordQuery) (T, error)) (none T, ok bool) {
	t, f := v.table, v.Fleet()
	of := recordQuery{f.Name, f.ID, f.Domains}
	ctx, cancel := context.WithTimeout(t.life, longestRead)
	defer cancel()
	found := make(chan T, 2)
	keepTrying := func(rest time.Duration, read func(context.Context) (T, error)) {
		for ; clock.Sleep(ctx, t.store.Clock, rest) == nil; rest = leaseRest {
			try, end := context.WithTimeout(ctx, readPatience+bucket.SlowestStore)
			value, err := read(try)
			if end(); err == nil {
				found <- value
				return
			}
		}
	}
	go keepTrying(0, func(ctx context.Context) (T, error) { return read(ctx, t.store, of) })
	go keepTrying(leaderGrace, func(ctx context.Context) (T, error) {
		if leader := t.leader.Load(); leader != nil {
			return rpc.Call[T](ctx, t.peers, *leader, path, of)
		}
		return none, errNoLeader
	})
	select {
	case value := <-found:
		return value, true
	case <-ctx.Done():
		return none, false
	}
}

// MountRecords reads fleets' domains and routes for the Peers audience. It answers from the store, so it is right even after the leader is deposed.
func MountRecords(mux *http.ServeMux, store record.Store) {
	rpc.Handle(mux, domainsPath, func(ctx context.Context, of recordQuery) ([]string, error) { return readDomains(ctx, store, of) })
	rpc.Handle(mux, routingPath, func(ctx context.Context, of recordQuery) (*routing, error) { return readRouting(ctx, store, of) })
}
