package fleet

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// KeptTraces and SlowestSteps bound the traces in a record, which every step of a rollout rewrites.
const KeptTraces, SlowestSteps = 5, 3

// Trace says where the time of one rollout went. It has names and times, and no text that a node has sent.
type Trace struct {
	Release int `json:"release"`
	// Phases are in the order in which they first began. Together they are the whole rollout, up to Through.
	Phases  Parts     `json:"phases"`
	Through time.Time `json:"through"`
	// Checks says for how long each gate was closed in the phase "rehearsal". They run side by side. Trials counts the requests that were rehearsed in it.
	Checks Parts `json:"checks,omitempty"`
	Trials int   `json:"trials,omitempty"`
	// Steps counts those that were traced: the steps of the phase "steps". Parts adds up their parts, the longest first.
	Steps int   `json:"steps,omitempty"`
	Parts Parts `json:"parts,omitempty"`
	// Slowest begins with the slowest step.
	Slowest []StepTrace `json:"slowest,omitempty"`
}

// Part is some of the time of a rollout or a step. Its name is that of a phase, of a closed gate, or of a part of an order.
type Part struct {
	Name string        `json:"name"`
	Took time.Duration `json:"took"`
	// Node is the one that was waited for last, if any was.
	Node string `json:"node,omitempty"`
}

// Parts has each name once.
type Parts []Part

func (parts Parts) String() string {
	words := make([]string, len(parts))
	for i, part := range parts {
		words[i] = fmt.Sprint(part.Name, " ", rounded(part.Took))
		if part.Node != "" {
			words[i] += " (" + part.Node + ")"
		}
	}
	return strings.Join(words, ", ")
}

// Took adds up the parts.
func (parts Parts) Took() (total time.Duration) {
	for _, part := range parts {
		total += part.Took
	}
	return total
}

// rounded keeps tenths of a millisecond only in times that are short enough for those to matter.
func rounded(d time.Duration) time.Duration {
	if d < 100*time.Millisecond {
		return d.Round(100 * time.Microsecond)
	}
	return d.Round(time.Millisecond)
}

// StepTrace lasts from the end of the step before until its own end. From and To are those of its slowest move.
type StepTrace struct {
	Step int           `json:"step"`
	From string        `json:"from"`
	To   string        `json:"to,omitempty"`
	Took time.Duration `json:"took"`
	// Parts begins with the longest.
	Parts Parts `json:"parts"`
}

func (s StepTrace) String() string {
	return fmt.Sprintf("step %d, from %s to %s, took %s: %s", s.Step, s.From, s.To, rounded(s.Took), s.Parts)
}

// Took is the time of all the phases.
func (t Trace) Took() time.Duration { return t.Phases.Took() }

// Rehearsal describes that phase. There must be Checks.
func (t Trace) Rehearsal() string {
	return fmt.Sprintf("the rehearsal tried %d requests, and waited for %s", t.Trials, t.Checks)
}

// MeanStep describes the mean of the steps that were traced. There must be one.
func (t Trace) MeanStep() string {
	mean := slices.Clone(t.Parts)
	for i := range mean {
		mean[i].Took /= time.Duration(t.Steps)
	}
	return fmt.Sprintf("the mean of %d steps took %s: %s", t.Steps, rounded(mean.Took()), mean)
}

// Trace returns that of a release's rollout, if it is still kept.
func (p Progress) Trace(release int) (Trace, bool) {
	i := slices.IndexFunc(p.Traces, func(t Trace) bool { return t.Release == release })
	if i < 0 {
		return Trace{}, false
	}
	return p.Traces[i], true
}

// WithTrace returns the progress with a trace, in place of any earlier one of the same release.
func (p Progress) WithTrace(t Trace) Progress {
	others := slices.DeleteFunc(slices.Clone(p.Traces), func(other Trace) bool { return other.Release == t.Release })
	p.Traces = append(others[max(len(others)+1-KeptTraces, 0):], t)
	return p
}

// longestUpload keeps what a client says from making nonsense of a trace.
const longestUpload = 24 * time.Hour

// UploadedIn returns f, in which the newest release says how long its upload took.
func (f Fleet) UploadedIn(took time.Duration) Fleet {
	f.Releases = slices.Clone(f.Releases)
	f.Releases[len(f.Releases)-1].Upload = min(max(took, 0), longestUpload)
	return f
}
