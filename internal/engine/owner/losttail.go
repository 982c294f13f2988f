package owner

import (
	"errors"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/lease"
)

// tailOf returns the commits of a fenced log that follow a lease's packs, and the lease to add them to. It fails if the lease
// may be an older copy. So it does if the log may have lost some, unless an operator has given those up: the lease then has a gap.
func (l *library) tailOf(stored lease.Record, log *nodelog.Remains) (lease.Record, []patch.Delta, error) {
	if err := log.CheckRevision(stored); err != nil {
		return stored, nil, err
	}
	tail, err := log.Tail(stored.Value)
	if err == nil && log.PredatesRevisions() {
		stored, tail, err = l.withUnnamedPack(stored, tail)
	}
	if errors.Is(err, record.ErrDamaged) && log.GivenUp() {
		stored.Value = stored.Value.Checkpoint(lease.GapAfter(stored, l.Calendar.Now()), stored.Value.LogFrom)
		return stored, log.Salvage(stored.Value), nil
	}
	return stored, tail, err
}
