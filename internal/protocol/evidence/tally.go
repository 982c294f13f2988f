package evidence

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Call is one run of the app's code.
type Call struct {
	Work Work
	// Route is what the app or its router named it, if anything. Method and Path are a request's.
	Route, Method, Path string
	Cell                string
	// Mount is the pattern of Path's first segments, if a route of the fleet file has matched those.
	Mount string
	// Vocabulary says what of Path may be in the route's name. Nil has no words.
	Vocabulary Vocabulary
	// At is when it ended, on a clock that starts with the node, and Took its time in the app.
	At, Took time.Duration
	Ending   Ending
	// SentBy, unless zero, is a later release than the node's, whose cell Sender has sent this mail.
	SentBy int
	Sender string
	// Line describes a fault, for Example.
	Line string
}

// Ending is how a call went.
type Ending uint8

// The endings. A call that hangs is counted then, and not again when it ends.
const (
	Success Ending = iota
	Rejection
	Failure
	Hang
	// Refusal is Sluice's own, for a limit that is on trial. It counts as a failure.
	Refusal
)

// Tally counts a node's calls. It is safe for concurrent use. A call that goes well
// costs no allocation and takes no lock that calls in other cells are likely to want.
type Tally struct {
	// routes is replaced, never changed.
	routes atomic.Pointer[[Works]map[string]*counter]
	totals [Works]*counter
	pasts  pasts
	// returned is nil until Stay is called.
	returned atomic.Pointer[returned]
	// full says that there is no room for another route, and fullOfGuesses for another that is named after a path.
	full, fullOfGuesses atomic.Bool
	// faults counts the calls that went wrong, in any series.
	faults [Faults]atomic.Uint64
	// tried has the Limits that are on trial.
	tried atomic.Uint32
	// first is when the first call began.
	first earliest

	// mu guards what follows, replacing routes, and what each counter keeps for reports.
	mu sync.Mutex
	// all has the totals, and then the routes in the order in which they were first seen.
	all     []*counter
	guessed int
	version uint64
}

// counter is one series.
type counter struct {
	key     Key
	hash    uint32
	guessed bool
	// cells counts those that have had a call, and succeeded is about when one last went well.
	succeeded atomic.Int64
	cells     atomic.Uint64
	latency   [timings][Buckets]atomic.Uint64
	hung      atomic.Uint64
	refused   atomic.Uint64
	faults    [Faults]faultCounter
	opening   opening

	// reported is the series as of the version changed.
	reported Counts
	changed  uint64
}

type faultCounter struct {
	hits, spread            atomic.Uint64
	chronic, echoes, broken shareCounter
	example                 atomic.Pointer[Example]
	// changed is the version at which hits last did.
	changed uint64
}

type shareCounter struct{ hits, of atomic.Uint64 }

func (s *shareCounter) add(counts, hit bool) {
	if counts {
		if s.of.Add(1); hit {
			s.hits.Add(1)
		}
	}
}

func (s *shareCounter) read() Share { return Share{s.hits.Load(), s.of.Load()} }

// NewTally returns an empty tally.
func NewTally() *Tally {
	t := &Tally{}
	t.routes.Store(&[Works]map[string]*counter{})
	for w := range Works {
		t.totals[w] = t.begin(Key{Work: w})
	}
	return t
}

func (t *Tally) begin(key Key) *counter {
	c := &counter{key: key, hash: uint32(xxhash.Sum64String(key.String()))}
	t.all = append(t.all, c)
	return c
}

// Add counts a call.
func (t *Tally) Add(c *Call) {
	// These rise last, so that a later Report has every fault that Faults has shown.
	if c.Ending == Rejection {
		defer t.faults[Rejected].Add(1)
	} else if c.Ending >= Failure {
		defer t.faults[Failed].Add(1)
	}
	cell := keyspace.HashOf(c.Cell)
	t = t.tallyOf(cell)
	if c.SentBy != 0 && t.addAhead(cell, c) {
		return
	}
	t.first.note(c.At - c.Took)
	t.count(t.totals[c.Work], cell, c)
	if route := t.route(c); route != nil {
		t.count(route, cell, c)
	}
}

