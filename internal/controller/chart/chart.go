// Package chart keeps a fleet's last hour of traffic by release, for the dashboard. It does no I/O, and nothing is decided by it.
package chart

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
)

// A chart has a point for each Step in which a release had traffic, and goes back for Span.
const Step, Span = 10 * time.Second, time.Hour

// Point is what one release did in one step.
type Point struct {
	// Began is the step's first Unix second.
	Began   int64 `json:"began"`
	Release int   `json:"release"`
	// Requests counts users' requests and socket messages. Errors counts those that failed, or that their node refused.
	Requests uint64 `json:"requests"`
	Errors   uint64 `json:"errors"`
	// P50 and P99 are upper bounds on how long gateways waited for the release's nodes, or zero.
	P50 time.Duration `json:"p50"`
	P99 time.Duration `json:"p99"`
}

// Traffic is a chart as it is drawn. Times are in Unix seconds.
type Traffic struct {
	// Since is when this leader began to count, and Until when it last did.
	Since       int64   `json:"since"`
	Until       int64   `json:"until"`
	StepSeconds int     `json:"stepSeconds"`
	Points      []Point `json:"points"`
}

// Node is what is known of one at some moment.
type Node struct {
	Name    string
	Release int
	// New says that this leader is known to have started it.
	New bool
	// Total counts its requests since it started. Its hits are the errors.
	Total evidence.Share
	// Waits are those since the last moment.
	Waits evidence.Histogram
}

// Chart is one fleet's. Its zero value is empty.
type Chart struct {
	since, until int64
	points       []Point
	// totals has each node's at the last moment, and waits each release's in the last step.
	totals map[string]evidence.Share
	waits  map[int]evidence.Histogram
}

func stepOf(second int64) int64 { return second - second%int64(Step/time.Second) }

// Add takes in a later moment. Unless a node is new, what it did before it was first seen is left out, since that may have been at any time.
func (c *Chart) Add(now time.Time, nodes []Node) {
	step := stepOf(now.Unix())
	if c.waits == nil {
		c.since = now.Unix()
	}
	if c.waits == nil || step != stepOf(c.until) {
		c.waits = map[int]evidence.Histogram{}
		c.points = slices.DeleteFunc(c.points, func(p Point) bool { return p.Began < now.Add(-Span).Unix() })
	}
	totals := make(map[string]evidence.Share, len(nodes))
	for _, n := range nodes {
		before, seen := c.totals[n.Name]
		if totals[n.Name] = n.Total; !seen && !n.New {
			before = n.Total
		}
		requests, errors := n.Total.Of-min(before.Of, n.Total.Of), n.Total.Hits-min(before.Hits, n.Total.Hits)
		if requests == 0 && errors == 0 && n.Waits.Count() == 0 {
			continue
		}
		waits, p := c.waits[n.Release].Plus(n.Waits), c.pointOf(step, n.Release)
		c.waits[n.Release] = waits
		p.Requests, p.Errors, p.P50, p.P99 = p.Requests+requests, p.Errors+errors, waits.Quantile(0.5), waits.Quantile(0.99)
	}
	c.totals, c.until = totals, now.Unix()
}

// pointOf returns a release's point in the last step, which it adds if there is none.
func (c *Chart) pointOf(step int64, release int) *Point {
	for i := len(c.points) - 1; i >= 0 && c.points[i].Began == step; i-- {
		if c.points[i].Release == release {
			return &c.points[i]
		}
	}
	c.points = append(c.points, Point{Began: step, Release: release})
	return &c.points[len(c.points)-1]
}

// Traffic returns a copy.
func (c *Chart) Traffic() Traffic {
	return Traffic{Since: c.since, Until: c.until, StepSeconds: int(Step / time.Second), Points: append([]Point{}, c.points...)}
}
