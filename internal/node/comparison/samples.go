package comparison

import (
	"bytes"
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/link"
	stored "sluice.dev/sluice/internal/protocol/samples"
)

const (
	// A route has up to maxSorts sorts of sample, besides the first of each ending and largeSize. A sort keeps perSort samples.
	maxSorts, perSort = 32, 4
	// refresh is how often a sort replaces a sample that no round has tried.
	refresh = time.Second
	// A tail of more commits is slow to measure, so a sort that lacks room measures one in each refresh.
	longTail = 256
	// An event with a longer body is not kept.
	maxBodyBytes = 256 << 10
	// Anybody can make up paths, so refused requests can name only the first routes, and paths with users' words a few more.
	maxRefusedRoutes, maxTaggedRoutes = 64, 128
)

// sample is an event, with its cell as the event found it. It does not change once it is kept.
type sample struct {
	route string
	// trial lacks the cell's bytes, which image has. proof, if set, must be in before they leave the node.
	trial sealed.Trial
	image engine.Image
	proof engine.Proof
	// served is how the event ended, if it was real. answerBytes is the length of its answer.
	served      compare.Ending
	answerBytes int
	// wrote says that the real event changed the app's data.
	wrote bool
	// heard has the answers that other cells gave to the real event.
	heard []kernel.Heard
	// lent names the cells that a request was of before it was sent in another's name.
	lent []string
	// stored is set if it is in the store. It then has no image, and no trial until it is fetched.
	stored *stored.Stored
	// inherited says that it has no image, since another node has served it or there was no room. kept is when a node first kept it.
	inherited bool
	kept      time.Time
	bytes     int64
	// outdated says that its trial has a later state of the cell than the event found.
	outdated bool
	// sort is the one that it is kept in.
	sort sortKey
}

// cells names each cell that the sample has something of, its own first.
func (s *sample) cells() []string {
	cells := []string{s.trial.Cell}
	add := func(cell string) {
		if cell != "" && !slices.Contains(cells, cell) {
			cells = append(cells, cell)
		}
	}
	for _, cell := range s.lent {
		add(cell)
	}
	for _, h := range s.heard {
		add(h.Cell)
	}
	if r := s.trial.Request; r != nil && r.Errand == link.Question {
		add(question.AskerOf(r))
	} else if r != nil && r.Errand != 0 {
		parcel, _ := delivery.DecodeParcel(r.Body) // The node has made it itself.
		add(parcel.From)
	}
	return cells
}

// answers returns a transcript that begins with what the real event heard.
func (s *sample) answers(ask question.Source) *question.Transcript {
	var had []question.Exchange
	for _, h := range s.heard {
		had = append(had, question.Exchange{Question: question.Question{To: h.Cell, Payload: h.Question}, Answer: question.Answer{Status: h.Status, Data: h.Answer}})
	}
	return question.NewTranscript(had, ask)
}

// shownRoute is the name under which the sample's findings are counted.
func (s *sample) shownRoute() string { return evidence.WithoutTag(s.route) }

// sortKey is equal for samples that are likely to take the same way through the app.
type sortKey struct {
	served compare.Ending
	wrote  bool
	// storedGroup is set for a stored sample.
	storedGroup uint64
	// parameters stands for the names in the query and in a JSON body. The others are rough sizes.
	parameters         uint64
	body, answer, cell uint8
	// largeSize is set for the migration of a cell that is large, but not too large to be tried. It grows by one as the cell doubles.
	largeSize uint8
}

// largeSizeOf is zero for a small cell.
func largeSizeOf(bytes int64) uint8 {
	if bytes <= smallCellBytes {
		return 0
	}
	return uint8(bits.Len64(uint64(bytes)))
}

func (k sortKey) migratesLarge() bool { return k.largeSize > 0 }

func (s *sample) sortKey() sortKey {
	key := sortKey{served: s.served, wrote: s.wrote, answer: uint8(bits.Len(uint(s.answerBytes))), cell: uint8(bits.Len64(uint64(s.image.Info.Bytes)) / 3)}
	if r := s.trial.Request; r != nil {
		key.body, key.parameters = uint8(bits.Len(uint(len(r.Body)))), keysIn(r.Body)
		_, query, _ := strings.Cut(r.URI, "?")
		for parameter := range strings.SplitSeq(query, "&") {
			name, _, _ := strings.Cut(parameter, "=")
			key.parameters += xxhash.Sum64String(name)
		}
	} else if s.route == migrationsRoute { // Any cell may have data that the others lack.
		key.parameters = xxhash.Sum64String(s.trial.Cell)
	}
	return key
}

