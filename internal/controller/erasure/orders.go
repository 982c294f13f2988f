package erasure

import (
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/purge"
)

// World is what the leader sees. Its times, like all in this package, are never zero once the thing has happened.
type World struct {
	Now time.Duration
	// Surveyed says that every node has had its chance to answer.
	Surveyed bool
	// Preview says that the fleet has no lanes, and that its code is not trusted.
	Preview bool
	// Nodes has all that the controller knows, those that are gone but still have files included.
	Nodes []Node
	// Departed is when a node last ended or was forgotten, or else when this leader began.
	Departed time.Duration
	Hosts    []Host
	// Away has the hosts that have missed an earlier purge, as in fleet.Purges.
	Away []string
	// Stranded has the nodes whose files those hosts may have, as in fleet.Purges.
	Stranded []string
}

// Node is one that may have a copy of a cell.
type Node struct {
	// Host is empty if no host knows the node.
	Name, Host string
	// Born is when it began, or when this leader first saw it.
	Born time.Duration
	// Ranges has those whose leases name it.
	Ranges []keyspace.Range
	State  NodeState
	// Damage, if any, is why it cannot be recovered.
	Damage string
	// Exited says that its host has seen its process end.
	Exited bool
}

// NodeState says whether a node can take orders.
type NodeState uint8

// A node is Starting until it has answered, and Gone once it will never be given work again.
const (
	Starting NodeState = iota
	Running
	Gone
)

// Host is a machine that may have the output of the fleet's nodes.
type Host struct {
	Name   string
	Silent bool
	// Arrived is when it last began to answer.
	Arrived time.Duration
}

// Kind says what an Order is for.
type Kind uint8

const (
	// Scan reads up to Room intents besides Intents, and notes in the fleet's record whether there are any.
	Scan Kind = iota
	// Erase has the node Target erase Intents, which are of one range.
	Erase
	// Sweep has the node Target remove what has landed late in the range of Intents.
	Sweep
	// Flush has the node Target empty its log and disk of Intents.
	Flush
	// ReadLog finds which cells are in the log of the node Target, which cannot be recovered.
	ReadLog
	// Save stores Waited.
	Save
	// DeleteStrays has the logs deleted whose nodes the controller does not know. The tail objects of Nodes may stay.
	DeleteStrays
	// Scrub has the host Target erase the lines about Intents from its nodes' output, and delete the files of Nodes.
	Scrub
	// ScrubReturned has the host Target do that for all cells, and takes it off the list of those that are away.
	ScrubReturned
	// FindLanes looks for all lanes that have batches.
	FindLanes
	// WatchLanes looks at Lanes only.
	WatchLanes
	// TidyLanes deletes the slots that no relay will.
	TidyLanes
	// Finish notes that the hosts Away have missed Intents and may have the files of Nodes, and then ends the intents.
	Finish
)

// Order is one piece of I/O. Its Kind says which fields count.
type Order struct {
	Kind               Kind
	Target             string
	Intents            []purge.Intent
	Lanes, Away, Nodes []string
	Waited             purge.Waited
	Room               int
	// Patience is how long it may take.
	Patience time.Duration

	began time.Duration
}

// Outcome is how an order went.
type Outcome struct {
	Err error
	// Found answers Scan, and More says that it has left some out.
	Found []purge.Intent
	More  bool
	// Waited, beside Found, is what has been saved.
	Waited purge.Waited
	// Log answers ReadLog.
	Log nodelog.Contents
	// Erasures answers Erase, in the order of its intents.
	Erasures []cellops.Erasure
	// Spans answers FindLanes and WatchLanes.
	Spans map[string]nodelog.Span
	// Strays answers DeleteStrays, even if that fails.
	Strays Strays
}

// Strays says what kind of logs were found whose nodes the controller does not know.
type Strays uint8

// A node whose log was still open may have been writing until now.
const (
	NoStrays Strays = iota
	EndedStrays
	OpenStrays
)

// Decision is what to do next.
type Decision struct {
	Orders []Order
	// NeedsHolder says that a purge waits for its cell to have a node, so a preview must wake.
	NeedsHolder bool
	// Idle says that nothing is left to do until the job is stirred, or a host returns.
	Idle   bool
	Status fleet.PurgeStatus
}

// attempts is what is known of the orders for one task.
type attempts struct {
	running bool
	// next is when another may begin, and succeeded is when the last one that succeeded began.
	next, succeeded time.Duration
	// failures counts those since, and failure is the last of them.
	failures int
	failure  error
}

func (a *attempts) ready(now time.Duration) bool { return !a.running && now >= a.next }

func (a *attempts) patience() time.Duration { return timing.Copy.After(a.failures + 1) }

// end lets the next order begin a pause after this one did, or later if this one has failed.
func (a *attempts) end(began, now, pause time.Duration, retry backoff.Policy, err error) {
	a.running, a.failure = false, err
	if err != nil {
		a.failures++
		a.next = now + retry.After(a.failures)
		return
	}
	a.failures, a.succeeded, a.next = 0, began, began+pause
}