// Faults counts the calls that have had each fault.
func (t *Tally) Faults() [Faults]uint64 {
	return [Faults]uint64{Failed: t.faults[Failed].Load(), Rejected: t.faults[Rejected].Load()}
}

// route returns nil for a call that counts only towards its kind of work.
func (t *Tally) route(c *Call) *counter {
	var buffer [maxRouteBytes + 16]byte
	name, guessed := appendRoute(buffer[:0], c)
	known := t.routes.Load()[c.Work]
	// The router has not said where a request that hangs or is too large went. One that it turns away may be for a route that it has lost.
	if guessed && (c.Ending >= Hang || c.Ending == Rejection) {
		if route := likeliest(known, c.Method, c.Path); route != nil {
			return route
		}
	}
	if route := known[string(name)]; route != nil || len(name) == 0 || guessed && c.Ending == Rejection {
		return route
	}
	if t.full.Load() || guessed && t.fullOfGuesses.Load() {
		return nil
	}
	return t.open(Key{c.Work, string(name)}, guessed)
}

// open returns a route's counter, or nil if there is no room for another.
func (t *Tally) open(key Key, guessed bool) *counter {
	t.mu.Lock()
	defer t.mu.Unlock()
	routes := *t.routes.Load()
	if c := routes[key.Work][key.Route]; c != nil || t.full.Load() || guessed && t.fullOfGuesses.Load() {
		return c
	}
	c := t.begin(key)
	if c.guessed = guessed; guessed {
		t.guessed++
	}
	t.full.Store(len(t.all) == MaxSeries)
	t.fullOfGuesses.Store(t.guessed == maxGuessed)
	more := map[string]*counter{key.Route: c}
	maps.Copy(more, routes[key.Work])
	routes[key.Work] = more
	t.routes.Store(&routes)
	return c
}

func (t *Tally) count(s *counter, cell keyspace.Hash, c *Call) {
	hits, bucket := [Faults]bool{Failed: c.Ending >= Failure, Rejected: c.Ending == Rejection}, BucketOf(c.Took)
	p, shelf := t.pasts.lock(cell, s.hash)
	sorted, timed := p.note(hits, bucket, c.At, s.cells.Load() <= fewCells && c.At-time.Duration(s.succeeded.Load()) >= brokenAfter)
	shelf.Unlock()

	s.opening.note(c)
	if second := int64(c.At.Truncate(time.Second)); c.Ending == Success && s.succeeded.Load() != second {
		s.succeeded.Store(second)
	}

	if s.latency[timed][bucket].Add(1); timed == first {
		s.cells.Add(1)
	}
	if c.Ending == Hang {
		s.hung.Add(1)
	}
	if c.Ending == Refusal {
		s.refused.Add(1)
	}
	for f, how := range sorted {
		counts := &s.faults[f]
		counts.chronic.add(how.chronic, hits[f])
		counts.echoes.add(how.echo, hits[f])
		counts.broken.add(how.tried, false)
		if how.broken {
			counts.broken.hits.Add(1)
		}
		if !hits[f] {
			continue
		}
		if counts.hits.Add(1); !how.chronic {
			counts.show(c)
		}
	}
}

// show makes a call the example of a fault. Of two at once, one may be lost.
func (f *faultCounter) show(c *Call) {
	var cells []string
	if last := f.example.Load(); last != nil {
		if last.Cells[0] != c.Cell {
			f.spread.Add(1)
		} else if last.Line == c.Line {
			return
		}
		cells = slices.DeleteFunc(slices.Clone(last.Cells), func(cell string) bool { return cell == c.Cell })
	}
	line := c.Line
	if len(line) > sentLineBytes { // Part of a word may be part of a secret, which could not be masked.
		line = line[:strings.LastIndexByte(line[:sentLineBytes], ' ')+1]
	}
	cells = slices.Insert(cells[:min(len(cells), ExampleCells-1)], 0, strings.Clone(c.Cell))
	f.example.Store(&Example{cells, strings.Clone(line)})
}

