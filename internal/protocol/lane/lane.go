// Package lane is what nodes and relays say to each other. A lane is a log in the store that one
// life of one relay writes for one fleet, and each of its slots carries the batches of many nodes.
package lane

import (
	"context"
	"errors"
	"regexp"
	"time"
)

// MaxBatchBytes is the largest batch that a relay takes. A larger one would slow the other nodes' writes.
const MaxBatchBytes = 256 << 10

// Leisure is the longest that a relay keeps an unhurried batch waiting.
const Leisure = 200 * time.Millisecond

// A relay's refusals. After any other error a batch may or may not be saved.
var (
	// ErrClosed means that a fencer has closed the node in the lane.
	ErrClosed = errors.New("the relay has closed this node")
	// ErrFull means that the relay has too much to carry for now.
	ErrFull = errors.New("the relay is full")
)

// Name is a lane as a node's record names it.
type Name struct {
	// ID is never used twice.
	ID string `json:"id"`
	// Relay is the address of the relay that began it.
	Relay string `json:"relay"`
}

var validID = regexp.MustCompile(`^[A-Za-z0-9-]+$`)

// ValidID reports whether id can be a lane's.
func ValidID(id string) bool { return len(id) <= 64 && validID.MatchString(id) }

// Batch is one numbered batch of a node's log. A relay does not look inside Data.
type Batch struct {
	Node   string
	Number uint64
	// Below says that every batch of a lower number than it was saved before this one was sent.
	Below uint64
	Data  []byte
}

// Parcel is a batch on its way to a relay.
type Parcel struct {
	Batch
	// Trim is a trim mark that the node's record is known to have.
	Trim  uint64
	Haste Haste
}

// Haste says how long a batch may wait for company.
type Haste int

const (
	// Usual is for a batch that somebody waits for. It boards the next slot.
	Usual Haste = iota
	// Unhurried is for a heartbeat, which may wait for Leisure.
	Unhurried
	// Urgent is for a handoff, which a rollout and many cells wait for. A slot leaves for it at once.
	Urgent
)

// Done takes a relay's word on a batch. err is nil only if the store has the batch. end is
// then the number after that of a slot which has it.
type Done func(end uint64, err error)

// Ride is a node's use of a lane.
type Ride struct {
	Lane string
	// Save does not block. It has another goroutine call done once.
	Save func(p Parcel, done Done)
	// Ask does not block. It has another goroutine call waiting if the relay has that batch, and has not long been stalled.
	// Otherwise nothing follows. Heard says that the store answers the relay meanwhile. A relay of protocol 6 has no Ask.
	Ask func(node string, number uint64, waiting func(heard bool))
	// Over is closed when the ride is known to be of no more use.
	Over <-chan struct{}
}

// CloseOrder names a node whose record is frozen, and a lane that the record names.
type CloseOrder struct {
	Lane string `json:"lane"`
	Node string `json:"node"`
}

// Relay is a relay as the nodes of one fleet see it. Every call is safe to repeat or to deliver late.
type Relay interface {
	// Join returns a ride on the relay's present lane, which lasts until ctx ends at the latest.
	Join(ctx context.Context) (Ride, error)
	// Close makes sure that the lane will save no more batches of the node, and returns those that it
	// has, in any order. A relay that is not writing that lane seals it, and reads it once for all who ask.
	Close(context.Context, CloseOrder) (Closed, error)
	// ReadAhead has the relay begin to read a lane whose own relay may be lost, so that a Close would have little left to read.
	ReadAhead(ctx context.Context, lane string) error
}

// Closed is all that a lane has of a node from its trim mark on.
type Closed struct {
	Batches []Batch
	// Damage, unless empty, describes a lost or unreadable slot that may have had later batches.
	Damage string
	// Quiet, unless zero, is how long ago the relay last accepted a batch of the node, on a clock that never runs fast.
	Quiet time.Duration
}
