// Package evidence is how an app has behaved on one node, in the detail that a release is judged by:
// by kind of work, by route, and with each cell's past taken into account. A node keeps a Tally,
// and its reports carry the Series. It does no I/O.
package evidence

import (
	"encoding/json"
	"strings"
	"time"
	"unicode"
)

// Work is a kind of work.
type Work uint8

// The kinds of work.
const (
	Requests Work = iota
	Messages
	Timers
	Tasks
	Mail
	// Migrations has only failures. Its routes are the migrations' numbers, from 1.
	Migrations
	// Invariants has only failures: writes after which a cell fails App.Check. Its routes say what wrote.
	Invariants
	Works
)

func (w Work) String() string {
	return [Works]string{"requests", "socket messages", "timers", "tasks", "mail deliveries", "migrations", "checks of writes"}[w]
}

// Key names a series. With no Route it is all work of a kind, that of its routes included.
type Key struct {
	Work  Work   `json:"w,omitempty"`
	Route string `json:"r,omitempty"`
}

// String describes the calls of a series, such as "requests to GET /notes".
func (k Key) String() string {
	switch {
	case k.Route == "":
		return k.Work.String()
	case k.Work == Requests:
		return "requests to " + k.Route
	}
	return k.Work.String() + " in " + k.Route
}

const stepsPrefix = "Step of "

// StepsOf returns the route, among Tasks, of the steps of a run's function.
func StepsOf(function string) string { return stepsPrefix + function }

// IsSteps reports whether the series has a route from StepsOf.
func (k Key) IsSteps() bool { return k.Work == Tasks && strings.HasPrefix(k.Route, stepsPrefix) }

// Fault is a way in which a call can go wrong.
type Fault uint8

// The faults.
const (
	// Failed is a 5xx, an error, a panic, a handler that has run for over HungAfter, or a refusal for a limit that is on trial.
	Failed Fault = iota
	// Rejected is a 4xx, or an event that the app has no function for.
	Rejected
	Faults
)

// HungAfter is how long the app's code may run before its call counts as failed.
const HungAfter = 2 * time.Second

// Buckets is the length of a Histogram.
const Buckets = 20

// Histogram counts calls by their time in the app.
type Histogram [Buckets]uint64

// MarshalJSON leaves out the empty buckets at the end, which a reader fills in. They were a third of the values in a report.
func (h Histogram) MarshalJSON() ([]byte, error) {
	used := Buckets
	for used > 0 && h[used-1] == 0 {
		used--
	}
	return json.Marshal(h[:used])
}

// Bound is the longest time counted in bucket i. The last bucket also has all longer ones.
func Bound(i int) time.Duration { return 64 * time.Microsecond << i }

// BucketOf returns the bucket that a time is counted in.
func BucketOf(took time.Duration) (bucket int) {
	for bucket < Buckets-1 && took > Bound(bucket) {
		bucket++
	}
	return bucket
}

// Counts sums up the calls of one series. Every number but Stuck runs from the node's start.
type Counts struct {
	Calls  uint64              `json:"n,omitempty"`
	Faults [Faults]FaultCounts `json:"f,omitzero"`
	// Hung counts the failures that were hangs, and Stuck those of them that still run.
	Hung  uint64 `json:"h,omitempty"`
	Stuck uint64 `json:"s,omitempty"`
	// Refused counts the failures that were refusals.
	Refused uint64 `json:"u,omitempty"`
	// Latency has every call. Repeats leaves out each cell's first on the node, which finds cold caches.
	// Slowed has the Repeats, less those that took about as long as their cell did before it came.
	Latency Histogram `json:"l,omitzero"`
	Repeats uint64    `json:"p,omitempty"`
	Slowed  Histogram `json:"d,omitzero"`
}

// FaultCounts is the part of Counts that concerns one fault.
type FaultCounts struct {
	// Hits counts every call with the fault.
	Hits uint64 `json:"n,omitempty"`
	// Spread counts those, chronic ones aside, that were in another cell than the one before.
	Spread uint64 `json:"s,omitempty"`
	// Chronic is the calls in cells that came to the node with the fault, and have not got over it.
	Chronic Share `json:"c,omitzero"`
	// Echoes is those, and the calls in cells that have had the fault lately. They say little that is new.
	Echoes Share `json:"e,omitzero"`
	// Broken is out of the cells that worked before they came and have had a few calls since.
	// Its hits have had the fault at every one of them, for some seconds.
	Broken Share `json:"b,omitzero"`
}

// Share is some out of a number.
type Share struct {
	Hits uint64 `json:"h,omitempty"`
	Of   uint64 `json:"n,omitempty"`
}

// Plus returns the sum of two shares.
func (s Share) Plus(more Share) Share { return Share{s.Hits + more.Hits, s.Of + more.Of} }

// Rate is zero for a share of nothing.
func (s Share) Rate() float64 { return float64(min(s.Hits, s.Of)) / float64(max(s.Of, 1)) }

// Since returns what was counted after an earlier reading. A number that went back counts for nothing.
func (c Counts) Since(earlier Counts) Counts {
	c.combine(&earlier, func(now, then uint64) uint64 { return now - min(now, then) })
	return c
}

// Plus returns the sum of two counts.
func (c Counts) Plus(more Counts) Counts {
	c.combine(&more, func(a, b uint64) uint64 { return a + b })
	c.Stuck += more.Stuck
	return c
}

