package backup

import (
	"cmp"
	"context"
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
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/feed"
)

var errInUse = errors.New("the deleted cell's name is in use")

// leftBy returns cellops.Parcel.Waiting for a deleted cell.
func (b *Server) leftBy(ctx context.Context, image engine.Image) (string, error) {
	entries, err := b.waitingIn(ctx, image)
	if err != nil {
		return "", err
	}
	for i := range entries {
		entries[i].Cell = image.Info.Name
	}
	lines, err := feed.Encode(entries)
	return string(lines), err
}

func (b *Server) waitingIn(ctx context.Context, image engine.Image) ([]feed.Entry, error) {
	if kernel.IsEmpty(image.Info) {
		if entries, err := cellfile.WaitingEntries(ctx, b.kernel.Pool, b.kernel.Engine.Open(ctx, image), image.Info.Bytes); err == nil {
			return entries, nil
		}
	}
	// The image is from before the deletion, or a compaction has taken its packs.
	entries, refusal, err := command.Operate(ctx, b.kernel, sched.Background, image.Info.Name, false, func(c *kernel.Call) ([]feed.Entry, error) {
		if c.View.Info().Bytes == 0 {
			return nil, nil
		}
		return cellfile.WaitingEntries(c.Context(), b.kernel.Pool, c.View, c.View.Info().Bytes)
	})
	return entries, command.ForOperator(refusal, err, false)
}

// putBackDeleted has a deleted cell send its entries, by deleting it again. A cell that has its name by now is left alone.
func (b *Server) putBackDeleted(ctx context.Context, p cellops.Parcel, terms cellops.WriteTerms) error {
	waiting, err := feed.Decode([]byte(p.Waiting))
	if err != nil {
		return command.Refuse(http.StatusBadRequest, err)
	}
	o := overwrite.Content{File: io.NewSectionReader(nil, 0, 0), Waiting: waiting, Key: terms.Key, OfLoad: terms.OfLoad, Receipt: reply.Overwritten}
	objection := func(empty bool) error {
		if empty {
			return b.checkLoad(terms)
		}
		return cmp.Or(b.checkLoad(terms), errInUse)
	}
	err = command.WhileBusy(ctx, func() error { return b.overwriter.Transact(ctx, b.kernel, sched.Background, p.Cell, o, objection) })
	if errors.Is(err, errInUse) {
		return nil
	}
	return err
}
