package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/feed"
)

var errInUse = errors.New("the deleted cell's name is in use")

// leftBy returns the parcel of a deleted cell.
func (b *Server) leftBy(ctx context.Context, image engine.Image) (cellops.Parcel, error) {
	if kernel.IsEmpty(image.Info) {
		if p, err := b.leftIn(ctx, b.kernel.Engine.Open(ctx, image), image.Info); err == nil {
			return p, nil
		}
	}
	// The image is from before the deletion, or a compaction has taken its packs.
	p, refusal, err := command.Operate(ctx, b.kernel, sched.Background, image.Info.Name, false, func(c *kernel.Call) (cellops.Parcel, error) {
		if c.View.Info().Bytes == 0 {
			return cellops.Parcel{}, nil
		}
		return b.leftIn(c.Context(), c.View, c.View.Info())
	})
	return p, command.ForOperator(refusal, err, false)
}

func (b *Server) leftIn(ctx context.Context, file io.ReaderAt, cell cellops.Info) (cellops.Parcel, error) {
	entries, unread := cellfile.WaitingEntries(ctx, b.kernel.Pool, file, cell.Bytes)
	for i := range entries {
		entries[i].Cell = cell.Name
	}
	lines, unencoded := feed.Encode(entries)
	p := cellops.Parcel{Cell: cell.Name, Waiting: string(lines)}
	fence, err := cellfile.FenceOf(ctx, b.kernel.Pool, file, cell.Bytes)
	if fence.HasMoved() {
		fence.Phase = cellmove.Gone
		text, _ := json.Marshal(fence) // It cannot fail for this type.
		p.Fence = string(text)
	}
	return p, cmp.Or(unread, unencoded, err)
}

// putBackDeleted has a deleted cell send its entries and have its fence, by deleting it again. A cell that has its name by now is left alone.
func (b *Server) putBackDeleted(ctx context.Context, p cellops.Parcel, terms cellops.WriteTerms) error {
	o, err := ContentOfDeleted(p, terms)
	if err != nil {
		return err
	}
	return b.putBackUnlessInUse(ctx, p.Cell, o, terms)
}

// ContentOfDeleted returns what a backup has of a deleted cell, as that cell's next content.
func ContentOfDeleted(p cellops.Parcel, terms cellops.WriteTerms) (overwrite.Content, error) {
	waiting, err := feed.Decode([]byte(p.Waiting))
	o := overwrite.Content{File: overwrite.NoFile(), Waiting: waiting, Key: terms.Key, OfLoad: terms.OfLoad, Receipt: reply.Overwritten}
	if p.Fence != "" && err == nil {
		err = json.Unmarshal([]byte(p.Fence), &o.Fence)
	}
	if err != nil {
		return o, command.Refuse(http.StatusBadRequest, err)
	}
	return o, nil
}

// putBackUnlessInUse is for content that replaces nothing: what a deleted cell has left, or a cell that another fleet may serve.
// Its fence comes back only in a fleet whose own moves have had no say, and goes into the cell's sign first.
func (b *Server) putBackUnlessInUse(ctx context.Context, cell string, o overwrite.Content, terms cellops.WriteTerms) error {
	objection := func(empty bool) error {
		switch err := b.checkLoad(terms); {
		case err != nil:
			return err
		case !empty:
			return errInUse
		case o.Fence.Phase == "":
			return nil
		}
		return signFence(ctx, b.kernel.Engine.FleetStore(), cell, o.Fence)
	}
	err := b.overwrite(ctx, cell, o, objection)
	if errors.Is(err, errInUse) {
		return nil
	}
	return err
}

// signFence runs in the cell's turn, so no step of a move comes between the sign and the commit.
func signFence(ctx context.Context, store record.Store, cell string, fence cellmove.Fence) error {
	for {
		sign, err := cellmove.ReadSign(ctx, store, cell)
		if err != nil {
			return err
		} else if !sign.Value.AdmitsBackup() {
			return errInUse
		}
		if err := cellmove.SwapSign(ctx, store, cell, sign, sign.Value.Settled(fence)); !errors.Is(err, record.ErrConflict) {
			return err
		}
	}
}
