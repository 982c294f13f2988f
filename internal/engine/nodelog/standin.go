package nodelog

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strconv"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lane"
	"sluice.dev/sluice/internal/protocol/lease"
)

// IsRecordLost reports whether a read of a node's record has found it missing or corrupt.
func IsRecordLost(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged)
}

// standIn returns a record for a node whose own is lost, by which a fencer ends its log and reads all that the store has of it.
// Whatever the lost record may have said, the stand-in says what makes a fencer the most careful.
func standIn(ctx context.Context, s record.Store, node string) (State, error) {
	state := State{Phase: Fencing, GivenUp: true, Pipelined: true, LetsGo: true, LeaseMillis: LongestLease.Milliseconds()}
	var batches []uint64
	var err error
	if state.Lanes, batches, err = findBatches(ctx, s, node); err != nil {
		return state, err
	}
	if state.Tails, err = findTails(ctx, s, node); err != nil {
		return state, err
	}
	trimmed, err := readTails(ctx, s, node, state.Tails)
	if len(batches) > 0 {
		state.Trim, state.Saved = slices.Min(batches), slices.Max(batches)+1
	}
	// A batch outlasts its trim for a while, and its commits must not count twice.
	for _, c := range slices.Concat(trimmed.commits...) {
		state.Trim = max(state.Trim, c.Slot+1)
	}
	// The newest tail object may be lost too. Naming one more has fencers salvage the commits, which need not follow each other.
	state.Tails.To++
	state.Tails.From = max(state.Tails.From, max(state.Tails.To, maxTails)-maxTails)
	return state, err
}

// findBatches returns the lanes that a node may have used, and the numbers of its batches there and in its own slots.
func findBatches(ctx context.Context, s record.Store, node string) (lanes []lane.Name, batches []uint64, _ error) {
	listed, err := s.List(ctx, LaneKey(""), "")
	if err != nil {
		return nil, nil, err
	}
	for _, info := range listed {
		switch found, err := readLaneState(ctx, s, path.Base(info.Key)); {
		case err != nil && !errors.Is(err, record.ErrDamaged):
			return nil, nil, err
		case err == nil && found.Value.Phase != Sealed:
			lanes = append(lanes, lane.Name{ID: path.Base(info.Key)})
		}
	}
	carried, err := inspectLanes(ctx, s, node, lanes)
	if err != nil {
		return nil, nil, err
	}
	batches = slices.Collect(maps.Keys(carried.batches))
	slots, err := ownSlots(node).list(ctx, s, 0)
	for _, slot := range slots {
		if !slot.isSeal {
			batches = append(batches, slot.number)
		}
	}
	return lanes, batches, err
}

// findTails returns the numbers of a node's newest tail objects.
func findTails(ctx context.Context, s record.Store, node string) (found Tails, _ error) {
	listed, err := s.List(ctx, tailPrefix(node), "")
	for _, info := range listed {
		if number, err := strconv.ParseUint(path.Base(info.Key), 16, 62); err == nil {
			if found.count() == 0 {
				found.From = number
			}
			found.To = number + 1
		}
	}
	found.From = max(found.From, max(found.To, maxTails)-maxTails)
	return found, err
}

// findLoans returns the tail objects that a node may have borrowed: those of each giver through whose will one of its leases has passed.
func findLoans(ctx context.Context, s record.Store, leases []lease.Record) (loans []Loan, _ error) {
	// The lease that lags most comes first, so the oldest loan does too.
	for _, resolved := range slices.SortedFunc(slices.Values(leases), func(a, b lease.Record) int { return b.Value.Wills - a.Value.Wills }) {
		passed, err := lease.ReadStored(ctx, s, resolved.Value.Range)
		for err == nil && passed.Value.Epoch < resolved.Value.Epoch {
			giver := passed.Value.Holder.Name
			at := slices.IndexFunc(loans, func(l Loan) bool { return l.Author == giver })
			if at < 0 {
				at, loans = len(loans), append(loans, Loan{Author: giver, Shares: map[keyspace.Range]Share{}})
				if loans[at].Tails, err = findTails(ctx, s, giver); err != nil {
					return nil, err
				}
			}
			loans[at].Shares[passed.Value.Range] = Share{Epoch: passed.Value.Epoch, LogFrom: passed.Value.LogFrom, CarriedAs: resolved.Value.Epoch}
			var will *lease.Will
			if will, err = lease.ReadWill(ctx, s, giver); err == nil && will.Ends(passed.Value) {
				passed, err = will.Apply(passed)
			} else if err == nil {
				err = record.ErrConflict // The lease has changed since it was resolved.
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(loans, func(l Loan) bool { return l.count() == 0 }), nil
}

// saveStandIn writes a record, unless the node's own has been put back.
func saveStandIn(ctx context.Context, s record.Store, node string, state State) error {
	data, err := record.Encode(1, state)
	if err != nil {
		return err
	}
	// Only a listing has the ETag of an object that the store cannot read.
	listed, err := s.List(ctx, StateKey(node), "")
	if err != nil {
		return err
	}
	when := bucket.Condition{IfAbsent: true}
	if len(listed) > 0 && listed[0].Key == StateKey(node) {
		when = bucket.Condition{IfMatch: listed[0].ETag}
	}
	if _, err := record.Read[State](ctx, s, StateKey(node)); !IsRecordLost(err) {
		return err
	}
	_, err = bucket.Retry(ctx, s.Clock, func(ctx context.Context) (string, error) { return s.Bucket.Put(ctx, StateKey(node), data, when) })
	if errors.Is(err, bucket.ErrPrecondition) { // Another repair, or an earlier attempt, has written one.
		return nil
	}
	return err
}
