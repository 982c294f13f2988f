package sim

import (
	"context"
	"reflect"
	"slices"

	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/lease"
)

// auditWill checks a change of a node's record that has just landed.
func (s *simulation) auditWill(giver string, before, after nodelog.State) {
	if reflect.DeepEqual(before.Will, after.Will) {
		return
	}
	s.lookups.Clear()
	if before.Will != nil || before.Phase != nodelog.Open {
		s.oracle.violate("promise 2: the record of %s was %s with the will %+v, and now has %+v", giver, before.Phase, before.Will, after.Will)
		return
	}
	ctx := context.Background()
	given, givenErr := nodelog.Inspect(ctx, s.truth(), giver)
	carried, carriedErr := nodelog.Inspect(ctx, s.truth(), after.Will.Heir.Name)
	if givenErr != nil || carriedErr != nil {
		return // Some scenarios damage logs.
	}
	for span, tenure := range after.Will.Ranges {
		resolved, err := lease.Read(ctx, s.truth(), span)
		if err != nil || resolved.Value.Wills == 0 || resolved.Value.Epoch != tenure.Epoch+1 {
			continue // The heir has tired of waiting, and has swapped the lease.
		}
		if heir, _ := given.Heir(lease.Lease{Range: span, Epoch: tenure.Epoch}); heir != after.Will.Heir {
			s.oracle.violate("promise 2: %s has willed range %s to %+v, and its mark names %+v", giver, span, after.Will.Heir, heir)
		}
		var marked lease.Lease
		s.set(func() { marked = s.marks.ended[span] })
		tail, givenErr := given.Tail(marked)
		kept, carriedErr := carried.Tail(resolved.Value)
		same := func(a, b patch.Delta) bool { return a.Cell == b.Cell && a.To == b.To }
		lost := func(d patch.Delta) bool {
			return !slices.ContainsFunc(kept, func(k patch.Delta) bool { return same(d, k) })
		}
		if givenErr == nil && carriedErr == nil && slices.ContainsFunc(tail, lost) {
			s.oracle.violate("promise 1: %s has willed range %s to %s, whose log lacks some of its tail", giver, span, after.Will.Heir.Name)
		}
	}
}
