package comparison

import (
	"cmp"

	"sluice.dev/sluice/internal/node/request"
)

// A cache whose key lacks the cell answers its first request rightly, so one trial of each shape need not show it.
// So once in each set, a route's read is followed at once by its partner: another cell's read of the same route.

// paired, with a route's name after it, is the ledger's account which says that a read of the route has had a partner.
const paired = "(paired) "

// isServedRead reports whether the sample is a client's request that was served, and wrote nothing.
func (s *sample) isServedRead() bool {
	return request.IsClients(s.trial.Request) && s.served.Works() && !s.wrote
}

// partnerOf returns nil if a sample can have none. It prefers the same URI, and then a shape that must be tried anyway.
func (all *samples) partnerOf(s *sample, spent ledger, onlyWaiting bool) (best *sample) {
	all.mu.Lock()
	defer all.mu.Unlock()
	r, most := all.routes[s.route], -1
	if r == nil || !s.isServedRead() {
		return nil
	}
	for _, so := range r.sorts {
		for _, other := range so.slots {
			if onlyWaiting && other.taken || !other.isServedRead() || other.trial.Cell == s.trial.Cell || other.image.Info.Bytes > smallCellBytes {
				continue
			}
			merit := 0
			if other.trial.Request.URI == s.trial.Request.URI {
				merit += 2
			}
			if so.isDue(spent) {
				merit++
			}
			if merit > most {
				best, most = other.sample, merit
			}
		}
	}
	return best
}

// takePartner returns the one that is to follow a sample which has just been compared, or nil.
func (r *round) takePartner(s *sample) *sample {
	if r.spent[paired+s.route] > 0 {
		return nil
	}
	partner := r.service.samples.partnerOf(s, r.spent, true)
	if partner != nil {
		r.service.samples.takeOwn(partner)
	}
	return partner
}

// forerunner returns the sample of another cell that fresh processes are to run before this one, or nil.
// The set's cache may have been filled by another holder, or by a probe, so it need not be one that this holder has run.
func (t *trio) forerunner(s *sample) *sample {
	latest := t.latestBeside(s)
	if latest != nil && latest.served.Works() {
		return latest
	}
	// Safeguard: fresh processes run another cell's read first.
	return cmp.Or(t.round.service.samples.partnerOf(s, t.round.spent, false), latest)
}
