// Package cellfile knows all the features that keep tables in a cell. It has their [Catalog], and the work on a whole cell that involves several.
package cellfile

import (
	"cmp"
	"context"
	"io"
	"math"
	"slices"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/celldb/feeddb"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/celldb/taskdb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/feed"
)

// Catalog is for celldb.NewPool. It has all tables that have a celldb.Feature, or are in exports.
var Catalog = []celldb.Tables{
	answerdb.Tables, timerdb.Tables, socketdb.Tables, maildb.OutboxTables, maildb.InboxTables, feeddb.Tables, rundb.Tables, rundb.ItemTables,
}

// FirstTimer returns when that of a cell's file is due, or zero if it has none.
func FirstTimer(ctx context.Context, p *celldb.Pool, file io.ReaderAt, size int64) (int64, error) {
	s, err := p.Open(ctx, file, size)
	if err != nil {
		return 0, err
	}
	defer s.Close()
	timer, err := timerdb.Of(s).Next()
	return timer.Due, err
}

// HasLiveRuns reports whether a cell's file has a run that has not ended.
func HasLiveRuns(ctx context.Context, p *celldb.Pool, file io.ReaderAt, size int64) (bool, error) {
	s, err := p.Open(ctx, file, size)
	if err != nil {
		return false, err
	}
	defer s.Close()
	live, err := rundb.Of(s).Live()
	return len(live) > 0, err
}

// WaitingEntries returns those that a cell's file has for the feed.
func WaitingEntries(ctx context.Context, p *celldb.Pool, file io.ReaderAt, size int64) ([]feed.Entry, error) {
	return firstEntries(ctx, p, file, size, math.MaxInt64)
}

// HasWaitingEntries reads only the first.
func HasWaitingEntries(ctx context.Context, p *celldb.Pool, file io.ReaderAt, size int64) (bool, error) {
	entries, err := firstEntries(ctx, p, file, size, 1)
	return len(entries) > 0, err
}

func firstEntries(ctx context.Context, p *celldb.Pool, file io.ReaderAt, size, bytes int64) ([]feed.Entry, error) {
	if features, err := celldb.FeaturesOf(file); err != nil || features&celldb.Feed == 0 {
		return nil, err
	}
	s, err := p.Open(ctx, file, size)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	entries, _, err := feeddb.Of(s).First(bytes)
	return entries, err
}

// Import is Pool.Import that also returns when the file's first timer is due.
func Import(ctx context.Context, p *celldb.Pool, file celldb.Spool, size int64, rules celldb.ImportRules) (_, wake int64, err error) {
	size, err = p.Import(ctx, file, size, rules)
	if err != nil {
		return 0, 0, err
	}
	wake, err = FirstTimer(ctx, p, file, size)
	return size, wake, err
}

// Shed makes a copy of a cell's file fit for a backup, and returns its new size.
// A cell that another fleet may serve keeps its fence. One that is only Leaving is still this fleet's.
func Shed(ctx context.Context, p *celldb.Pool, file celldb.Spool, size int64) (int64, error) {
	fence, err := FenceOf(ctx, p, file, size)
	if err != nil {
		return 0, err
	}
	keepsFence, kept := fence.IsAway(), unshed
	if keepsFence { // The fence is reached through the table of answers, which stays empty.
		kept = append(slices.Clip(kept), celldb.FenceTable, answerdb.Tables.Name)
	}
	return p.Shed(ctx, file, size, kept, func(s *celldb.Session) (err error) {
		if keepsFence {
			err = answerdb.Of(s).Clear()
		}
		return cmp.Or(err, maildb.OutboxOf(s).DropDelivered())
	})
}

// ShedForRepair is Shed for a copy that goes back into its own cell. It keeps the delivered letters, which their recipients may have lost.
func ShedForRepair(ctx context.Context, p *celldb.Pool, file celldb.Spool, size int64) (int64, error) {
	return p.Shed(ctx, file, size, unshed, func(*celldb.Session) error { return nil })
}

// unshed has the tables that a backup keeps, and an export does not.
var unshed = slices.Concat([]string{answerdb.MarksTable, feeddb.Tables.Name}, maildb.TableNames)

// MailState sums up the mail of a cell's file. It reads only the header of one that has never had to do with mail.
func MailState(ctx context.Context, p *celldb.Pool, file io.ReaderAt, size int64) (cellops.MailState, error) {
	if features, err := celldb.FeaturesOf(file); err != nil || features&(celldb.Mail|celldb.Senders) == 0 {
		return cellops.MailState{}, err
	}
	s, err := p.Open(ctx, file, size)
	if err != nil {
		return cellops.MailState{}, err
	}
	defer s.Close()
	return maildb.StateOf(s, celldb.IsRemnant(size))
}

// Describe counts a cell's migrations, timers, tasks, mail, sockets and rows. Wake is when the app's first timer is due.
func Describe(s *celldb.Session) (cellops.Details, error) {
	tables, tablesErr := s.CountRows()
	timers, wake, timersErr := timerdb.Of(s).OfApp()
	tasks, tasksErr := taskdb.Of(s).Count()
	mail, mailErr := maildb.OutboxOf(s).Waiting()
	sockets, socketsErr := socketdb.Of(s).Count()
	details := cellops.Details{Migrations: s.Migrations(), Tables: tables, Timers: timers, Tasks: tasks, Mail: int(mail), Sockets: int(sockets)}
	details.Wake = wake
	return details, cmp.Or(tablesErr, timersErr, tasksErr, mailErr, socketsErr)
}
