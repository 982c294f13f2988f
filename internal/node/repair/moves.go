package repair

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/node/backup"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/purge"
)

// A repair never changes where a cell lives. The damage may have taken any step of a move between fleets, so the cell's sign says which fence it gets.

// withSigns takes out of a loss the last whole states that a move has put an end to, and returns the fleet's signs.
func (s *Server) withSigns(ctx context.Context, loss damage.Loss) (damage.Loss, cellmove.Signs, error) {
	store := s.kernel.Engine.FleetStore()
	signs, err := cellmove.ReadSigns(ctx, store)
	loss.Cells = slices.Clone(loss.Cells)
	for i := 0; i < len(loss.Cells) && err == nil; i++ {
		c := &loss.Cells[i]
		if !signs.Has(cellops.IDOf(c.Name)) || c.Left.IsZero() {
			continue
		}
		var sign cellmove.StoredSign
		sign, err = cellmove.ReadSign(ctx, store, c.Name)
		if sign.Value.Fence.Phase == cellmove.Gone || sign.Value.Voids(damage.Age{Second: c.Left.Unix(), Commit: c.Commit}) {
			c.Left = time.Time{}
		}
	}
	return loss, signs, err
}

func (j *job) signOf(ctx context.Context, cell string) (cellmove.StoredSign, error) {
	if !j.signs.Has(cellops.IDOf(cell)) {
		return cellmove.StoredSign{}, nil
	}
	return cellmove.ReadSign(ctx, j.kernel.Engine.FleetStore(), cell)
}

// ageOf returns that of a copy which has every write from before the second asOf.
func ageOf(p cellops.Parcel, asOf int64) damage.Age {
	if p.Stamped == 0 {
		return damage.Age{Second: asOf, Commit: p.Commit}
	}
	return damage.Age{Second: p.Stamped, Commit: p.Commit}
}

// noteFence takes note of a cell that has moved, for the case that its sign does not know.
func (j *job) noteFence(p cellops.Parcel, asOf int64) error {
	content, err := backup.ContentOfDeleted(p, cellops.WriteTerms{})
	if left, _ := j.Left(p.Cell); left.Stamped <= asOf && content.Fence.Phase != "" && j.loss.Range.Contains(keyspace.HashOf(p.Cell)) {
		j.backupFences[p.Cell] = content.Fence
	}
	return err
}

// leftOf returns the fence and the age of a cell's last whole state.
func (j *job) leftOf(ctx context.Context, cell string) (remains cellmove.Remains, err error) {
	left, _ := j.Left(cell)
	if remains.Age = (damage.Age{Second: left.Stamped, Commit: left.Info.Commit}); left.Info.Bytes > 0 {
		remains.Fence, err = cellfile.FenceOf(ctx, j.kernel.Pool, j.kernel.Engine.Open(ctx, left), left.Info.Bytes)
	}
	return remains, err
}

// place returns the content that a cell gets for that which the repair has taken, and a function that stores its sign before the commit.
func (j *job) place(ctx context.Context, cell string, content overwrite.Content, age damage.Age) (_ overwrite.Content, sign func() error, _ error) {
	stored, err := j.signOf(ctx, cell)
	if err != nil {
		return content, nil, err
	}
	left, err := j.leftOf(ctx, cell)
	taken := cellmove.Remains{Fence: content.Fence, Age: age}
	if fence, moved := j.backupFences[cell]; moved {
		taken.Fence = fence
	} else if age == left.Age {
		taken.Fence = left.Fence
	}
	if err != nil || stored.Revision == 0 && left.Fence.Phase == "" && taken.Fence.Phase == "" {
		return content, func() error { return nil }, err
	}
	known := stored.Value
	known.Unknown = known.Unknown || stored.Revision == 0 // The store has lost the sign too.
	next, keeps := known.Repaired(left, taken)
	content.Fence, content.HasArrived = next.Fence, next.Arrived != ""
	if image, _ := j.Left(cell); keeps && !kernel.IsEmpty(image.Info) && !next.Voids(left.Age) {
		content.Arrival, err = cellfile.ArrivalOf(ctx, j.kernel.Pool, j.kernel.Engine.Open(ctx, image), image.Info.Bytes)
	}
	if !keeps && content.File.Size() > 0 { // The step that ended this state was a purge, and may be lost with its mark.
		content = overwrite.Content{File: overwrite.NoFile(), Repairs: true, Purges: content.Purges, Purge: purge.NewID(), Fence: next.Fence, Travels: true}
	}
	// A transaction that is run again must not take its own swap for another's.
	return content, sync.OnceValue(func() error { return cellmove.SwapSign(ctx, j.kernel.Engine.FleetStore(), cell, stored, next) }), err
}

// placeUnlisted is for a range that has lost its list of cells. A name that is empty now may have lost its fence, the step that lifted one, or a cell that had arrived.
func (j *job) placeUnlisted(ctx context.Context) error {
	if !j.loss.Whole {
		return nil
	}
	store := j.kernel.Engine.FleetStore()
	signs, err := j.signs.In(ctx, store, j.loss.Range)
	if err != nil {
		return err
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(j.loss.Deleted)), maps.Keys(j.backupFences))
	for _, sign := range signs {
		names = append(names, sign.Value.Cell)
	}
	placed := map[cellops.CellID]bool{}
	for _, c := range j.outcome().Cells {
		placed[cellops.IDOf(c.Name)] = true
	}
	for _, cell := range names {
		id := cellops.IDOf(cell)
		if _, moved := j.backupFences[cell]; cell == "" || placed[id] || !moved && !j.signs.Has(id) {
			continue
		}
		placed[id] = true
		if err := j.keepWhatIsLeft(ctx, cell); err != nil {
			return err
		}
	}
	for _, sign := range signs {
		if !placed[sign.Value.ID] {
			err = errors.Join(err, cellmove.GiveUpArrival(ctx, store, sign))
		}
	}
	return err
}
