package courier

import (
	"sync"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/link"
)

// ages estimates those of a fleet's ranges, by which requests are dated. A node corrects an estimate that is wrong.
type ages struct {
	mu sync.RWMutex
	// origins has the reading of the caller's clock at which each age was zero.
	origins map[keyspace.Range]time.Duration
}

func (a *ages) learn(r keyspace.Range, age, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.origins == nil {
		a.origins = map[keyspace.Range]time.Duration{}
	}
	a.origins[r] = now - age
}

func (a *ages) date(request *link.Request, r keyspace.Range, now time.Duration) {
	a.mu.RLock()
	origin, known := a.origins[r]
	a.mu.RUnlock()
	if known {
		request.Date(now - origin)
	} else {
		request.AskAge()
	}
}
