package nodelog

import (
	"context"
	"math"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/lane"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Phase is how far a log is from being closed.
type Phase string

// The phases, in their only order.
const (
	Open    Phase = "open"
	Fencing Phase = "fencing"
	Sealed  Phase = "sealed"
)

// State is a node's record.
type State struct {
	Phase Phase `json:"phase"`
	// Trim is the first slot that a lease may need. What it may need of earlier ones is in Tails.
	Trim  uint64 `json:"trim"`
	Tails Tails  `json:"tails,omitzero"`
	// Borrowed has the commits that come before those in Tails.
	Borrowed []Loan `json:"borrowed,omitempty"`
	// Leases has the revisions that the log was trimmed for, or that have a large commit. An earlier one may lack writes. Sluice 0.2.0 left it out.
	Leases Revisions `json:"leases,omitempty"`
	// Saved says that every slot below it was saved, so a log that ends sooner has lost some. Sluice 0.2.0 left it out.
	Saved uint64 `json:"saved,omitempty"`
	// End is the first slot that does not count, once the log is Sealed. A fencer sets it before that, while it waits out the read lease.
	End uint64 `json:"end,omitempty"`
	// Addr is where the node listens, until the log is Sealed.
	Addr string `json:"addr,omitempty"`
	// Release, unless zero, is a number that the node has taken since it started. It is a floor
	// for every range whose lease names the node, and is final once the log is not Open.
	Release int `json:"release,omitempty"`
	// LeaseMillis is the ReadLease. It is final once the log is not Open.
	LeaseMillis int64 `json:"leaseMillis,omitempty"`
	// Lanes names every lane that may have a batch from Trim on. It is final once the log is not Open.
	Lanes []lane.Name `json:"lanes,omitempty"`
	// Pipelined says that the node may have several of its own slots on their way at once. It is never unset.
	Pipelined bool `json:"pipelined,omitempty"`
	// GivenUp says that an operator accepts the loss of whatever the log lacks. A fencer of protocol 6 drops it, and refuses such a log.
	GivenUp bool `json:"givenUp,omitempty"`
	// LetsGo says that the node may have left ranges unheld, of which its log has no mark. It is never unset.
	LetsGo bool `json:"letsGo,omitempty"`
	// Will is final once the log is not Open. lease.ReadWill reads it too.
	Will *lease.Will `json:"will,omitempty"`
	// Lent has the authors of the tail objects that the will's heir was offered. It never changes.
	Lent []string `json:"lent,omitempty"`
}

// StoredFormat keeps a build of protocol 6 from a record that has a will or a loan, which it would drop.
func (s State) StoredFormat() int {
	if s.Will != nil || len(s.Borrowed) > 0 {
		return record.WillFormat
	}
	return record.SharedFormat
}

// inOrder reports whether no batch can land before those below it. A gap is then always damage.
func (s State) inOrder() bool { return len(s.Lanes) == 0 && !s.Pipelined }

// hasEnd reports whether End is final.
func (s State) hasEnd() bool { return s.Phase == Sealed || s.End > 0 }

// emptied reports whether the log has ended, and nothing of it is needed.
func (s State) emptied() bool { return s.Phase == Sealed && s.Trim >= s.End }

func (s State) lanesNeeded() []lane.Name {
	if s.emptied() {
		return nil
	}
	return s.Lanes
}

// FirstNeeded returns the first of a node's batches that its record has not passed.
func FirstNeeded(ctx context.Context, s record.Store, node string) (uint64, error) {
	state, err := record.Read[State](ctx, s, StateKey(node))
	// Safeguard: keeping a fenced node's batches until its log is deleted.
	if state.Value.emptied() {
		return math.MaxUint64, nil
	}
	return state.Value.Trim, err
}

// leastEnd is where the log ends at the earliest. A node never trims its newest slot.
func (s State) leastEnd() uint64 {
	if s.Trim == 0 || s.Saved > s.Trim {
		return s.Saved
	}
	// Safeguard: the trim mark as the log's least end.
	return s.Trim + 1
}

// StateKey is where a node's State is stored.
func StateKey(node string) string { return lease.NodeKey(node) }
