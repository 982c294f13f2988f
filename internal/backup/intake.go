package backup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// blobBytes bounds the objects that hold cells' chunks.
const blobBytes = 4 << 20

// intake saves one stream of parcels.
type intake struct {
	Archive
	// kept has what the archive has already of each cell.
	kept    map[string]entry
	entries []entry
	mail    map[string]cellops.MailPrint
	stamped map[keyspace.Hash]int64
	unread  map[string]string
	damage  cellops.RangeDamage
	saved   int64
	// blob is being filled, with the chunks that await its sum.
	blob    []byte
	waiting []*chunk
}

func (in *intake) readAll(ctx context.Context, parcels io.Reader) error {
	err := cellops.ReadParcels(parcels, func(p cellops.Parcel, next func() (cellops.Chunk, error)) error {
		if p.Failure != "" {
			in.unread[p.Cell] = p.Failure
			return nil
		}
		in.stamped[keyspace.HashOf(p.Cell)] = p.Stamped
		if p.Mail != 0 {
			in.mail[p.Cell] = p.Mail
		}
		if p.Same {
			e := in.kept[p.Cell]
			e.Commit, e.Stamped = p.Commit, p.Stamped
			in.entries = append(in.entries, e)
			return nil
		}
		return in.take(ctx, p, next)
	})
	if errors.As(err, &in.damage) {
		return nil
	} else if err != nil {
		return err
	}
	return in.flush(ctx)
}

func (in *intake) take(ctx context.Context, p cellops.Parcel, next func() (cellops.Chunk, error)) error {
	e, earlier := entry{p.Cell, p.Print, p.Bytes, make([]chunk, p.Chunks()), p.Commit, p.Stamped, p.Waiting, p.HasEntries, p.Fence}, in.kept[p.Cell].Chunks
	for i := range e.Chunks {
		piece, err := next()
		if err != nil {
			return err
		}
		if i < len(earlier) && earlier[i].Sum == piece.Sum {
			e.Chunks[i] = earlier[i]
			continue
		}
		if _, err := piece.Unpack(); err != nil {
			return fmt.Errorf("cell %q arrived damaged: %w", p.Cell, err)
		}
		if len(in.blob)+len(piece.Packed) > blobBytes {
			if err := in.flush(ctx); err != nil {
				return err
			}
		}
		e.Chunks[i] = chunk{Sum: piece.Sum, Offset: len(in.blob), Length: len(piece.Packed)}
		in.blob, in.waiting = append(in.blob, piece.Packed...), append(in.waiting, &e.Chunks[i])
	}
	in.entries = append(in.entries, e)
	return nil
}

func (in *intake) flush(ctx context.Context) error {
	if len(in.blob) == 0 {
		return nil
	}
	sum, err := in.put(ctx, dataKey, in.blob)
	for _, piece := range in.waiting {
		piece.Blob = sum
	}
	in.saved, in.blob, in.waiting = in.saved+int64(len(in.blob)), nil, nil
	return err
}
