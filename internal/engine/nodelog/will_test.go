package nodelog

import (
	"math"
	"testing"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

func TestTheRolesCanReadTheLargestWill(t *testing.T) {
	state := State{Will: &lease.Will{Ranges: lease.Tenures{}}, Leases: Revisions{}}
	for i := range keyspace.Range(lease.MostWilled) {
		span := 1<<48 + i<<32
		state.Will.Ranges[span], state.Leases[span] = lease.Tenure{Epoch: math.MaxUint32, Age: math.MaxInt64}, math.MaxUint32
	}
	if stored, err := record.Encode(1, state); err != nil || int64(len(stored)) > cluster.DataCap().Bytes {
		t.Errorf("the record has %d bytes: %v", len(stored), err)
	}
}