// keysIn stands for the set of keys with which a JSON text begins. It is only a hint, and so parses nothing.
func keysIn(text []byte) (set uint64) {
	const looksAt = 512
	for rest := text[:min(len(text), looksAt)]; ; {
		before, after, found := bytes.Cut(rest, []byte(`":`))
		if !found {
			return set
		}
		set, rest = set|1<<(xxhash.Sum64(before[bytes.LastIndexByte(before, '"')+1:])%64), after
	}
}

// slot has a sample, and says whether the present round has taken it.
type slot struct {
	*sample
	taken bool
	// takenBefore says that an earlier round of the same comparison has.
	takenBefore bool
	// spent says that it is a write which the last release that was compared does not do.
	spent bool
	// offered says that the leader has stored it, or turned it down.
	offered bool
}

// sort has samples of one sortKey, the oldest first.
type sort struct {
	slots []slot
	shape uint32
	// filled is when it last kept a sample, and crowded when one last lacked room.
	filled, crowded time.Time
	// taken counts what the present round has.
	taken int
	// due is the account of its shape, if the present round must try that.
	due string
	// stored is one of its samples, if those are stored.
	stored *stored.Stored
}

func (so *sort) isWaiting() bool {
	return slices.ContainsFunc(so.slots, func(s slot) bool { return !s.taken })
}

// rank is least for the sort that is next in its route. The node's own may cover a stored one.
func (so *sort) rank(spent ledger) int {
	switch {
	case !so.isDue(spent):
		return so.taken
	case so.stored != nil:
		return -1
	}
	return -2
}

// spare returns the slot that a cell's new sample should have, which is one past the last if there is room, or -1.
func (so *sort) spare(cell string, now time.Time) int {
	taken := slices.IndexFunc(so.slots, func(s slot) bool { return s.taken })
	same := slices.IndexFunc(so.slots, func(s slot) bool { return s.trial.Cell == cell })
	switch {
	case same >= 0 && (so.slots[same].taken || now.Sub(so.filled) >= refresh):
		return same
	case same >= 0:
		return -1
	case len(so.slots) < perSort:
		return len(so.slots)
	case taken < 0 && now.Sub(so.filled) >= refresh:
		return 0
	}
	return taken
}

type route struct {
	sorts map[sortKey]*sort
}

func (r *route) sortOf(name string, key sortKey) *sort {
	if r.sorts[key] == nil {
		r.sorts[key] = &sort{shape: shapeOf(name, key)}
	}
	return r.sorts[key]
}

// isFull reports whether the route has room for no more sorts. Those of stored samples take none.
func (r *route) isFull() bool {
	count := 0
	for key := range r.sorts {
		if key.storedGroup == 0 {
			count++
		}
	}
	return count >= maxSorts
}

// first returns one of the route's samples, or nil.
func (r *route) first() *sample {
	for _, so := range r.sorts {
		if len(so.slots) > 0 {
			return so.slots[0].sample
		}
	}
	return nil
}

// isNeededIn reports whether a sample is kept even without room. It must be its route's first, and either a round's own or a small request.
func (s *sample) isNeededIn(r *route) bool {
	return (s.served == "" || s.isSmallRequest()) && r.first() == nil
}

// samples keeps a few of each sort, so that no volume of other traffic hides a route, a status, a parameter or a size.
type samples struct {
	// Samples share half of maxBytes. The first of each sort may use the rest.
	maxBytes int64

	mu     sync.Mutex
	routes map[string]*route
	bytes  int64
	// crowded says that one of the app's own routes has had no room.
	crowded bool
}

func (all *samples) isCrowded() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.crowded
}

