package cellfile

import (
	"context"
	"errors"
	"io"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/celldb/fencedb"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/protocol/cellmove"
)

// FenceOf reads only the header of a file that has none.
func FenceOf(ctx context.Context, p *celldb.Pool, file io.ReaderAt, size int64) (none cellmove.Fence, _ error) {
	if size == 0 {
		return none, nil
	}
	if fenced, err := celldb.IsFenced(file); !fenced || err != nil {
		return none, err
	}
	s, err := p.Open(ctx, file, size)
	if err != nil {
		return none, err
	}
	defer s.Close()
	return fencedb.Of(s).Fence()
}

// Naturalize makes the file of a cell that was frozen in another fleet fit for this one, and returns its new size.
// All of it stays but for its sockets and the letters that it has delivered.
func Naturalize(ctx context.Context, p *celldb.Pool, file celldb.Spool, size int64, frozen cellmove.Fence, now answerdb.Moment) (int64, error) {
	return p.Edit(ctx, file, size, func(s *celldb.Session) error {
		return errors.Join(answerdb.Of(s).Rebase(frozen.Age, now), socketdb.Of(s).EndAll(), maildb.OutboxOf(s).DropDelivered())
	})
}
