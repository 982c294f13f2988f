package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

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
	if fence.Phase == cellmove.Gone {
		text, _ := json.Marshal(fence) // It cannot fail for this type.
		p.Fence = string(text)
	}
	return p, cmp.Or(unread, unencoded, err)
}

// putBackDeleted has a deleted cell send its entries and have its fence, by deleting it again. A cell that has its name by now is left alone.
func (b *Server) putBackDeleted(ctx context.Context, p cellops.Parcel, terms cellops.WriteTerms) error {
	waiting, err := feed.Decode([]byte(p.Waiting))
	var fence cellmove.Fence
	if p.Fence != "" && err == nil {
		err = json.Unmarshal([]byte(p.Fence), &fence)
	}
	if err != nil {
		return command.Refuse(http.StatusBadRequest, err)
	}
	if p.Fence != "" {
		if err := cellmove.PutSign(ctx, b.kernel.Engine.FleetStore(), p.Cell); err != nil {
			return err
		}
	}
	o := overwrite.Content{Fence: fence, File: io.NewSectionReader(nil, 0, 0), Waiting: waiting, Key: terms.Key, OfLoad: terms.OfLoad, Receipt: reply.Overwritten}
	objection := func(empty bool) error {
		if empty {
			return b.checkLoad(terms)
		}
		return cmp.Or(b.checkLoad(terms), errInUse)
	}
	err = b.overwrite(ctx, p.Cell, o, objection)
	if errors.Is(err, errInUse) {
		return nil
	}
	return err
}