// offer keeps a copy of s if there is room. It waits for nothing but mu.
func (all *samples) offer(s sample) {
	key, now := s.sortKey(), time.Now()
	if size := s.image.Info.Bytes; s.route == migrationsRoute && size <= all.maxBytes {
		key.largeSize = largeSizeOf(size)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	so := all.sortOf(&s, key)
	at := so.spare(s.trial.Cell, now)
	needed := len(so.slots) == 0 && s.isNeededIn(all.routes[s.route])
	if at < 0 || !needed && len(s.image.Tail) > longTail && now.Sub(so.crowded) < refresh {
		return
	}
	const besidesBodies = 2 << 10
	s.bytes = besidesBodies + s.image.Tail.Bytes()
	if r := s.trial.Request; r != nil {
		s.bytes += int64(len(r.Body))
	}
	for _, h := range s.heard {
		s.bytes += int64(len(h.Question) + len(h.Answer))
	}
	total := all.bytes + s.bytes
	if at < len(so.slots) {
		total -= so.slots[at].bytes
	}
	switch tail := s.image.Tail.Bytes; {
	case total <= all.maxBytes && (total <= all.maxBytes/2 || total <= all.bytes || len(so.slots) == 0):
	case !needed && s.route != migrationsRoute:
		so.crowded = now
		return
	case s.served != "" || s.route == migrationsRoute: // The request or migration will meet its cell as that is by then.
		total, s.bytes = total-tail(), s.bytes-tail()
		s.image, s.proof, s.inherited = engine.Image{}, nil, true
	}
	if at < len(so.slots) {
		so.slots = slices.Delete(so.slots, at, at+1)
	}
	kept := s
	kept.kept = cmp.Or(s.kept, now)
	if r := s.trial.Request; r != nil {
		kept.trial.Request = r.Detached()
	}
	so.slots, so.filled, all.bytes = append(so.slots, slot{sample: &kept}), now, total
}

// sortOf renames the sample's route if there are too many. The caller has mu.
func (all *samples) sortOf(s *sample, key sortKey) *sort {
	switch count := len(all.routes); {
	case all.routes[s.route] != nil:
	case s.served.Refuses() && count >= maxRefusedRoutes, count >= maxTaggedRoutes && s.route != s.shownRoute():
		s.route = compare.OtherRoutes
	case count >= compare.MaxRoutes:
		s.route, all.crowded = compare.OtherRoutes, true
	}
	r := all.routeOf(s.route)
	if r.sorts[key] == nil && r.isFull() {
		key = sortKey{served: key.served, wrote: key.wrote, largeSize: key.largeSize}
	}
	s.sort = key
	return r.sortOf(s.route, key)
}

// routeOf needs mu.
func (all *samples) routeOf(name string) *route {
	if all.routes == nil {
		all.routes = map[string]*route{}
	}
	if all.routes[name] == nil {
		all.routes[name] = &route{sorts: map[sortKey]*sort{}}
	}
	return all.routes[name]
}

// ledger is the time that each route has had in a set, from all of its holders.
type ledger = map[string]time.Duration

// account is a sample's in the ledger. A route's refusals have one of their own, so that they take no turn from its other samples.
func account(route string, served compare.Ending) string {
	if served.Refuses() {
		return route + " (refused)"
	}
	return route
}

// next returns the least tried sort of the route that has had the least time, or nil if no sample is left. The caller has mu.
func (all *samples) next(spent ledger, onlyUntried bool) (best *sort) {
	var least time.Duration
	for name, r := range all.routes {
		for key, so := range r.sorts {
			name := account(name, key.served)
			if onlyUntried && spent[name] > 0 && !so.isDue(spent) {
				continue
			}
			if so.isWaiting() && (best == nil || cmp.Or(cmp.Compare(spent[name], least), cmp.Compare(so.rank(spent), best.rank(spent))) < 0) {
				least, best = spent[name], so
			}
		}
	}
	return best
}

// has reports whether take would return a sample.
func (all *samples) has(spent ledger, onlyUntried bool) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.next(spent, onlyUntried) != nil
}

// take returns a sample of the next sort, or nil.
func (all *samples) take(spent ledger, onlyUntried bool) *sample {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.next(spent, onlyUntried).take()
}

