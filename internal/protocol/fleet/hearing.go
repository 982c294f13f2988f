package fleet

import (
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
)

// Hearing is how far leaders have come in judging a release. Nodes keep the counts, but only a leader sees for
// how long a fault has lasted. So it saves that every few seconds, and the next leader goes on from there.
type Hearing struct {
	// Release is compared with Against, and has had so many Pardons.
	Release int `json:"release"`
	Against int `json:"against"`
	Pardons int `json:"pardons,omitempty"`
	// Judged is how much of its minute the release has had.
	Judged time.Duration `json:"judged,omitempty"`
	// Overloaded is for how long it has overloaded its nodes.
	Overloaded time.Duration `json:"overloaded,omitempty"`
	Doubts     []Doubt       `json:"doubts,omitempty"`
	Growths    []Growth      `json:"growths,omitempty"`
}

// Doubt is a route or kind of work that is going wrong. Package judge explains its fields.
type Doubt struct {
	evidence.Key
	Faults [evidence.Faults]Measure        `json:"faults"`
	Slow   Measure                         `json:"slow,omitzero"`
	Broken [evidence.Faults]evidence.Share `json:"broken,omitzero"`
	Chance [evidence.Faults]float64        `json:"chance,omitzero"`
	Well   [evidence.Faults]uint64         `json:"well,omitzero"`
}

// Measure is the state of one sequential test, and how long its fault has lasted.
type Measure struct {
	Wealth [4]float64    `json:"wealth,omitzero"`
	Looks  int           `json:"looks,omitempty"`
	Lasted time.Duration `json:"lasted,omitempty"`
}

// Growth is a node's memory, which has risen so many times from First to Last. Its last rise began at Before.
type Growth struct {
	Node          string        `json:"node"`
	RangesVersion uint64        `json:"rangesVersion"`
	Rises         int           `json:"rises"`
	First         MemoryReading `json:"first"`
	Before        MemoryReading `json:"before"`
	Last          MemoryReading `json:"last"`
}

// MemoryReading is a node's memory at some uptime.
type MemoryReading struct {
	Uptime time.Duration `json:"uptime"`
	Bytes  int64         `json:"bytes"`
}

// IsEmpty reports whether a leader would gain nothing from the hearing.
func (h Hearing) IsEmpty() bool {
	return h.Judged+h.Overloaded == 0 && len(h.Doubts)+len(h.Growths) == 0
}

// WithHearings returns the progress with those of some hearings whose releases are still judged.
func (p Progress) WithHearings(hearings []Hearing) Progress {
	p.Hearings = nil
	for _, h := range hearings {
		if standing := p.State(h.Release).Standing; standing == Rolling || standing == OnTrial {
			p.Hearings = append(p.Hearings, h)
		}
	}
	return p
}
