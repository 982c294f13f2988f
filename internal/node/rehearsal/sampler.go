package rehearsal

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	// A request with a longer body is not sampled, and a longer answer is not compared.
	maxSampleBytes = 1 << 20
	// A route's next sample always has room. Others share maxSampledBytes.
	maxSampledBytes = 16 << 20
	// maxShapes bounds the kinds of path that a route is taken to have, and maxSeen the memory of what has been sampled.
	maxShapes = 32
	maxSeen   = 1 << 16
	// maxStatuses is more than the statuses below 400 that one route has any use for.
	maxStatuses = 8
	// A cell is not sampled twice while this many of its commits would have to be merged for it.
	longTail = 256
	// maxRouteLanes leaves lanes for the other routes when one hangs.
	maxRouteLanes = sampleLanes / 2
	otherRoutes   = "(other routes)"
)

// novelty orders a route's samples. A router that names no routes still has paths of different shapes.
type novelty int

const (
	// newStatus is a route's first sample with its status, and so also its very first.
	newStatus novelty = iota
	newShape
	newCell
	// newInput is for a cell that has been sampled, but not with this URI and in this state.
	newInput
	repeat
)

// room is how many samples of each novelty may wait for a route.
type room [repeat + 1]int

// No trial makes room in a slice of the past, so it has more for what trials would have got to in its time.
var (
	liveRoom = room{newStatus: maxStatuses, newShape: maxShapes, newCell: 256, newInput: 8, repeat: 8}
	pastRoom = room{newStatus: maxStatuses, newShape: maxShapes, newCell: sampleRate, newInput: sampleRate / 2, repeat: 8}
)

// sample is an event that went well on the holder.
type sample struct {
	trial
	// proof must be in before it leaves the node.
	proof engine.Proof
	// status is what the client got, and sum stands for the body, unless it is zero.
	status int
	sum    uint64
	// The sampler sets novelty, and the shape of its path.
	novelty novelty
	shape   string
	// imageless says that its Image has only the cell's Info.
	imageless bool
	// first is what came of its first trial.
	first result
}

func (s *sample) bytes() int {
	switch {
	case s.Request != nil:
		return sched.RequestBytes + len(s.Request.Body)
	case s.written != nil:
		return sched.RequestBytes + int(engine.Tail{*s.written}.Bytes())
	}
	return sched.RequestBytes
}

// sampler keeps the samples that wait for their trials. It gives each route its turn, and within
// a route prefers what has not been tried, so that no volume of other traffic hides a route, a status or a cell.
type sampler struct {
	mu     sync.Mutex
	routes map[string]*routeSamples
	// seen has the cells that have been sampled for each route and shape, and inputs what inputOf gave for the samples.
	seen, inputs seenSet
	room         room
	bytes        int
	// pinned takes the place of maxSampledBytes in a slice of the past.
	pinned *pinnedBytes
}

// seenSet remembers up to maxSeen hashes.
type seenSet map[uint64]bool

func (s seenSet) add(key uint64) {
	if len(s) < maxSeen {
		s[key] = true
	}
}

type routeSamples struct {
	waiting     [repeat + 1][]*sample
	statuses    []int
	shapes      []string
	taken, busy int
}

func newSampler() *sampler {
	return &sampler{routes: map[string]*routeSamples{}, seen: seenSet{}, inputs: seenSet{}, room: liveRoom}
}

func newPastSampler(maxBytes int) *sampler {
	sr := newSampler()
	sr.room, sr.pinned = pastRoom, &pinnedBytes{most: maxBytes, tails: map[string]int{}}
	return sr
}

// tap is how jobs reach a sampler, for as long as that wants them.
type tap struct {
	*sampler
	writes bool
}

// tapped observes a job that may become a sample. A job without a request is a timer's.
type tapped struct {
	*sampler
	request *link.Request
}

// wants reports whether a request's job is worth observing, or a timer's if r is nil.
func (t *tap) wants(r *link.Request) bool {
	switch {
	case r == nil:
		return t.writes
	case len(r.Body) > maxSampleBytes, r.Socket.Op == link.SocketClose:
		return false
	}
	return t.writes || r.Socket.Op != link.SocketSend && (r.Method == http.MethodGet || r.Method == http.MethodHead)
}

// BeforeCommit keeps the cell as it was before a job in which the app has succeeded.
func (t tapped) BeforeCommit(c *kernel.Call, txn engine.Txn, _ *engine.Change) func(any, engine.Proof) {
	if !c.View.AppSucceeded() {
		return nil
	}
	image, ok := txn.Image()
	if !ok {
		return nil
	}
	return func(result any, proof engine.Proof) { t.offer(image, c.View, result, proof) }
}

