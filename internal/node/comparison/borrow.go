package comparison

import (
	"cmp"
	"maps"
	"net/url"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/protocol/compare"
)

// Nobody can tell which part of a request is its credential. So a request is sent in another's name by giving it that one's cell's name,
// its caller, and its values of the headers that both have. Whether that worked shows in how the old release ends.

// turnsAway reports whether an ending is how apps answer a caller whom they do not know, be that with the way to a page to log in.
func turnsAway(e compare.Ending) bool {
	return slices.Contains([]compare.Ending{"401", "403", "302", "303", "307"}, e)
}

// inNameOf returns a client's request as if the client of another had sent it.
func (s sample) inNameOf(lender *sample) sample {
	r, from := s.trial.Request.Detached(), lender.trial.Request
	prefix, _ := request.SplitURI(from)
	_, rest := request.SplitURI(r)
	r.Routed = from.Routed
	r.Cell, r.URI, r.Host, r.Header = from.Cell, prefix+rest, from.Host, maps.Clone(r.Header)
	for name := range r.Header {
		if isLent(name) && from.Header[name] != nil {
			r.Header[name] = from.Header[name]
		}
	}
	s.lent = append(slices.Clip(s.lent), s.trial.Cell)
	s.trial.Request, s.trial.Cell, s.trial.Caller = r, lender.trial.Cell, lender.trial.Caller
	return s
}

// isLent reports false for a header that says what is sent or wanted.
func isLent(header string) bool {
	return !slices.ContainsFunc([]string{"Accept", "Content-", "Idempotency-", "If-", "Range"}, func(prefix string) bool { return strings.HasPrefix(header, prefix) })
}

// withCredentialsOf is inNameOf, but also takes the parameters that both queries have.
func (s sample) withCredentialsOf(lender *sample) sample {
	s = s.inNameOf(lender)
	r, lent := s.trial.Request, queryOf(lender)
	path, query, _ := strings.Cut(r.URI, "?")
	parameters := strings.Split(query, "&")
	for i, parameter := range parameters {
		if name, _, _ := strings.Cut(parameter, "="); lent.Get(name) != "" {
			parameters[i] = name + "=" + url.QueryEscape(lent.Get(name))
			r.URI = path + "?" + strings.Join(parameters, "&")
		}
	}
	return s
}

func queryOf(s *sample) url.Values {
	_, query, _ := strings.Cut(s.trial.Request.URI, "?")
	values, _ := url.ParseQuery(query) // It has what is well-formed.
	return values
}

// lenderFor returns the later request that is likeliest to have credentials which serve a sample, or nil.
// It has most of the sample's headers and parameters, and is of the same cell if it can be.
func (all *samples) lenderFor(s *sample) (best *sample) {
	parameters := queryOf(s)
	rank := func(other *sample) (shared int) {
		for name := range s.trial.Request.Header {
			if isLent(name) && other.trial.Request.Header[name] != nil {
				shared += 2
			}
		}
		for name := range queryOf(other) {
			if parameters.Has(name) {
				shared += 2
			}
		}
		if other.trial.Cell == s.trial.Cell {
			shared++
		}
		return shared
	}
	for _, other := range all.newestServed() {
		if other.kept.After(s.kept) && (best == nil || cmp.Or(cmp.Compare(rank(other), rank(best)), other.kept.Compare(best.kept)) > 0) {
			best = other
		}
	}
	return best
}

// newestServed returns the newest sample of each sort of clients' requests that were served and are in memory.
func (all *samples) newestServed() (found []*sample) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, r := range all.routes {
		for key, so := range r.sorts {
			if last := len(so.slots) - 1; last >= 0 && key.served.Works() && !turnsAway(key.served) && request.IsClients(so.slots[last].trial.Request) {
				found = append(found, so.slots[last].sample)
			}
		}
	}
	return found
}
