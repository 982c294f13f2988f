// Package chart keeps a fleet's last hour of traffic by release, and each release's totals, for the dashboard. It does no I/O, and nothing is decided by it.
package chart

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/routes"
)

// A chart has a point for each Step in which a release had traffic, and goes back for Span.
const Step, Span = 10 * time.Second, time.Hour

// Figures sums up what some of a release's users have met.
type Figures struct {
	// Requests counts users' requests and socket messages. Errors counts those that failed, and Refused those among them that Sluice did not serve.
	Requests uint64 `json:"requests"`
	Errors   uint64 `json:"errors"`
	Refused  uint64 `json:"refused,omitempty"`
	// P50 and P99 are upper bounds on how long gateways waited for the release's nodes, or zero.
	P50 time.Duration `json:"p50"`
	P99 time.Duration `json:"p99"`
}

// Point is what one release did in one step.
type Point struct {
	// Began is the step's first Unix second.
	Began   int64 `json:"began"`
	Release int   `json:"release"`
	Figures
}

// Total is what one release has done, from its first second with traffic until its last.
type Total struct {
	Release int   `json:"release"`
	From    int64 `json:"from"`
	Until   int64 `json:"until"`
	Figures
	// Waits counts those that the quantiles rest on.
	Waits uint64        `json:"waits"`
	P90   time.Duration `json:"p90"`
}

// Traffic is a chart as it is drawn. Times are in Unix seconds.
type Traffic struct {
	// Since is when leaders began to count, and Until when one last did.
	Since       int64   `json:"since"`
	Until       int64   `json:"until"`
	StepSeconds int     `json:"stepSeconds"`
	Points      []Point `json:"points"`
	// Releases has, in order, those in the fleet's history that have had traffic.
	Releases []Total `json:"releases"`
}

// Node is what is known of one at some moment.
type Node struct {
	Name    string
	Release int
	// New says that this leader is known to have started it.
	New bool
	// Total counts the requests that it has served since it started. Its hits are the errors.
	Total evidence.Share
}

// tally is what figures are made from.
type tally struct {
	From   int64             `json:"from"`
	Until  int64             `json:"until"`
	Served evidence.Share    `json:"served"`
	Met    routes.Experience `json:"met"`
}

// plus leaves t unchanged.
func (t tally) plus(other tally) tally {
	t.From, t.Until = min(cmp.Or(t.From, other.From), cmp.Or(other.From, t.From)), max(t.Until, other.Until)
	t.Served = evidence.Share{Of: t.Served.Of + other.Served.Of, Hits: t.Served.Hits + other.Served.Hits}
	t.Met.Waits = maps.Clone(t.Met.Waits)
	t.Met.Merge(other.Met)
	return t
}

func (t tally) figures() Figures {
	refused := t.Met.Refused
	return Figures{t.Served.Of + refused, t.Served.Hits + refused, refused, t.Met.Waits.Quantile(0.5), t.Met.Waits.Quantile(0.99)}
}

// Saved is what a leader leaves to the next.
type Saved struct {
	Since  int64         `json:"since"`
	Points []Point       `json:"points"`
	Totals map[int]tally `json:"totals"`
}

// Chart is one fleet's. Its zero value is empty.
type Chart struct {
	kept  Saved
	until int64
	// nodes has each node's total at the last moment, and step each release's tally in the last step.
	nodes map[string]evidence.Share
	step  map[int]tally
}

func stepOf(second int64) int64 { return second - second%int64(Step/time.Second) }

// Add takes in a later moment, and reports whether there has been traffic. Met has what gateways have told since the last one, by release.
// Unless a node is new, what it did before it was first seen is left out, since that may have been at any time.
func (c *Chart) Add(now time.Time, nodes []Node, met map[int]routes.Experience) bool {
	second, news := now.Unix(), map[int]tally{}
	if c.step == nil || stepOf(second) != stepOf(c.until) {
		c.step = map[int]tally{}
		c.kept.Points = slices.DeleteFunc(c.kept.Points, func(p Point) bool { return p.Began < now.Add(-Span).Unix() })
	}
	for release, e := range met {
		news[release] = tally{Met: e}
	}
	totals := make(map[string]evidence.Share, len(nodes))
	for _, n := range nodes {
		before, seen := c.nodes[n.Name]
		if totals[n.Name] = n.Total; (seen || n.New) && n.Total != before {
			t := news[n.Release]
			t.Served.Of, t.Served.Hits = t.Served.Of+n.Total.Of-min(before.Of, n.Total.Of), t.Served.Hits+n.Total.Hits-min(before.Hits, n.Total.Hits)
			news[n.Release] = t
		}
	}
	for _, release := range slices.Sorted(maps.Keys(news)) {
		t := news[release]
		t.From, t.Until = second, second
		c.step[release] = c.step[release].plus(t)
		c.pointOf(stepOf(second), release).Figures = c.step[release].figures()
		c.addToTotal(release, t)
	}
	c.nodes, c.until, c.kept.Since = totals, second, cmp.Or(c.kept.Since, second)
	return len(news) > 0
}

func (c *Chart) addToTotal(release int, t tally) {
	if c.kept.Totals == nil {
		c.kept.Totals = map[int]tally{}
	}
	c.kept.Totals[release] = c.kept.Totals[release].plus(t)
}

// pointOf returns a release's point in the last step, which it adds if there is none.
func (c *Chart) pointOf(step int64, release int) *Point {
	points := c.kept.Points
	for i := len(points) - 1; i >= 0 && points[i].Began == step; i-- {
		if points[i].Release == release {
			return &points[i]
		}
	}
	c.kept.Points = append(points, Point{Began: step, Release: release})
	return &c.kept.Points[len(points)]
}

// Forget drops the totals of the releases before one.
func (c *Chart) Forget(before int) {
	maps.DeleteFunc(c.kept.Totals, func(release int, _ tally) bool { return release < before })
}

// Saved returns a copy for the next leader.
func (c *Chart) Saved() Saved {
	return Saved{c.kept.Since, slices.Clone(c.kept.Points), maps.Clone(c.kept.Totals)}
}

// Inherit adds what earlier leaders have counted. A step in which the leader changed shows only this one's part.
func (c *Chart) Inherit(s Saved) {
	earlier := slices.DeleteFunc(slices.Clone(s.Points), func(p Point) bool { return len(c.kept.Points) > 0 && p.Began >= c.kept.Points[0].Began })
	c.kept.Since, c.kept.Points = cmp.Or(s.Since, c.kept.Since), append(earlier, c.kept.Points...)
	for release, t := range s.Totals {
		c.addToTotal(release, t)
	}
}

// Traffic returns a copy.
func (c *Chart) Traffic() Traffic {
	traffic := Traffic{Since: c.kept.Since, Until: c.until, StepSeconds: int(Step / time.Second), Points: append([]Point{}, c.kept.Points...), Releases: []Total{}}
	for _, release := range slices.Sorted(maps.Keys(c.kept.Totals)) {
		t := c.kept.Totals[release]
		traffic.Releases = append(traffic.Releases, Total{release, t.From, t.Until, t.figures(), t.Met.Waits.Count(), t.Met.Waits.Quantile(0.9)})
	}
	return traffic
}