// offer waits for nothing but mu, which nobody holds for long. A sample for which there is no room is dropped.
func (t tapped) offer(image engine.Image, v *kernel.View, result any, proof engine.Proof) {
	a, _ := result.(reply.Answer)
	if a.Status >= http.StatusBadRequest {
		return
	}
	s := &sample{proof: proof, status: a.Status}
	s.trial = trial{Image: image, Route: v.Event.Kind, Request: t.request, Timer: t.request == nil, Patience: kernel.StuckAfter + 10*v.AppTime()}
	var shape string
	if r := t.request; r != nil && r.Socket.Op == link.SocketSend {
		s.Route = "OnMessage"
	} else if r != nil && r.Errand == 0 {
		s.Route, shape = v.Conduct.Route(), shapeOf(r)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.add(s, shape) || t.request == nil {
		return
	}
	s.Request = t.request.Detached()
	if len(a.Body) <= maxSampleBytes {
		s.sum = xxhash.Sum64(a.Body)
	}
}

// shapeOf is a path without the segments that look like ids.
func shapeOf(r *link.Request) string {
	_, rest := request.SplitURI(r)
	rest, _, _ = strings.Cut(rest[:min(len(rest), 256)], "?")
	segments := strings.Split(rest, "/")
	for i, segment := range segments {
		if strings.ContainsAny(segment, "0123456789") && len(segment) > 2 || strings.Trim(segment, "0123456789") == "" {
			segments[i] = ""
		}
	}
	return strings.Join(segments, "/")
}

// inputOf is equal for samples of the same route and URI in the same state of a cell.
func inputOf(s *sample) uint64 {
	var uri string
	if s.Request != nil {
		uri = s.Request.URI
	}
	return xxhash.Sum64String(s.Route + "\x00" + uri + "\x00" + s.Image.Info.Name + "\x00" + strconv.FormatUint(s.Image.Info.Commit, 10))
}

// add reports whether the sample was kept. The caller has mu.
func (sr *sampler) add(s *sample, shape string) bool {
	if sr.routes[s.Route] == nil && len(sr.routes) >= control.MaxRehearsedRoutes-1 {
		s.Route, shape = otherRoutes, s.Route
	}
	route := sr.routes[s.Route]
	if route == nil {
		route = new(routeSamples)
		sr.routes[s.Route] = route
	}
	kind := repeat
	known := slices.Contains(route.shapes, shape)
	addsShape := !known && len(route.shapes) < maxShapes
	if addsShape {
		kind = newShape
	} else if !known {
		shape = ""
	}
	// Safeguard: the first sample of each route and status.
	if !slices.Contains(route.statuses, s.status) && len(route.statuses) < maxStatuses {
		kind = newStatus
	}
	key := xxhash.Sum64String(s.Route + "\x00" + shape + "\x00" + s.Image.Info.Name)
	if !sr.seen[key] {
		kind = min(kind, newCell)
	}
	input := inputOf(s)
	if !sr.inputs[input] {
		kind = min(kind, newInput)
	}
	if len(route.waiting[kind]) >= sr.room[kind] || kind >= newInput && len(s.Image.Tail) > longTail {
		return false
	}
	if sr.pinned != nil && !sr.pinned.admit(s, kind) || sr.pinned == nil && sr.bytes+s.bytes() > maxSampledBytes && route.first(anySample) != nil {
		return false
	}
	if addsShape {
		route.shapes = append(route.shapes, shape)
	}
	if kind == newStatus {
		route.statuses = append(route.statuses, s.status)
	}
	s.novelty, s.shape = kind, shape
	sr.seen.add(key)
	sr.inputs.add(input)
	route.waiting[kind], sr.bytes = append(route.waiting[kind], s), sr.bytes+s.bytes()
	return true
}

// adopt takes the samples of a slice of the past. It reports false if that lacked bytes for some that a rehearsal would have tried.
func (sr *sampler) adopt(slice *sampler) (whole bool) {
	slice.mu.Lock()
	defer slice.mu.Unlock()
	sr.mu.Lock()
	defer sr.mu.Unlock()
	for kind := range sr.room {
		sr.room[kind] += slice.room[kind]
	}
	for _, route := range slice.routes {
		for _, s := range slices.Concat(route.waiting[:]...) {
			sr.add(s, s.shape)
		}
		clear(route.waiting[:])
	}
	return !slice.pinned.overflowed
}

// forget drops the waiting samples of purged cells.
func (sr *sampler) forget(purged func(cell string) bool) {
	sr.mu.Lock()
	defer sr.mu.Unlock()
	for _, route := range sr.routes {
		for kind, samples := range route.waiting {
			route.waiting[kind] = slices.DeleteFunc(samples, func(s *sample) bool {
				if !purged(s.Image.Info.Name) {
					return false
				}
				sr.bytes -= s.bytes()
				return true
			})
		}
	}
}

// has reports whether a wanted sample waits.
func (sr *sampler) has(wanted func(*sample) bool) bool {
	sr.mu.Lock()
	defer sr.mu.Unlock()
	for _, route := range sr.routes {
		if route.first(wanted) != nil {
			return true
		}
	}
	return false
}

// first returns the oldest of the most novel samples that are wanted, or nil.
func (r *routeSamples) first(wanted func(*sample) bool) *sample {
	for _, samples := range r.waiting {
		if i := slices.IndexFunc(samples, wanted); i >= 0 {
			return samples[i]
		}
	}
	return nil
}

func anySample(*sample) bool { return true }

// take returns the sample that would tell most, of those that are wanted, or nil. The caller must give it to done.
func (sr *sampler) take(wanted func(*sample) bool) *sample {
	sr.mu.Lock()
	defer sr.mu.Unlock()
	var best *sample
	var from *routeSamples
	for _, route := range sr.routes {
		s := route.first(wanted)
		if s == nil || route.busy >= maxRouteLanes {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(s.novelty, best.novelty), cmp.Compare(route.taken, from.taken)) < 0 {
			best, from = s, route
		}
	}
	if best == nil {
		return nil
	}
	from.waiting[best.novelty] = slices.DeleteFunc(from.waiting[best.novelty], func(s *sample) bool { return s == best })
	from.taken, from.busy, sr.bytes = from.taken+1, from.busy+1, sr.bytes-best.bytes()
	return best
}

func (sr *sampler) done(s *sample) {
	sr.mu.Lock()
	defer sr.mu.Unlock()
	sr.routes[s.Route].busy--
}
