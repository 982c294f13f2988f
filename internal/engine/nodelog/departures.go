package nodelog

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/record"
)

// Departures is one node's note of the revisions that leases have reached since they left a lost node. After a handoff,
// the giver's log and record show a lease from before it to be an older copy. A lost node records nothing, so its takers do.
// Each taker has a note of its own, so that none waits for another.
type Departures struct {
	key   string
	saved record.Record[Revisions]
}

func departuresFrom(lost string) string { return "reached/" + lost + "/" }

// NewDepartures returns the note that a writer keeps about a lost node. It makes no request.
func NewDepartures(lost, writer string) *Departures {
	return &Departures{key: departuresFrom(lost) + writer}
}

// Add returns once the store's note has the revisions. Only one call may run at a time.
func (d *Departures) Add(ctx context.Context, s record.Store, more Revisions) error {
	all := d.saved.Value.With(more)
	for old := d.saved; ; {
		found, err := record.Swap(ctx, s, d.key, old, all)
		switch {
		case err == nil:
			d.saved = found
			return nil
		case errors.Is(err, record.ErrConflict):
			old, all = found, all.With(found.Value)
		case errors.Is(err, record.ErrDamaged): // A note that the store has lost must stop no recovery.
			d.key, old = d.key+"+", record.Record[Revisions]{}
		default:
			return err
		}
	}
}

// ReadDepartures returns what all the notes about a lost node say. It passes over a note that is corrupt.
func ReadDepartures(ctx context.Context, s record.Store, lost string) (all Revisions, _ error) {
	listed, err := s.List(ctx, departuresFrom(lost), "")
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(parallelReads)
	for _, info := range listed {
		reads.Go(func() error {
			note, err := record.Read[Revisions](ctx, s, info.Key)
			mu.Lock()
			defer mu.Unlock()
			all = all.With(note.Value)
			return unlessDamaged(err)
		})
	}
	err = errors.Join(err, reads.Wait())
	return all, err
}
