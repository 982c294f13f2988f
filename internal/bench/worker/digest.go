package worker

import (
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/bench/check"
)

// Window says which part of a record to sum up.
type Window struct {
	// Host names the fleet. If it is empty, every fleet is counted.
	Host string `json:"host"`
	// Requests count if they were outstanding at any time between From and To.
	From check.Time `json:"from"`
	To   check.Time `json:"to"`
	// Moves and the timeline start at Since, when the traffic did.
	Since check.Time `json:"since"`
	// Slice is the step of the timeline, or zero for none.
	Slice time.Duration `json:"slice"`
	// Release is the one whose spread is followed.
	Release uint32 `json:"release"`
	// Casualties has, in order, the nodes that were lost and those that took their cells.
	Casualties []string `json:"casualties,omitempty"`
}

func (w Window) shifted(d time.Duration) Window {
	w.From, w.To, w.Since = w.From.Add(d), w.To.Add(d), w.Since.Add(d)
	return w
}

// Digest sums up a window of one record, or of several.
type Digest struct {
	Tally check.Tally `json:"tally"`
	// Answered counts the requests that succeeded within the window, and Saved the writes among them. A backlog is in neither.
	Answered int `json:"answered"`
	Saved    int `json:"saved"`
	// Failures counts failed requests by their status and reason.
	Failures map[string]int `json:"failures,omitempty"`
	// LastFailure is how long after the window began the last failed request ended.
	LastFailure time.Duration `json:"lastFailure"`
	// FirstFailureLead is how long before the window's end the first was due.
	FirstFailureLead time.Duration `json:"firstFailureLead"`
	Reads            Histogram     `json:"reads"`
	Writes           Histogram     `json:"writes"`
	// Cold has the waits for cold cells and old rows, which are in neither Reads nor Writes.
	Cold Histogram `json:"cold"`
	// Spared has the waits for the answers of other nodes than the window's casualties, if it has any.
	Spared Histogram `json:"spared"`
	// SparedSent has the same without the generator's share: they count from when a request had a connection to leave on.
	SparedSent Histogram `json:"sparedSent"`
	// Connecting has the waits of requests that found no idle connection.
	Connecting Histogram `json:"connecting"`
	// Lag is how late requests were sent: the generator's own part in the waits.
	Lag Histogram `json:"lag"`
	// Reached counts the answers of each node of the window's release.
	Reached map[string]int `json:"reached,omitempty"`
	// Moves counts the cells that answered twice or more, by how often they changed node.
	Moves map[int]int `json:"moves,omitempty"`
	// Routes counts moves by the node that they left and then by the one that they came to.
	Routes   map[string]map[string]int `json:"routes,omitempty"`
	Timeline []Slice                   `json:"timeline,omitempty"`
}

// Slice sums up the requests that were due in one step of a timeline.
type Slice struct {
	Waits  Histogram `json:"waits"`
	Failed int       `json:"failed"`
	// Cells counts the cells that answered, and Upgraded those that did so on the window's release.
	Cells    int `json:"cells"`
	Upgraded int `json:"upgraded"`
}

// Waits covers reads and writes.
func (d Digest) Waits() Histogram {
	var all Histogram
	all.Add(d.Reads)
	all.Add(d.Writes)
	return all
}

