package fleet

import (
	"fmt"
	"maps"
	"math"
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
	// Provenance is the release's, in the event that tells of its start.
	Provenance
	// Cell is kept out of Message, which is logged.
	Cell string `json:"cell,omitempty"`
	// CellHash stands for the cell of a purge, as in the audit trail.
	CellHash string `json:"cellHash,omitempty"`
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
	return e.Call != "" && e.Call == other.Call && e.Message == other.Message && e.Cell == other.Cell && e.CellHash == other.CellHash && e.Time.Sub(other.Time) < time.Minute
}

// SameOrder reports whether two events are copies of one receipt's.
func (e Event) SameOrder(other Event) bool {
	return e.Call == other.Call && e.By == other.By && e.Time.Equal(other.Time)
}

// MissingOrders returns those of some receipts' events that a fleet's events have never had. One that they have trimmed is not missing.
func MissingOrders(orders, events []Event) []Event {
	callers := slices.DeleteFunc(slices.Clone(events), func(e Event) bool { return e.sort() != orderEvent })
	return slices.DeleteFunc(slices.Clone(orders), func(order Event) bool {
		trimmed := len(callers) >= KeptEvents && !order.Time.After(callers[0].Time)
		return trimmed || slices.ContainsFunc(callers, order.SameOrder)
	})
}

// eventSort keeps apart events that must not push each other out.
type eventSort int

const (
	ownEvent eventSort = iota
	orderEvent
	cellEvent
)

func (e Event) sort() eventSort {
	switch {
	case e.By == "":
		return ownEvent
	case e.Kind == "cell":
		return cellEvent
	}
	return orderEvent
}

// KeptEvents is how many events are kept of each sort: the controller's own, callers' orders, and their commands on cells.
const KeptEvents = 1000

// TrimEvents drops the oldest events of each sort. Of commands on cells it drops the commonest, so that no job's queries push out who exported a cell.
func TrimEvents(events []Event) []Event {
	excess := [...]int{ownEvent: -KeptEvents, orderEvent: -KeptEvents, cellEvent: -KeptEvents}
	// A message names the caller and the command.
	found := map[string]int{}
	for _, e := range events {
		if excess[e.sort()]++; e.sort() == cellEvent {
			found[e.Message]++
		}
	}
	share := fairShare(slices.Sorted(maps.Values(found)), KeptEvents)
	return slices.DeleteFunc(events, func(e Event) bool {
		if e.sort() == cellEvent {
			if found[e.Message]--; found[e.Message] < share {
				return false
			}
		}
		excess[e.sort()]--
		return excess[e.sort()] >= 0
	})
}

// fairShare returns the highest limit on some rising counts under which their sum fits in room.
func fairShare(counts []int, room int) int {
	for i, count := range counts {
		if share := room / (len(counts) - i); count > share {
			return share
		}
		room -= count
	}
	return math.MaxInt
}
