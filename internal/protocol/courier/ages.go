package courier

import (
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/link"
)

// trustTime is how long an estimate outlasts a change of holder, since a node last agreed with it. An age stands still while nobody
// holds its range, as when a preview sleeps. An attempt with a term that is far off must not be lost, since its retry would be refused.
const trustTime = time.Minute

// ages estimates those of a fleet's ranges, by which requests are dated. A node corrects an estimate that is wrong.
type ages struct {
	mu        sync.RWMutex
	estimates map[keyspace.Range]*estimate
}

type estimate struct {
	// origin is the reading of the caller's clock at which the age was zero.
	origin time.Duration
	// agreed is that reading when a node last agreed, and epoch that of its lease.
	agreed atomic.Int64
	epoch  atomic.Uint64
}

func (e *estimate) agree(route lease.Route, now time.Duration) {
	if e.epoch.Load() != route.Epoch || now-time.Duration(e.agreed.Load()) > time.Second { // Most requests write nothing.
		e.agreed.Store(int64(now))
		e.epoch.Store(route.Epoch)
	}
}

func (a *ages) learn(route lease.Route, age, now time.Duration) {
	e := &estimate{origin: now - age}
	e.agree(route, now)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.estimates == nil {
		a.estimates = map[keyspace.Range]*estimate{}
	}
	a.estimates[route.Range] = e
}

// date returns the estimate that it has used, or nil if the request only asks for the age.
func (a *ages) date(request *link.Request, route lease.Route, now time.Duration) *estimate {
	a.mu.RLock()
	e := a.estimates[route.Range]
	a.mu.RUnlock()
	if e == nil || e.epoch.Load() != route.Epoch && now-time.Duration(e.agreed.Load()) > trustTime {
		request.AskAge()
		return nil
	}
	request.Date(now - e.origin)
	return e
}
