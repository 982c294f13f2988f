package fleet

import (
	"cmp"
	"context"
	"fmt"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// ReadNewest is cluster.ReadFleet to which a record that has been put back from an older copy is damaged too.
func ReadNewest(ctx context.Context, s record.Store, name string) (record.Record[Fleet], error) {
	marks := make(chan record.Record[Fleet], 1)
	go func() {
		mark, _ := record.Read[Fleet](ctx, s, cluster.NamesPrefix+name) // One that cannot be read shows nothing.
		marks <- mark
	}()
	found, err := cluster.ReadFleet[Fleet](ctx, s, name)
	mark := <-marks
	if err == nil && found.Revision < mark.Revision {
		found, err = cluster.ReadFleet[Fleet](ctx, s, name) // It may have changed between the two reads.
	}
	if err == nil && found.Revision < mark.Revision && !found.Value.Ends(mark.Value) {
		return record.Record[Fleet]{}, fmt.Errorf("%w: %s is an older copy: it has revision %d, and had reached %d. %s",
			record.ErrDamaged, Key(name), found.Revision, mark.Revision, cluster.LostFleetAdvice(name))
	}
	return found, cmp.Or(err, context.Cause(ctx))
}

// Ends reports whether f says that other is deleted. That is final, so it holds whichever has the later revision: an operator
// gives a fleet up by putting its mark in the record's place.
func (f Fleet) Ends(other Fleet) bool { return f.Deleted && f.ID == other.ID }
