package repair

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/purgedb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/purge"
)

// A purge erases only a cell that has its mark, and takes any other for one that was made anew. Damage can take the mark,
// with the deletion. So a repair goes by the intents in the store, and gives their cells their marks again.

// withPurges says in a loss which of its cells a purge has yet to erase, and returns those purges' IDs.
func (s *Server) withPurges(ctx context.Context, loss damage.Loss) (damage.Loss, map[string][]string, error) {
	store, ids := s.kernel.Engine.FleetStore(), map[string][]string{}
	intents, _, err := purge.Pending(ctx, store, func(purge.ID) bool { return false }, math.MaxInt)
	if err != nil {
		return loss, nil, err
	}
	loss.Cells = slices.Clone(loss.Cells)
	for _, in := range intents {
		at, listed := loss.Find(in.Cell)
		if !listed && (!loss.Whole || !loss.Range.Contains(keyspace.HashOf(in.Cell))) {
			continue
		}
		last, err := purge.Last(ctx, store, cellops.IDOf(in.Cell).Check)
		erased, unread := purge.HasErased(ctx, store, in.ID)
		if err := cmp.Or(err, unread); err != nil {
			return loss, nil, err
		} else if erased || purge.IsErased(last) {
			continue
		}
		if !listed {
			loss.Cells = slices.Insert(loss.Cells, at, damage.Cell{Name: in.Cell})
		}
		loss.Cells[at].Purged, ids[in.Cell] = true, append(ids[in.Cell], string(in.ID))
	}
	return loss, ids, nil
}

// keepPurging deletes a cell again, unless what is left of it has its purges' marks, and so is from after their deletions.
func (j *job) keepPurging(ctx context.Context, c *damage.Cell) error {
	ids := j.purges[c.Name]
	if left, _ := j.Left(c.Name); !kernel.IsEmpty(left.Info) {
		marks, err := j.marksOf(ctx, left)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(ids, func(id string) bool { return !slices.Contains(marks, id) }) {
			c.Purged = false
			return j.keepWhatIsLeft(ctx, c.Name)
		}
	}
	c.Left = time.Time{}
	return j.overwrite(ctx, c.Name, overwrite.Content{File: overwrite.NoFile(), Purge: purge.ID(ids[0])}, damage.Age{})
}

// marksOf finds none in a file that is no sound database.
func (j *job) marksOf(ctx context.Context, state engine.Image) (marks []string, _ error) {
	file := &snapshot.WatchedFile{ReaderAt: j.kernel.Engine.Open(ctx, state)}
	db, err := j.kernel.Pool.Open(ctx, file, state.Info.Bytes)
	if err == nil {
		defer db.Close()
		marks, err = purgedb.Of(db).IDs()
	}
	if file.Err != nil || celldb.IsCorrupt(err) {
		return nil, file.Err
	}
	return marks, err
}
