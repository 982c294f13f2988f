package features

import (
	"cmp"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/feeddb"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/purgedb"
	"sluice.dev/sluice/internal/node/celldb/taskdb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/mail"
	"sluice.dev/sluice/internal/node/outflow"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/purging"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/node/runs"
	"sluice.dev/sluice/internal/node/sockets"
	"sluice.dev/sluice/internal/node/tasks"
	"sluice.dev/sluice/internal/node/timers"
	"sluice.dev/sluice/internal/node/upkeep"
	"sluice.dev/sluice/internal/protocol/link"
)

// Set is the parts of a node that run inside transactions. It is a kernel.Hooks.
type Set struct {
	Hubs       *sockets.Hubs
	Post       *mail.Post
	Roster     *tasks.Roster
	Overwriter *overwrite.Writer
	Timers     *timers.Table
	// Answers is set before the app runs.
	Answers question.Source
}

// New returns a set that knows no socket or task. restoreIsOver says whether a restore has ended.
func New(history mail.History, restoreIsOver func(id int64) bool) *Set {
	s := &Set{Hubs: sockets.NewHubs(), Post: mail.NewPost(history), Roster: new(tasks.Roster), Overwriter: &overwrite.Writer{RestoreIsOver: restoreIsOver}}
	keeper := runs.Keeper{Roster: s.Roster}
	s.Roster.Keeper, s.Hubs.Refill = keeper, runs.Refill
	s.Timers = &timers.Table{ExpireRemnant: s.Overwriter.ExpireRemnant, Arrived: runs.Hasten, Watched: s.Hubs.Watches, Own: []timers.Own{
		{Is: purgedb.Timers.Has, Fire: purging.Remind, Reminder: true},
		{Is: func(name string) bool { return name == mail.Timer }, Fire: mail.Fire, RetryNow: mail.RetryNow, Hasten: mail.Hasten},
		{Is: func(name string) bool { return name == feeddb.Timer }, Fire: outflow.Fire, InRemnants: true},
		{Is: func(name string) bool { return name == timerdb.Restored }, Fire: kernel.FireRestored},
		{Is: taskdb.Timers.Has, Fire: s.Roster.Fire},
		{Is: func(name string) bool { return name == timerdb.Runs }, Fire: keeper.Fire},
	}}
	return s
}

// Prepare implements kernel.Hooks. A deletion comes first, since it takes the place of all other writes.
func (s *Set) Prepare(c *kernel.Call, wake int64) (_ int64, err error) {
	if err := s.Overwriter.Prepare(c); err != nil {
		return 0, err
	}
	if _, replaced := c.Replacement(); replaced {
		return wake, cmp.Or(tasks.Prepare(c), s.Hubs.Prepare(c))
	}
	if err := cmp.Or(mail.Prepare(c), outflow.Prepare(c), tasks.Prepare(c), runs.Prepare(c)); err != nil {
		return 0, err
	}
	// A remnant's wake time does not show a purge's timer.
	if c.RenewsWake || timerdb.Of(c.DB).Touched() || celldb.IsRemnant(c.View.Info().Bytes) && len(overwrite.PurgesOf(c)) > 0 || outflow.WaitsInRemnant(c) {
		wake, err = upkeep.Sweep(c)
		if err != nil {
			return 0, err
		}
	}
	return wake, s.Hubs.Prepare(c)
}

// FinalWake implements kernel.Hooks.
func (s *Set) FinalWake(c *kernel.Call, wake int64, wrote bool) int64 {
	return upkeep.FinalWake(c, wake, wrote)
}

// ItemJob is the work for one item of a parcel.
func (s *Set) ItemJob(kind link.Delivery, from string, item maildb.Letter) delivery.Job {
	if kind == link.TaskNews {
		return tasks.ProgressJob(from, item)
	}
	return s.Post.LetterJob(from, item)
}
