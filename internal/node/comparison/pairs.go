package comparison

import (
	"cmp"
	"strings"

	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// A cache whose key lacks the cell answers its first event rightly, so one trial of each shape need not show it.
// So once in each set, a route's sample is followed at once by its partner: another cell's sample of the same route.

// paired, with a route's name after it, is the ledger's account which says that a sample of the route has had a partner.
const paired = "(paired) "

// wasServed reports whether the sample's event was real, and neither failed nor was refused.
func (s *sample) wasServed() bool { return s.served != "" && s.served.Works() }

func (s *sample) hasSmallCell() bool {
	return s.image.Info.Bytes <= smallCellBytes && (s.stored == nil || s.stored.Bytes <= smallCellBytes)
}

// target is what a request asks of its cell. It is empty for any other event, and for a stored one that has not been fetched.
func (s *sample) target() string {
	r := s.trial.Request
	if !request.IsClients(r) {
		return ""
	}
	_, rest := request.SplitURI(r)
	return evidence.Below(strings.Count(r.Mount, "/"), rest)
}

// partnerOf returns nil if a sample can have none. It prefers the same target, which is likely to have the same key,
// then an answer of another length, then a shape that must be tried anyway, and then a sample that need not be fetched.
func (all *samples) partnerOf(s *sample, spent ledger, onlyWaiting bool) (best *sample) {
	all.mu.Lock()
	defer all.mu.Unlock()
	r, most := all.routes[s.route], -1
	if r == nil || !s.wasServed() {
		return nil
	}
	for _, so := range r.sorts {
		for _, other := range so.slots {
			if onlyWaiting && other.taken || !other.wasServed() || other.cellHash() == s.cellHash() || !other.hasSmallCell() {
				continue
			}
			merit, own := 0, other.stored == nil
			for _, has := range []bool{own && other.target() == s.target(), own && other.answerBytes != s.answerBytes, so.isDue(spent), own} {
				if merit *= 2; has {
					merit++
				}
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
	// Safeguard: fresh processes run another cell's sample first.
	return cmp.Or(t.round.service.samples.partnerOf(s, t.round.spent, false), latest)
}
