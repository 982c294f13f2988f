package restorer

import (
	"context"

	"sluice.dev/sluice/internal/controller/restore/mail"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/letters"
)

// CompareLetters is mail.Compare over the fleet as the leader sees it.
func (s *Restorer) CompareLetters(ctx context.Context, subjects letters.Subjects) ([]letters.Break, error) {
	ctx, cancel := s.within(ctx)
	defer cancel()
	return mail.Compare(ctx, s.each(func(string) {}), subjects)
}

// QueueLettersAgain is mail.QueueAgain likewise. It returns once no node, present or future, takes a parcel that would overtake those letters.
func (s *Restorer) QueueLettersAgain(ctx context.Context, setbacks letters.Setbacks) error {
	ctx, cancel := s.within(ctx)
	defer cancel()
	if err := mail.QueueAgain(ctx, s.each(func(string) {}), setbacks, s.Fleet.Nodes().Stranded); err != nil {
		return err
	}
	err := s.Fleet.Amend(ctx, func(f fleet.Fleet) fleet.Fleet {
		f.Requeues++
		return f
	})
	if err != nil {
		return err
	}
	return s.Announce(ctx)
}
