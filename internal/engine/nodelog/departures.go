package nodelog

import (
	"context"
	"errors"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

// Departures is one node's note of the revisions that leases have reached since they left a lost node. After a handoff,
// the giver's log and record show a lease from before it to be an older copy. A lost node records nothing, so its takers do.
// Each taker has a note of its own, so that none waits for another.
type Departures struct {
	// The note's key is name, and then a number once it has moved.
	name  string
	moves int
	saved record.Record[Revisions]
}

// errResting is for stores that take one write a second to a key.
var errResting = errors.New("the store has throttled a second write to the key")

func departuresFrom(lost string) string { return "reached/" + lost + "/" }

// NewDepartures returns the note that a writer keeps about a lost node. It makes no request.
func NewDepartures(lost, writer string) *Departures {
	return &Departures{name: departuresFrom(lost) + writer}
}

func (d *Departures) key() string {
	if d.moves == 0 {
		return d.name
	}
	return d.name + "+" + strconv.Itoa(d.moves)
}

// swap gives up with errResting if the store throttles a change. A new note waits its turn, so a store that throttles all gets no more calls.
func (d *Departures) swap(ctx context.Context, s record.Store, old record.Record[Revisions], all Revisions) (record.Record[Revisions], error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	if old.Revision > 0 {
		s.Bucket = bucket.OnThrottle(s.Bucket, func() { giveUp(errResting) })
	}
	found, err := record.Swap(ctx, s, d.key(), old, all)
	if err != nil && errors.Is(context.Cause(ctx), errResting) {
		err = errResting
	}
	return found, err
}

// Add returns once the store's note has the revisions. Only one call may run at a time.
func (d *Departures) Add(ctx context.Context, s record.Store, more Revisions) error {
	all := d.saved.Value.With(more)
	for old := d.saved; ; {
		found, err := d.swap(ctx, s, old, all)
		switch {
		case err == nil:
			d.saved = found
			return nil
		case errors.Is(err, record.ErrConflict):
			old, all = found, all.With(found.Value)
		// A note that the store has lost must stop no recovery. Nor should writes wait for one that it will not change so soon.
		case errors.Is(err, record.ErrDamaged), errors.Is(err, errResting):
			old = record.Record[Revisions]{}
			d.moves, d.saved.Revision, d.saved.ETag = d.moves+1, 0, ""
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