// Report returns the series that have changed since a version, or all that have had a call if that is zero.
// Stuck has the calls that were counted as hangs and still run.
func (t *Tally) Report(known uint64, stuck []Call) Report {
	stuckIn := map[*counter]uint64{}
	for i := range stuck {
		in := t.tallyOf(keyspace.HashOf(stuck[i].Cell))
		stuckIn[in.totals[stuck[i].Work]]++
		stuckIn[in.route(&stuck[i])]++
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	series := t.changes(known, stuckIn)
	r := Report{Version: t.version, Series: series, WarmUp: t.warmUp()}
	if part := t.returned.Load(); part != nil {
		part.mu.Lock()
		defer part.mu.Unlock()
		r.Returned = &Returned{part.release, part.changes(known, stuckIn)}
	}
	return r
}

// changes begins the next version, and returns the series that have changed since another. The caller has mu.
func (t *Tally) changes(known uint64, stuckIn map[*counter]uint64) (series []Series) {
	t.version++
	examples := 0
	for i := range t.all {
		c := t.all[(i+int(t.version))%len(t.all)] // Each gets its turn to be first in line for an example.
		c.read(stuckIn[c], t.version)
		if c.changed <= known {
			continue
		}
		s := Series{Key: c.key, Counts: c.reported}
		for f := range Faults {
			if e := c.faults[f].example.Load(); e != nil && c.faults[f].changed > known && examples < examplesPerReport {
				s.Examples[f], examples = *e, examples+1
			}
		}
		series = append(series, s)
	}
	return series
}

// read brings reported up to date. Parts are read before their wholes, so that they never outnumber them.
func (c *counter) read(stuck, version uint64) {
	now := Counts{Stuck: stuck, Hung: c.hung.Load(), Refused: c.refused.Load()}
	for i := range c.faults {
		f := &c.faults[i]
		if now.Faults[i] = (FaultCounts{f.hits.Load(), f.spread.Load(), f.chronic.read(), f.echoes.read(), f.broken.read()}); now.Faults[i].Hits != c.reported.Faults[i].Hits {
			f.changed = version
		}
	}
	for i := range Buckets {
		now.Slowed[i] = c.latency[slowed][i].Load()
		repeats := now.Slowed[i] + c.latency[asBefore][i].Load()
		now.Latency[i] = repeats + c.latency[first][i].Load()
		now.Repeats, now.Calls = now.Repeats+repeats, now.Calls+now.Latency[i]
	}
	if now != c.reported {
		c.reported, c.changed = now, version
	}
}

// History is what a node hands on with some ranges: how their cells have done, and the routes that it has served.
type History struct {
	Named   []Key  `json:"named"`
	Guessed []Key  `json:"guessed"`
	Cells   []byte `json:"cells"`
}

// History returns that of some ranges. rollsBack says that a rollback is taking them from this node's release.
func (t *Tally) History(ranges []keyspace.Range, rollsBack bool) (h History) {
	leaving := setOf(ranges)
	h.Cells = t.pasts.export(func(cell keyspace.Hash) bool { return leaving.has(cell) && t.tallyOf(cell) == t }, rollsBack)
	if part := t.returned.Load(); part != nil {
		h.Cells = append(h.Cells, part.pasts.export(leaving.has, rollsBack)...)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.all[Works:] {
		c.read(c.reported.Stuck, t.version+1)
		switch {
		case c.key.SentBy() != 0:
		case c.reported.Succeeded() == 0: // So a route that is gone is forgotten after one release.
		case c.guessed:
			h.Guessed = append(h.Guessed, c.key)
		default:
			h.Named = append(h.Named, c.key)
		}
	}
	return h
}

// Inherit takes in another node's History.
func (t *Tally) Inherit(h History) {
	for i, key := range slices.Concat(h.Named, h.Guessed) {
		if key.Work < Works && key.Route != "" {
			t.open(key, i >= len(h.Named))
		}
	}
	if part := t.returned.Load(); part != nil { // Cells that come now count there.
		part.Inherit(h)
		return
	}
	t.pasts.inherit(h.Cells)
}