// Add merges the digest of the same window of other cells.
func (d *Digest) Add(other Digest) {
	d.Tally.Add(other.Tally)
	d.Answered, d.Saved = d.Answered+other.Answered, d.Saved+other.Saved
	d.Reads.Add(other.Reads)
	d.Writes.Add(other.Writes)
	d.Cold.Add(other.Cold)
	d.Lag.Add(other.Lag)
	d.Spared.Add(other.Spared)
	d.SparedSent.Add(other.SparedSent)
	d.Connecting.Add(other.Connecting)
	d.LastFailure, d.FirstFailureLead = max(d.LastFailure, other.LastFailure), max(d.FirstFailureLead, other.FirstFailureLead)
	d.Failures, d.Reached, d.Moves = addCounts(d.Failures, other.Failures), addCounts(d.Reached, other.Reached), addCounts(d.Moves, other.Moves)
	for from, to := range other.Routes {
		d.addRoutes(from, to)
	}
	for i, slice := range other.Timeline {
		if i == len(d.Timeline) {
			d.Timeline = append(d.Timeline, Slice{})
		}
		sum := &d.Timeline[i]
		sum.Waits.Add(slice.Waits)
		sum.Failed, sum.Cells, sum.Upgraded = sum.Failed+slice.Failed, sum.Cells+slice.Cells, sum.Upgraded+slice.Upgraded
	}
}

func (d *Digest) addRoutes(from string, to map[string]int) {
	if d.Routes == nil {
		d.Routes = map[string]map[string]int{}
	}
	d.Routes[from] = addCounts(d.Routes[from], to)
}

// Summarize digests a window of a record.
func Summarize(r *check.Record, w Window) Digest {
	d := Digest{Failures: map[string]int{}, Reached: map[string]int{}, Moves: map[int]int{}}
	for i := range r.Ops {
		if op := &r.Ops[i]; op.End >= w.From && op.Due <= w.To {
			d.count(op, r.Servers[op.Server], w)
		}
	}
	r.EachMoves(w.Since, func(moves []check.Move) {
		d.Moves[len(moves)]++
		for _, move := range moves {
			d.addRoutes(move.From, map[string]int{move.To: 1})
		}
	})
	if w.Slice > 0 {
		d.Timeline = timeline(r, w)
	}
	return d
}

func (d *Digest) count(op *check.Op, server check.Server, w Window) {
	d.Tally.Count(op.Outcome)
	d.Lag.Observe(op.Sent.Sub(op.Due))
	switch {
	case op.Cold:
		d.Cold.Observe(op.Wait())
	case op.Kind == check.Write:
		d.Writes.Observe(op.Wait())
	default:
		d.Reads.Observe(op.Wait())
	}
	if _, hit := slices.BinarySearch(w.Casualties, server.Node); !hit && server.Node != "" && len(w.Casualties) > 0 {
		d.Spared.Observe(op.Wait())
		d.SparedSent.Observe(op.End.Sub(op.Sent) - op.Connecting)
	}
	if op.Connecting > 0 {
		d.Connecting.Observe(op.Connecting)
	}
	if op.Outcome != check.OK {
		d.Failures[fmt.Sprintf("%d %s", op.Status, server.Error)]++
		d.LastFailure, d.FirstFailureLead = max(d.LastFailure, op.End.Sub(w.From)), max(d.FirstFailureLead, w.To.Sub(op.Due))
	} else if op.End <= w.To {
		d.Answered++
		if op.Kind == check.Write && !op.Replayed {
			d.Saved++
		}
	}
	if server.Release == w.Release && w.Release != 0 {
		d.Reached[server.Node]++
	}
}

func timeline(r *check.Record, w Window) []Slice {
	slices := make([]Slice, w.To.Sub(w.Since)/w.Slice)
	// A cell counts once in a slice, or the hottest few would stand for the fleet.
	type visit struct{ cell, slice uint32 }
	seen := map[visit]bool{}
	for i := range r.Ops {
		op := &r.Ops[i]
		at := int(op.Due.Sub(w.Since) / w.Slice)
		if op.Due < w.Since || at >= len(slices) {
			continue
		}
		slice, release := &slices[at], r.Servers[op.Server].Release
		slice.Waits.Observe(op.Wait())
		if op.Outcome != check.OK {
			slice.Failed++
		}
		if v := (visit{op.Cell, uint32(at)}); release != 0 && !seen[v] {
			seen[v] = true
			slice.Cells++
			if release == w.Release {
				slice.Upgraded++
			}
		}
	}
	return slices
}
