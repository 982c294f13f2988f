package restore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/protocol/cellops"
)

const (
	// A large past is read by pastReaders at once, each of which may wait for the store. They take pastStretch at a time.
	pastReaders = 8
	pastStretch = 4 * snapshot.Chunk
)

// Former is a cell at a point of its past.
type Former struct {
	engine.Past
	point cellops.Point
	// erasures is what Purger.Erasures said before the past was read.
	erasures uint64
}

// FormerOf opens a cell as it was at a target's point.
func (rs *Restorer) FormerOf(ctx context.Context, t cellops.Target) (Former, error) {
	if err := command.CheckName(t.Cell); err != nil {
		return Former{}, err
	}
	erasures := rs.purger.Erasures(t.Cell)
	past, err := rs.kernel.Engine.Past(ctx, t.Cell, t.Past)
	return Former{past, t.Past, erasures}, err
}

// CopyPast returns a spool that lasts until ctx ends. It calls spend before it reads so many bytes.
func (rs *Restorer) CopyPast(ctx context.Context, was Former, spend func(context.Context, int) error) (celldb.Spool, error) {
	size := was.Info().Bytes
	if size <= pastStretch {
		data := make([]byte, size)
		return celldb.NewSpool(data), readPast(ctx, was, data, 0, spend)
	}
	file, err := rs.copier.NewSpool(ctx)
	if err != nil {
		return nil, err
	}
	var next atomic.Int64
	readers, ctx := errgroup.WithContext(ctx)
	for range min(pastReaders, size/pastStretch) {
		readers.Go(func() error { return rs.copyStretches(ctx, was, file, &next, spend) })
	}
	return file, cmp.Or(readers.Wait(), file.Truncate(size))
}

// copyStretches opens the past afresh, since one copy of it takes one read at a time.
func (rs *Restorer) copyStretches(ctx context.Context, was Former, file io.WriterAt, next *atomic.Int64, spend func(context.Context, int) error) error {
	info := was.Info()
	own, err := rs.kernel.Engine.Past(ctx, info.Name, was.point)
	if err != nil {
		return err
	} else if own.Info() != info {
		return fmt.Errorf("%w: the cell has changed during the read", engine.ErrAgain)
	}
	buffer := make([]byte, pastStretch)
	for {
		at := next.Add(pastStretch) - pastStretch
		if at >= info.Bytes {
			return nil
		}
		data := buffer[:min(pastStretch, info.Bytes-at)]
		err := readPast(ctx, own, data, at, spend)
		if err == nil && !patch.IsZero(data) { // Free pages take no disk.
			_, err = file.WriteAt(data, at)
		}
		if err != nil {
			return err
		}
	}
}

func readPast(ctx context.Context, past io.ReaderAt, data []byte, at int64, spend func(context.Context, int) error) error {
	if err := spend(ctx, len(data)); err != nil {
		return err
	}
	if read, err := past.ReadAt(data, at); read < len(data) {
		return err
	}
	return nil
}

// Unmetered is the budget of what an operator asks of one cell.
func Unmetered(context.Context, int) error { return nil }
