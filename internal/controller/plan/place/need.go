package place

import (
	"fmt"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/wait"
)

// Need asks for an empty node.
type Need struct {
	Release int
	// Source holds the cells that the node is for, if any one node does.
	Source *node
	// Prefer is the host to use if it has room, and Avoid is one not to use.
	Prefer, Avoid string
	// Only, unless empty, is the one host to use. It is tried whatever has failed before.
	Only string
	// Urgent lets the node go on any host at all, if it must, and ignores the surge limit.
	Urgent bool
	// Awaited says that users suffer until the node runs, so its start goes before those that can wait.
	Awaited bool
	// NotBefore delays the start. StartedSince rules out the spares that are older.
	NotBefore, StartedSince time.Duration
	Why                     string
}

// succeeds reports whether the node is to take all the cells of one that is well, which then exits.
func (n Need) succeeds() bool { return !n.Urgent && n.Source != nil }

// stateOf is how far the need can rely on a host. Hosts that are lost together fall silent one by one, so a repair doubts one that is late.
func (n Need) stateOf(h *host) diagnose.HostState {
	switch {
	case n.shuns(h):
		return max(h.State, diagnose.Slow)
	case n.Urgent && h.Late, n.stalledOn(h):
		return max(h.State, diagnose.Doubted)
	}
	return h.State
}

// stalledOn reports whether the need is for a recovery that has kept failing on a host.
func (n Need) stalledOn(h *host) bool {
	// Safeguard: a recovery that keeps failing moves to another host.
	return n.Source != nil && n.Source.Stalls.On(h.Name)
}

// shuns reports whether a host is too slow for the need. One that is not to be emptied keeps its nodes through a rollout.
func (n Need) shuns(h *host) bool {
	// Safeguard: no new node on a slow host.
	return h.Slow.Named() && (h.Slow.Vacate || !n.succeeds() || n.Source.Host != h.Name)
}

// Offer answers a Need.
type Offer struct {
	Need
	// Node is a spare, which may still be starting. It is nil if none has been started yet.
	Node *node
	// Refusal says why none can be.
	Refusal wait.Reason
	// delay says why none is being started yet, if that is worth saying.
	delay wait.Reason
}

// Unready says why the offer has no node that can take ranges.
func (o Offer) Unready() wait.Reason {
	switch n := o.Node; {
	case o.Refusal != nil:
		return o.Refusal
	case o.delay != nil:
		return o.delay
	case n == nil:
		return yetToStart{o.Release}
	case n.Report == nil:
		return starting{n.Name}
	case !n.IsWell():
		return unwell{n.Name}
	}
	return nil
}

type (
	yetToStart   struct{ release int }
	busyStarting struct{ host string }
	starting     struct{ node string }
	unwell       struct{ node string }
)

func (r yetToStart) String() string {
	return fmt.Sprintf("a node of release %d is yet to start", r.release)
}
func (r busyStarting) String() string { return r.host + " is starting other nodes first" }
func (r starting) String() string     { return r.node + " is starting" }
func (r unwell) String() string       { return r.node + " is not healthy" }
