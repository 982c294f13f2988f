// Package autoscale recommends a fleet's size, which ranges to move and which to
// split. It does no I/O, and its answers do not depend on the order of samples.
package autoscale

import (
	"cmp"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/control"
)

// Sample is two reports of one serving node, of which the later is fresh.
type Sample struct {
	Node string
	// Before and After need Storage.Loads if the node is to give or split ranges. Both must then be newer than the last change of its ranges.
	Before, After control.Report
}

// interval is on the node's own clock, like the counters that it divides.
func (s Sample) interval() time.Duration { return s.After.Uptime - s.Before.Uptime }

// sound is false for an empty or replayed report, and for reports of different processes.
func (s Sample) sound() bool {
	before, after := s.Before, s.After
	oneProcess := before.Node == s.Node && after.Node == s.Node && s.interval() > 0
	rising := after.Usage.CPU >= before.Usage.CPU && after.Usage.Shed >= before.Usage.Shed && after.Traffic.Requests >= before.Traffic.Requests
	return oneProcess && rising && after.Usage.Cores > 0
}

// usable returns the sound samples of at least span, one for each node, in order of name.
func usable(samples []Sample, span time.Duration) []Sample {
	samples = slices.SortedFunc(slices.Values(samples), func(a, b Sample) int { return cmp.Compare(a.Node, b.Node) })
	samples = slices.CompactFunc(samples, func(a, b Sample) bool { return a.Node == b.Node })
	return slices.DeleteFunc(samples, func(s Sample) bool { return !s.sound() || s.interval() < span })
}

// cpu is the share of the node's cores that it used.
func (s Sample) cpu() float64 { return observe.Pair{Before: &s.Before, After: &s.After}.CPU() }

// demand is what it would have used if it had refused nothing.
func (s Sample) demand() float64 { return observe.Pair{Before: &s.Before, After: &s.After}.Demand() }

func (s Sample) shed() float64 { return float64(s.After.Usage.Shed - s.Before.Usage.Shed) }

// memory is the share that the node's load takes of what its program leaves. More nodes would not lessen the program's own.
// Sockets count by their own share of it, at which new ones are refused.
func (s Sample) memory() float64 {
	usage := s.After.Usage
	if usage.MemoryLimit <= 0 {
		return 0
	}
	used := float64(max(usage.MemoryBytes-usage.ProgramBytes, 0)) / float64(usage.MemoryForLoad())
	// Safeguard: a fleet is sized so that its nodes take new sockets.
	return max(used, float64(usage.SocketsNeed)/float64(usage.MemoryLimit))
}

func (s Sample) requests() float64 {
	return float64(s.After.Traffic.Requests - s.Before.Traffic.Requests)
}

// pressure is above 1 if requests waited longer than aim on average, or over 1% were refused.
func (s Sample) pressure(aim time.Duration) float64 {
	const tolerableShed = 0.01
	shed := s.shed()
	waited := float64(s.After.Usage.QueueTime-s.Before.Usage.QueueTime) / max(s.requests(), 1)
	return max(waited/float64(aim), shed/max(shed+s.requests(), 1)/tolerableShed)
}

// oldestTask is how long the fleet's oldest task has been running, or zero if none is.
func oldestTask(samples []Sample) (age time.Duration) {
	for _, s := range samples {
		age = max(age, s.After.Traffic.OldestTask)
	}
	return age
}
