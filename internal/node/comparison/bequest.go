package comparison

import (
	"bytes"
	"context"
	"encoding/gob"
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// A node hands a few samples on with their cells, so that a route which is called less often than the fleet is deployed still has one.

const (
	bequestPath = "/comparison/samples"
	// A sample is handed on until it is maxAge old.
	maxAge = 7 * 24 * time.Hour
	// The bodies of over smallBodyBytes in one bequest add up to maxLargeBytes at most.
	smallBodyBytes, maxLargeBytes = 8 << 10, 4 * maxBodyBytes
	// A node takes no sample of a cell for so long after its purge, since the giver may have sent it before its own purge.
	purgeShadow = time.Minute
)

// purge is one that the node has made. has knows its cells by their hashes only.
type purge struct {
	at  time.Time
	has func(cell string) bool
}

func (p purge) isOld() bool { return time.Since(p.at) >= purgeShadow }

// isErasedBy reports whether a stored sample, which has been fetched, has something that a purge was to erase.
func (s *sample) isErasedBy(p purge) bool {
	return s.stored != nil && s.trial.Cell != "" && s.kept.Before(p.at) && slices.ContainsFunc(s.cells(), p.has)
}

// hasJustPurged needs mu.
func (svc *Service) hasJustPurged(cell string) bool {
	return slices.ContainsFunc(svc.purges, func(p purge) bool { return !p.isOld() && p.has(cell) })
}

// effect says whether an event wrote.
type effect string

const wroteData, wroteNothing effect = "wrote", "read"

func effectOf(s *sample) effect {
	if s.wrote {
		return wroteData
	}
	return wroteNothing
}

// wrote goes by the method if the effect is unknown.
func (b bequeathed) wrote() bool {
	return b.Effect == wroteData || b.Effect == "" && !sealed.IsRead(b.Trial.Request)
}

// bequeathed is a sample as it travels, in gob.
type bequeathed struct {
	Route       string
	Served      compare.Ending
	AnswerBytes int
	Age         time.Duration
	Trial       sealed.Trial
	// Effect is empty from a node of 0.5.0.
	Effect effect
}

// Bequeath sends a taker one of its cells' requests for each route and status. If that fails, the taker only has fewer samples.
func (svc *Service) Bequeath(ctx context.Context, move control.Move) {
	var list []bequeathed
	for _, s := range svc.samples.bequest(move.Ranges, move.To.Release > svc.kernel.Engine.Release()) {
		list = append(list, bequeathed{s.route, s.served, s.answerBytes, time.Since(s.kept), s.trial, effectOf(s)})
	}
	var body bytes.Buffer
	if len(list) == 0 || gob.NewEncoder(&body).Encode(list) != nil {
		return
	}
	if answer, err := svc.client.Stream(ctx, move.To.Addr, bequestPath, &body); err == nil {
		answer.Close()
	}
}

// bequest returns the samples that go with some ranges. A later release gets none that is spent: somebody has accepted that it is untested there.
func (all *samples) bequest(ranges []keyspace.Range, toLaterRelease bool) (list []*sample) {
	room := maxLargeBytes
	for _, s := range all.onePerStatus(func(s slot) bool { return s.travelsWith(ranges) && (!s.spent || !toLaterRelease) }) {
		if size := len(s.trial.Request.Body); s.isSmallRequest() {
			list = append(list, s)
		} else if size <= room {
			list, room = append(list, s), room-size
		}
	}
	return list
}

func (s *sample) isSmallRequest() bool {
	return request.IsClients(s.trial.Request) && len(s.trial.Request.Body) <= smallBodyBytes
}

// travelsBefore prefers a small request, and then the newer.
func (s *sample) travelsBefore(other *sample) bool {
	if s.isSmallRequest() != other.isSmallRequest() {
		return s.isSmallRequest()
	}
	return s.kept.After(other.kept)
}

func (s *sample) travelsWith(ranges []keyspace.Range) bool {
	r, cell := s.trial.Request, keyspace.HashOf(s.trial.Cell)
	return request.IsClients(r) && time.Since(s.kept) < maxAge &&
		slices.ContainsFunc(ranges, func(span keyspace.Range) bool { return span.Contains(cell) })
}

// onePerStatus returns one wanted sample of each route and ending.
func (all *samples) onePerStatus(wanted func(slot) bool) (found []*sample) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, r := range all.routes {
		newest := map[compare.Ending]*sample{}
		for _, so := range r.sorts {
			for _, s := range so.slots {
				if last := newest[s.served]; (last == nil || s.travelsBefore(last)) && wanted(s) {
					newest[s.served] = s.sample
				}
			}
		}
		for _, s := range newest {
			found = append(found, s)
		}
	}
	return found
}

// Mount takes other nodes' bequests, and serves examples.
func (svc *Service) Mount(mux *http.ServeMux) {
	svc.mountExamples(mux)
	mux.HandleFunc("POST "+bequestPath, func(w http.ResponseWriter, r *http.Request) {
		var list []bequeathed
		if err := gob.NewDecoder(r.Body).Decode(&list); err != nil {
			rpc.Fail(w, err)
			return
		}
		svc.mu.Lock()
		defer svc.mu.Unlock()
		for _, b := range list {
			s := sample{route: b.Route, served: b.Served, answerBytes: b.AnswerBytes, wrote: b.wrote(), trial: b.Trial, inherited: true, kept: time.Now().Add(-b.Age)}
			// Safeguard: no sample of a purged cell is inherited.
			if svc.hasJustPurged(b.Trial.Cell) {
				continue
			}
			svc.samples.offer(s)
		}
	})
}
