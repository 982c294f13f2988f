package fleet

import (
	"fmt"
	"slices"
	"time"
)

// Event records something that the controller did or saw, and why, or that somebody asked of it.
type Event struct {
	// Seq rises within a fleet, also across changes of leader.
	Seq     uint64    `json:"seq"`
	Time    time.Time `json:"time"`
	Kind    string    `json:"kind"`
	Release int       `json:"release,omitempty"`
	Node    string    `json:"node,omitempty"`
	Host    string    `json:"host,omitempty"`
	Message string    `json:"message"`
	// By names who asked, and Call is the same in each attempt at that.
	By   string `json:"by,omitempty"`
	Call string `json:"call,omitempty"`
	// Cell is kept out of Message, which is logged.
	Cell string `json:"cell,omitempty"`
}

// Text is the message with the cell's name.
func (e Event) Text() string {
	if e.Cell == "" {
		return e.Message
	}
	return fmt.Sprintf("%s %q", e.Message, e.Cell)
}

// Repeats reports whether e tells of another attempt at the call that other tells of. A caller chooses Call, so that holds only briefly.
func (e Event) Repeats(other Event) bool {
	return e.Call != "" && e.Call == other.Call && e.Message == other.Message && e.Cell == other.Cell && e.Time.Sub(other.Time) < time.Minute
}

// SameOrder reports whether two events are copies of one receipt's.
func (e Event) SameOrder(other Event) bool {
	return e.Call == other.Call && e.By == other.By && e.Time.Equal(other.Time)
}

// MissingOrders returns those of some receipts' events that a fleet's events have never had. One that they have trimmed is not missing.
func MissingOrders(orders, events []Event) []Event {
	callers := slices.DeleteFunc(slices.Clone(events), func(e Event) bool { return e.By == "" })
	return slices.DeleteFunc(slices.Clone(orders), func(order Event) bool {
		trimmed := len(callers) >= KeptEvents && !order.Time.After(callers[0].Time)
		return trimmed || slices.ContainsFunc(callers, order.SameOrder)
	})
}

// KeptEvents is how many of the controller's own events are kept, and how many of its callers'.
const KeptEvents = 1000

// TrimEvents drops the oldest events of each sort, so that no rollout pushes out who read a cell.
func TrimEvents(events []Event) []Event {
	excess := map[bool]int{false: -KeptEvents, true: -KeptEvents}
	for _, e := range events {
		excess[e.By != ""]++
	}
	return slices.DeleteFunc(events, func(e Event) bool {
		excess[e.By != ""]--
		return excess[e.By != ""] >= 0
	})
}