func (c *Counts) combine(other *Counts, f func(a, b uint64) uint64) {
	share := func(a, b Share) Share { return Share{f(a.Hits, b.Hits), f(a.Of, b.Of)} }
	c.Calls, c.Hung, c.Repeats = f(c.Calls, other.Calls), f(c.Hung, other.Hung), f(c.Repeats, other.Repeats)
	c.Refused = f(c.Refused, other.Refused)
	for i, b := range other.Faults {
		a := c.Faults[i]
		c.Faults[i] = FaultCounts{f(a.Hits, b.Hits), f(a.Spread, b.Spread), share(a.Chronic, b.Chronic), share(a.Echoes, b.Echoes), share(a.Broken, b.Broken)}
	}
	for i := range Buckets {
		c.Latency[i], c.Slowed[i] = f(c.Latency[i], other.Latency[i]), f(c.Slowed[i], other.Slowed[i])
	}
}

// Raw is the share of calls that had a fault, leaving out the cells that always did.
func (c *Counts) Raw(f Fault) Share { return c.without(f, c.Faults[f].Chronic) }

// Fair is the share of calls that had a fault, leaving out echoes. One cell, however busy, adds few hits to it.
func (c *Counts) Fair(f Fault) Share { return c.without(f, c.Faults[f].Echoes) }

func (c *Counts) without(f Fault, part Share) Share {
	of := c.Calls - min(c.Calls, part.Of)
	return Share{min(c.Faults[f].Hits-min(c.Faults[f].Hits, part.Hits), of), of}
}

// WithChronic returns the counts as if no cell had come to its node with a fault.
func (c Counts) WithChronic() Counts {
	for i := range c.Faults {
		f := &c.Faults[i]
		f.Echoes = Share{f.Echoes.Hits - min(f.Echoes.Hits, f.Chronic.Hits), f.Echoes.Of - min(f.Echoes.Of, f.Chronic.Of)}
		f.Spread, f.Chronic = f.Spread+f.Chronic.Hits, Share{}
	}
	return c
}

// Cells counts the cells that have had a call. One that its node has forgotten counts again.
func (c *Counts) Cells() uint64 { return c.Calls - min(c.Calls, c.Repeats) }

// Succeeded counts the calls that had no fault.
func (c *Counts) Succeeded() uint64 {
	return c.Calls - min(c.Calls, c.Faults[Failed].Hits+c.Faults[Rejected].Hits)
}

// Series is one line of a report.
type Series struct {
	Key
	Counts
	// Examples has one for each fault that has occurred since the series was last reported.
	Examples [Faults]Example `json:"x,omitzero"`
}

// Example shows where a fault has occurred lately.
type Example struct {
	Cells []string `json:"c,omitempty"`
	// Line is what the node logged. It may hold secrets, but has nothing of the request.
	Line string `json:"l,omitempty"`
}

// Report is a node's evidence.
type Report struct {
	// Version changes whenever a series does. Series leaves out those that have not changed since the version that the caller knows.
	Version uint64   `json:"version"`
	Series  []Series `json:"series,omitempty"`
	// Returned is set once the node has taken a rollback's number. Its calls are not among those of Series.
	Returned *Returned `json:"returned,omitempty"`
	// Migrations is how many the app has.
	Migrations int `json:"migrations,omitempty"`
	// WarmUp is how long after the node's first call some series still failed or hung, before it began to work.
	WarmUp time.Duration `json:"warmUp,omitempty"`
}

// The bounds on a report.
const (
	MaxRoutes    = 64
	MaxSeries    = MaxRoutes + int(Works)
	ExampleCells = 3
	// examplesPerReport keeps a release that fails everywhere within the size of a preview's report.
	examplesPerReport = 8
	maxRouteBytes     = 100
	// A line is sent longer than it is shown, so that it can be masked before it is cut.
	sentLineBytes, shownLineBytes = 1000, 240
	// maxCount is more than a node can count, and leaves room to add up reports.
	maxCount = 1 << 48
)

// Clean makes a report from code that is not trusted fit to keep and to show. Mask hides secrets.
func (r *Report) Clean(mask func(string) string) {
	if r.Series = cleanSeries(r.Series, mask); r.Returned != nil {
		r.Returned.Series = cleanSeries(r.Returned.Series, mask)
	}
}

func cleanSeries(series []Series, mask func(string) string) []Series {
	kept := series[:0]
	for _, s := range series {
		if s.Work >= Works || len(kept) == MaxSeries {
			continue
		}
		s.Route, s.Stuck = Printable(mask(s.Route), maxRouteBytes), min(s.Stuck, maxCount)
		s.combine(&Counts{}, func(n, _ uint64) uint64 { return min(n, maxCount) })
		for i, e := range s.Examples {
			s.Examples[i] = e.Clean(mask)
		}
		kept = append(kept, s)
	}
	return kept
}

// Clean is Report.Clean for one example.
func (e Example) Clean(mask func(string) string) Example {
	clean := Example{Line: Printable(mask(e.Line), shownLineBytes)}
	for _, cell := range e.Cells[:min(len(e.Cells), ExampleCells)] {
		clean.Cells = append(clean.Cells, Printable(mask(cell), maxRouteBytes))
	}
	return clean
}

// Printable returns text as one line of about limit bytes at most, with nothing that a terminal would act on.
func Printable(text string, limit int) string {
	if len(text) > limit {
		text = strings.ToValidUTF8(text[:limit], "") + "…"
	}
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, text)
}
