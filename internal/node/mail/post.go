package mail

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/link"
)

// Timer is set for as long as a cell has mail to deliver or to remove, so that its next holder goes on.
const Timer = timerdb.Own + "mail"

// Recheck is how far ahead, and how long mail waits when its recipient is busy or out of reach.
const Recheck = time.Second

// Post is the part of mail that runs inside transactions, on either kernel.
type Post struct {
	// process tells this process from all others. It is not zero.
	process int64
	history History
}

// History is the part of an engine.Engine that says how far back restores can go.
type History interface {
	Keeps() time.Duration
	Reach(cell string) int64
}

// NewPost returns one for a process.
func NewPost(history History) *Post {
	return &Post{process: 1 + rand.Int64N(1<<62), history: history}
}

// hasWork is the state of a call that leaves its cell with letters to deliver.
type hasWork struct{}

func (p *Post) era(c *kernel.Call) maildb.Era {
	return maildb.Era{Now: c.Calendar.Now(), Horizon: p.history.Reach(c.Cell)}
}

// Send implements sluice.Mail.
func (p *Post) Send(c *kernel.Call, to string, payload []byte) error {
	if err := keyspace.CheckName(to); err != nil {
		return err
	}
	if err := delivery.CheckPayload("mail", payload); err != nil {
		return err
	}
	if overwrite.IsDeleting(c) {
		return overwrite.ErrDeleted
	}
	postmark, err := maildb.OutboxOf(c.DB).Post(to, payload, p.process, p.era(c))
	if err == nil {
		c.Leave(delivery.LetterKey(c.Cell, to, postmark))
	}
	return err
}

// Prepare sets the mail timer in a transaction that has sent some.
func Prepare(c *kernel.Call) error {
	if !maildb.OutboxOf(c.DB).Posted() {
		return nil
	}
	kernel.State[hasWork](c)
	return timerdb.Of(c.DB).Hasten(Timer, c.Calendar.ForTimers().Add(Recheck).UnixMilli())
}

// Fire is what the mail timer does.
func Fire(c *kernel.Call, timer timerdb.Timer) error {
	next, err := maildb.OutboxOf(c.DB).Next()
	if err != nil {
		return err
	}
	if next != 0 {
		kernel.State[hasWork](c)
	}
	now := c.Calendar.ForTimers()
	return Schedule(c, KeptOf(timer), now.Add(Recheck).UnixMilli(), now)
}

// RetryNow has the letters leave again whose recipients have failed on them.
func RetryNow(c *kernel.Call) error {
	now := c.Calendar.ForTimers().UnixMilli()
	if found, err := maildb.OutboxOf(c.DB).HastenFailed(now); !found || err != nil {
		return err
	}
	return timerdb.Of(c.DB).Hasten(Timer, now)
}

// Hasten ends the waits of all the cell's recipients.
func Hasten(c *kernel.Call) error {
	return maildb.OutboxOf(c.DB).HastenAfter(c.Calendar.ForTimers().UnixMilli())
}

// Schedule removes delivered letters whose time has come, and sets the mail timer for what is left to do.
// recheck is when that is if some letters are due already, in Unix milliseconds.
func Schedule(c *kernel.Call, kept Kept, recheck int64, now time.Time) error {
	if err := kept.tidy(c, now); err != nil {
		return err
	}
	var due []int64
	switch next, err := maildb.OutboxOf(c.DB).Next(); {
	case err != nil:
		return err
	case next > now.UnixMilli():
		due = append(due, next)
	case next != 0:
		due = append(due, recheck)
	}
	if kept.Weight > 0 {
		due = append(due, kept.due(c))
	}
	if len(due) == 0 {
		return timerdb.Of(c.DB).Cancel(Timer)
	}
	wanted := timerdb.Timer{Name: Timer, Due: slices.Min(due), Payload: kept.encode()}
	if set, err := timerdb.Of(c.DB).Find(Timer); err != nil || set.Due == wanted.Due && bytes.Equal(set.Payload, wanted.Payload) {
		return err
	}
	return timerdb.Of(c.DB).Set(wanted)
}

// LetterJob gives a letter to App.OnMail, unless the cell has had it.
func (p *Post) LetterJob(from string, letter maildb.Letter) delivery.Job {
	run := func(c *kernel.Call) (reply.Answer, error) {
		if had, err := maildb.InboxOf(c.DB).Has(from, letter.Postmark); had || err != nil {
			return reply.Answer{Status: http.StatusOK}, err
		}
		if !c.App.Has(app.OnMail) {
			return reply.Answer{}, c.Lacking(evidence.Mail, "", "OnMail")
		}
		c.Resume(delivery.LetterKey(from, c.Cell, letter.Postmark))
		c.View.Conduct.Heard(letter.Payload)
		return reply.Answer{Status: http.StatusOK}, c.RunApp(kernel.NewEventFrom("OnMail", from, uint64(letter.Origin+letter.Seq)), func(ctx context.Context) error {
			if err := maildb.InboxOf(c.DB).Receive(from, letter.Postmark, c.View.Age(), link.IDLifetime, p.era(c)); err != nil {
				return err
			}
			return c.Notify(ctx, app.Event{Kind: app.OnMail, Name: from, Data: letter.Payload})
		})
	}
	return delivery.Job{Run: run, Undone: func(_ *kernel.Call, _ reply.Answer, failure error) (reply.Answer, error) {
		return reply.Failure(failure), nil
	}}
}
