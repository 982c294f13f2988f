package nodelog

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Remains is what a fenced node saved and may not have checkpointed.
type Remains struct {
	node  string
	state record.Record[State]
	// end is where the log ends, and seenNext where it is known to have reached.
	end, seenNext uint64
	ages          []Age
	marks         []Mark
	commits       []commit // by hash, then in the log's order
	// damage, if any, is that of the last unreadable slot.
	damage      error
	damagedSlot uint64
	// loans has the damage of each that is borrowed.
	loans []foundLoan
}

type commit struct {
	*Logged
	hash keyspace.Hash
	// place is in the log's order.
	place int
}

// readRemains makes sense of a node's batches, of which the first is that at the trim mark of its record.
func readRemains(node string, state State, loans []foundLoan, trimmed foundTails, batches []found) *Remains {
	r := &Remains{node: node, end: state.Trim + uint64(len(batches)), damage: trimmed.damage, damagedSlot: max(state.Trim, 1) - 1}
	var objects [][]Logged
	for _, loan := range loans {
		objects, r.loans = append(objects, loan.commits...), append(r.loans, foundLoan{loan.Shares, foundTails{damage: loan.damage}})
	}
	for _, commits := range append(objects, trimmed.commits...) {
		for i := range commits {
			r.commits = append(r.commits, commit{&commits[i], keyspace.HashOf(commits[i].Cell), len(r.commits)})
		}
	}
	for i, b := range batches {
		slot := state.Trim + uint64(i)
		batch, err := contents{}, b.err
		if err == nil {
			batch, err = decodeBatch(slot, b.data)
		}
		if err != nil {
			r.damage, r.damagedSlot = fmt.Errorf("%w: %s: %w", record.ErrDamaged, SlotKey(node, slot), err), slot
			if slot == r.end-1 && errors.Is(err, bucket.ErrNotFound) {
				r.damagedSlot = math.MaxUint64 // Any number of slots after it may be lost too.
			}
			continue
		}
		r.ages, r.marks = append(r.ages, batch.ages...), append(r.marks, batch.marks...)
		for _, e := range batch.entries {
			r.commits = append(r.commits, commit{&Logged{e, slot}, keyspace.HashOf(e.Cell), len(r.commits)})
		}
	}
	slices.SortFunc(r.commits, func(a, b commit) int { return cmp.Or(cmp.Compare(a.hash, b.hash), a.place-b.place) })
	return r
}

// endIsLost reports whether the log may go on past what was found. Every Tail then fails, and so does Epochs.
func (r *Remains) endIsLost() bool { return r.damagedSlot == math.MaxUint64 }

// Tail returns the commits that follow the packs of l, which names the fenced
// node. It fails if a lost or unreadable slot could hold one.
func (r *Remains) Tail(l lease.Lease) ([]patch.Delta, error) {
	if r.damage != nil && r.damagedSlot >= l.LogFrom {
		return nil, r.damage
	}
	// Safeguard: noticing a lost loan.
	if err := lackedBy(l, r.loans); err != nil {
		return nil, err
	}
	// No lease names a node before its first slot is saved.
	if reached := max(r.seenNext, l.LogFrom, 1); r.end < reached {
		return nil, fmt.Errorf("%w: the log of %s has lost its slots from %d to at least %d", record.ErrDamaged, r.node, r.end, reached-1)
	}
	return r.commitsAfter(l), nil
}

func (r *Remains) commitsAfter(l lease.Lease) []patch.Delta {
	commits := keyspace.Within(r.commits, l.Range, func(c commit) keyspace.Hash { return c.hash })
	tail := make([]patch.Delta, 0, len(commits))
	for _, c := range commits {
		// Safeguard: the epoch in log entries.
		if c.Epoch == l.Epoch && c.Slot >= l.LogFrom {
			tail = append(tail, c.Delta)
		}
	}
	return tail
}

// Age returns the greatest age that the range of l, which names the fenced node, is known to have reached.
func (r *Remains) Age(l lease.Lease) time.Duration {
	age := l.Age
	for _, a := range r.ages {
		if a.Epoch == l.Epoch && a.Range.Covers(l.Range) {
			age = max(age, a.Age)
		}
	}
	return age
}

// Served reports whether the log shows that the fenced node, which l names, has served the range of l.
func (r *Remains) Served(l lease.Lease) bool {
	commits := keyspace.Within(r.commits, l.Range, func(c commit) keyspace.Hash { return c.hash })
	return slices.ContainsFunc(commits, func(c commit) bool { return c.Epoch == l.Epoch }) ||
		slices.ContainsFunc(r.ages, func(a Age) bool { return a.Epoch == l.Epoch && a.Range == l.Range })
}

// Floor returns the oldest release that may hold the range of l, which names the fenced node.
// Safeguard: the number as a fencer's floor.
func (r *Remains) Floor(l lease.Lease) int { return max(l.Floor, r.state.Value.Release) }

// Epochs has the ranges whose leases may need the log, each with its last epoch there. It fails if that cannot be known, unless the rest has been given up.
func (r *Remains) Epochs() (map[keyspace.Range]uint64, error) {
	epochs := map[keyspace.Range]uint64{}
	for _, c := range r.commits {
		epochs[c.Range] = max(epochs[c.Range], c.Epoch)
	}
	for _, a := range r.ages {
		epochs[a.Range] = max(epochs[a.Range], a.Epoch)
	}
	if r.GivenUp() {
		return epochs, nil
	}
	return epochs, r.damage
}
