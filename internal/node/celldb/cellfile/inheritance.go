package cellfile

import (
	"context"
	"io"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/celldb/feeddb"
	"sluice.dev/sluice/internal/node/celldb/fencedb"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/purgedb"
	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/feed"
)

// Inheritance is what a cell's next content must know of its last.
type Inheritance struct {
	answerdb.Bequest
	Mail maildb.Correspondence
	// Purges has the IDs of those that are to mark the cell.
	Purges []string
	// Entries are those that wait for the feed's consumer. ForFeed says that a deleted cell must stay for those that it has already.
	Entries []feed.Entry
	ForFeed bool
	// Marks are given to the file, in order.
	Marks [][]byte
	// Restored, unless zero, is set among the file's timers.
	Restored timerdb.Timer
	// HoldRuns, unless empty, is why the file's runs are to wait for someone to resume them.
	HoldRuns string
	// Fence takes the place of any that the file has.
	Fence cellmove.Fence
	// Arrival, unless nil, is for fencedb.Records.NoteArrival. A deleted cell needs no remnant for it.
	Arrival *uint64
}

// IsEmpty reports whether a cell that is deleted needs no remnant for b.
func (b Inheritance) IsEmpty() bool {
	return len(b.Answers)+len(b.Purges)+len(b.Entries) == 0 && !b.ForFeed && !b.Mail.HasSenders() && b.Restore == 0 && b.Load == nil && b.Fence.Phase == ""
}

// WithInheritance returns a copy of a cell's file, or for no file a remnant, that has the inheritance.
func WithInheritance(ctx context.Context, p *celldb.Pool, file *io.SectionReader, b Inheritance, now answerdb.Moment) (*io.SectionReader, error) {
	return p.Amended(ctx, file, func(s *celldb.Session) error {
		if err := answerdb.Of(s).Inherit(b.Bequest, now); err != nil {
			return err
		}
		if b.Restored.Due != 0 {
			if err := timerdb.Of(s).Set(b.Restored); err != nil {
				return err
			}
		}
		if b.HoldRuns != "" {
			if err := rundb.Of(s).HoldAll(b.HoldRuns, p.Calendar.Now()); err != nil {
				return err
			}
		}
		for _, mark := range b.Marks {
			if err := answerdb.Of(s).AddMark(mark); err != nil {
				return err
			}
		}
		if err := feeddb.Of(s).Inherit(b.Entries); err != nil {
			return err
		}
		if err := maildb.InboxOf(s).Inherit(b.Mail, p.Calendar.Now()); err != nil {
			return err
		}
		if err := maildb.InboxOf(s).LowerAges(now.Age); err != nil {
			return err
		}
		if b.Arrival != nil {
			if err := fencedb.Of(s).NoteArrival(*b.Arrival); err != nil {
				return err
			}
		}
		if err := fencedb.Of(s).SetFence(b.Fence); err != nil {
			return err
		}
		return purgedb.Of(s).Replace(b.Purges)
	})
}
