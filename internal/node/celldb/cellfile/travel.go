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

// Naturalize makes the file of a cell that was frozen in another fleet fit for this one. It returns its new size, and the names of its answers.
// All of it stays but for its sockets and the letters that it has delivered.
func Naturalize(ctx context.Context, p *celldb.Pool, file celldb.Spool, size int64, from cellmove.Place, frozen cellmove.Fence, now answerdb.Moment) (int64, map[string]string, error) {
	answers := map[string]string{}
	size, err := p.Edit(ctx, file, size, func(s *celldb.Session) error {
		return errors.Join(
			answerdb.Of(s).Rebase(frozen.Age, now),
			answerdb.Of(s).Each(now.Age, func(a answerdb.Answer) { answers[string(a.ID)] = "" }),
			maildb.InboxOf(s).Rebase(frozen.Age, now.Age),
			maildb.NoteMove(s, from.ID, frozen.Other.ID),
			socketdb.Of(s).EndAll(),
			maildb.OutboxOf(s).DropDelivered())
	})
	return size, answers, err
}

// ArrivalOf is fencedb.Records.Arrival for a file.
func ArrivalOf(ctx context.Context, p *celldb.Pool, file io.ReaderAt, size int64) (*uint64, error) {
	s, err := p.Open(ctx, file, size)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	return fencedb.Of(s).Arrival()
}
