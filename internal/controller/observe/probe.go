package observe

import (
	"cmp"
	"time"

	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
)

// A store may fail only some keys, as when one of its processes is starved. A node that waits for such a key looks
// just like one whose host has lost the store. To tell them apart, the leader asks the store for the same key.

// Probe is what has come of that.
type Probe struct {
	// Begun lasts while the node is Stuck.
	Begun bool
	// Answered says that the store has answered the leader for Slot of the node's log. All the calls together Took so long.
	Answered bool
	Slot     uint64
	Took     time.Duration
	// Failed is when the store last did not, or zero.
	Failed time.Duration
}

// Stuck reports whether a node has long been waiting for its log. One that has never been ready may be waiting to begin it.
func (o *Fleet) Stuck(n *Node) bool {
	switch {
	case n.Gone() || n.Launching:
		return false
	case n.Report == nil:
		return !n.Holds() && o.Since(n.Born) >= o.Record.Spec.Rollout.Thresholds.ReadyTimeout/2
	}
	return o.CannotSave(n) && o.Since(n.SilentSince) < timing.NoAnswer
}

// AwaitedSlot is the slot of its log that a node is waiting to save, or to read back.
func (n *Node) AwaitedSlot() uint64 {
	if checking := n.Said().Storage.LogChecking; checking > 0 {
		return checking - 1
	}
	return n.LogNext()
}

// CannotSave reports whether a node's log is further behind than the store's latency explains.
func (o *Fleet) CannotSave(n *Node) bool {
	// Safeguard: excusing the lag that a slow store causes.
	return n.Said().Storage.LogLag >= timing.Lag+o.Trips(timing.LagTrips)
}

// Probed takes in whether the store answered the leader for a slot of a node's log.
func (o *Fleet) Probed(n *Node, slot uint64, answered bool, asked time.Duration) {
	n.Probe.Slot, n.Probe.Answered, n.Probe.Took = slot, answered, o.Since(asked)
	if !answered {
		n.Probe.Failed = o.Now
	}
}

// ProbeDue reports whether the store has yet to answer the leader for the slot that a node waits for, about as promptly as for other keys.
func (o *Fleet) ProbeDue(n *Node) bool {
	prompt := n.Probe.Answered && n.Probe.Took < 2*timing.Probe+timing.Lag+o.Trips(timing.LagTrips)
	return n.Probe.Begun && (!prompt || n.Probe.Slot != n.AwaitedSlot())
}

// Excused reports whether the store may be to blame for a node's wait.
func (o *Fleet) Excused(n *Node) bool { return o.ProbeDue(n) || o.storeFailed(n) }

// storeFailed reports whether the store has failed one of a node's keys so lately that the node may not have caught up.
// An outage of the whole store has its own grace, which is shorter.
func (o *Fleet) storeFailed(n *Node) bool {
	return n.Probe.Failed != 0 && o.Since(n.Probe.Failed) < min(timing.Excuse, o.StoreSteady)
}

// PackProbe is the same for the pack that a node says it cannot read.
type PackProbe struct {
	UnderWay bool
	// Readable is since when the store has answered each of the leader's reads of that pack, or zero.
	Readable time.Duration
}

// PackProbeDue returns the key that the leader is to ask for, if any.
func (n *Node) PackProbeDue() string {
	if n.Gone() || !n.Holds() || n.PackProbe.UnderWay {
		return ""
	}
	return n.Said().Storage.UnreadPack
}

// PackProbed takes in whether the store answered the leader.
func (o *Fleet) PackProbed(n *Node, key string, answered bool) {
	if n.PackProbe = (PackProbe{Readable: cmp.Or(n.PackProbe.Readable, o.Now)}); !answered || key != n.Said().Storage.UnreadPack {
		n.PackProbe.Readable = 0
	}
}

// followUnreadPack begins the count again if the next report names another pack, or if the node's own restoring may explain the wait.
// Its users' reads of cold cells do not, since they have no end.
func (n *Node) followUnreadPack(next *control.Report) {
	last := n.Said()
	restored := float64(next.Storage.RestoredBytes - last.Storage.RestoredBytes)
	// Safeguard: a node that is restoring is not given up for a pack that waits its turn.
	busy := next.Storage.Restoring > 0 && restored > slowhost.BriskCopy*(next.Uptime-last.Uptime).Seconds()
	if busy || next.Storage.UnreadPack != last.Storage.UnreadPack {
		n.PackProbe.Readable = 0
	}
}