// take returns the newest sample that waits, or nil if the sort is. Those that an earlier round has taken come last.
func (so *sort) take() *sample {
	if so == nil {
		return nil
	}
	at := -1
	for i, s := range slices.Backward(so.slots) {
		if !s.taken && (at < 0 || so.slots[at].takenBefore && !s.takenBefore) {
			at = i
		}
	}
	so.slots[at].taken = true
	so.taken++
	return so.slots[at].sample
}

// takeOwn marks a sample as taken, if it is still kept.
func (all *samples) takeOwn(s *sample) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if r := all.routes[s.route]; r != nil && r.sorts[s.sort] != nil {
		so := r.sorts[s.sort]
		if at := slices.IndexFunc(so.slots, func(had slot) bool { return had.sample == s }); at >= 0 && !so.slots[at].taken {
			so.slots[at].taken = true
			so.taken++
		}
	}
}

// mark changes a sample's slot, if it still has one.
func (all *samples) mark(s *sample, change func(*slot)) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if r := all.routes[s.route]; r != nil && r.sorts[s.sort] != nil {
		slots := r.sorts[s.sort].slots
		if at := slices.IndexFunc(slots, func(had slot) bool { return had.sample == s }); at >= 0 {
			change(&slots[at])
		}
	}
}

// onePerSort returns a sample of each.
func (all *samples) onePerSort() (found []*sample) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, r := range all.routes {
		for _, so := range r.sorts {
			if len(so.slots) > 0 {
				found = append(found, so.slots[0].sample)
			}
		}
	}
	return found
}

// hasRoute reports whether a route has a sample.
func (all *samples) hasRoute(name string) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.routes[name] != nil && all.routes[name].first() != nil
}

// reads returns up to so many requests that only read and were served, each of another route. The cell may be empty for any.
func (all *samples) reads(cell string, most int) (found []*sample) {
	all.mu.Lock()
	defer all.mu.Unlock()
	wanted := func(s slot) bool {
		return s.trial.Task == sealed.Replay && sealed.IsRead(s.trial.Request) && s.served.Works() && (cell == "" || s.trial.Cell == cell)
	}
	for _, r := range all.routes {
		for _, so := range r.sorts {
			if i := slices.IndexFunc(so.slots, wanted); i >= 0 && len(found) < most {
				found = append(found, so.slots[i].sample)
				break
			}
		}
	}
	return found
}

// headStart returns a ledger by which some shown routes and some shapes have had a trial.
func (all *samples) headStart(shown []string, shapes []uint32) ledger {
	all.mu.Lock()
	defer all.mu.Unlock()
	spent := ledger{}
	for _, shape := range shapes {
		spent[shapeAccount(shape)] = time.Nanosecond
	}
	for name := range all.routes {
		if slices.Contains(shown, name) { // A name with a tag stands for only one of the paths that are shown alike.
			spent[name], spent[account(name, "400")] = time.Nanosecond, time.Nanosecond
		}
	}
	return spent
}

// dropMade drops the samples that rounds have made.
func (all *samples) dropMade() { all.drop(func(s *sample) bool { return s.served == "" }) }

// beginRound forgets which samples the last round has taken. resumes says that it was of the same comparison.
func (all *samples) beginRound(resumes bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, r := range all.routes {
		for _, so := range r.sorts {
			so.taken, so.due = 0, ""
			for i, s := range so.slots {
				so.slots[i].taken, so.slots[i].takenBefore = false, resumes && (s.taken || s.takenBefore)
			}
		}
	}
}

func (all *samples) drop(unwanted func(*sample) bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, r := range all.routes {
		for _, so := range r.sorts {
			so.slots = slices.DeleteFunc(so.slots, func(s slot) bool {
				if unwanted(s.sample) {
					all.bytes -= s.bytes
					return true
				}
				return false
			})
		}
		maps.DeleteFunc(r.sorts, func(_ sortKey, so *sort) bool { return len(so.slots) == 0 })
	}
	maps.DeleteFunc(all.routes, func(_ string, r *route) bool { return len(r.sorts) == 0 })
}

// isKept reports whether an event can be a sample. Nil stands for a timer.
func isKept(r *link.Request) bool {
	return r == nil || len(r.Body) <= maxBodyBytes && r.Socket.Op != link.SocketClose && r.Socket.Op != link.SocketConfirm
}
