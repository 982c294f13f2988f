package fleet

import (
	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// Data returns the fleet's part of a role's store.
func (f Fleet) Data(root record.Store) record.Store {
	return cluster.DataOf(root, f.ID, bucket.Trust(f.Parent == ""))
}
