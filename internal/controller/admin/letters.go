package admin

import (
	"context"
	"io"

	"sluice.dev/sluice/internal/controller/restore"
	"sluice.dev/sluice/internal/protocol/damage"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/letters"
)

const compareLettersPath = "/v1/letters/compare"

var errSlowSenders = fleet.ConflictError("some cells' nodes did not read them in time: see `sluice status`")

// LettersQuery asks for the letters that some cells have no record of, though the other cell has.
type LettersQuery struct {
	Ref
	Subjects letters.Subjects `json:"subjects"`
}

// CompareLetters reads every cell of the fleet.
func (c *Client) CompareLetters(ctx context.Context, q LettersQuery) (all []restore.Letters, _ error) {
	err := readListing(ctx, c, compareLettersPath, q, func(line ListingLine) error {
		if line.Letters != nil {
			all = append(all, *line.Letters)
		}
		return nil
	})
	return all, err
}

func (s *server) compareLetters(ctx context.Context, q LettersQuery, w io.Writer) error {
	f, restores, err := s.restorerOf(q.Fleet, Pin{})
	if err != nil {
		return err
	} else if f.Parent != "" {
		return invalid("a preview's letters cannot be compared")
	}
	if outdated, err := s.Controller.Outdated(q.Fleet); err != nil {
		return err
	} else if outdated {
		return fleet.ConflictError(q.Fleet + " runs a program of an earlier Sluice, which cannot compare letters: rebuild the app, and deploy it")
	}
	ctx, cancel := context.WithTimeoutCause(ctx, LongestSurvey, errSlowSenders)
	defer cancel()
	breaks, err := restores.CompareLetters(ctx, q.Subjects)
	if err != nil {
		return err
	}
	return writeListing(w, ListingLine{}, nil, restore.ListLetters(breaks))
}

// LostLetters says which letters a repair is about to cost.
type LostLetters struct {
	Ref
	Pin
	Setbacks letters.Setbacks `json:"setbacks"`
}

func (LostLetters) detail() string { return "queues lost letters" }

func (s *server) queueLettersAgain(ctx context.Context, lost LostLetters) (None, error) {
	f, restores, err := s.restorerOf(lost.Fleet, lost.Pin)
	if err == nil {
		_, _, err = s.repairable(ctx, lost.Fleet)
	}
	if err == nil {
		err = damage.SaveSetbacks(ctx, s.dataOf(f.ID), lost.Setbacks, s.now())
	}
	if err != nil {
		return None{}, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, LongestSurvey, errSlowSenders)
	defer cancel()
	return None{}, restores.QueueLettersAgain(ctx, lost.Setbacks)
}
