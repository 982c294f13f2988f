package outflow

import (
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/feeddb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/protocol/feed"
	"sluice.dev/sluice/internal/protocol/launch"
)

// The timer is set ahead by half the time for which entries have waited, within these bounds. So a consumer that stays away costs few writes.
const leastRecheck, mostRecheck = time.Second, 5 * time.Minute

// room is what a cell's waiting entries may weigh. A restore has them all in memory.
func room(limits launch.Limits) int64 { return min(limits.CellBytes/4, limits.MemoryBytes/32) }

// hasWork is the state of a call that leaves its cell with entries to send.
type hasWork struct{}

// Emit implements sluice.Emit. leastEpoch is as in control.ReportOrder.
func Emit(c *kernel.Call, payload []byte, leastEpoch int64) error {
	if err := delivery.CheckPayload("an entry", payload); err != nil {
		return err
	}
	// Safeguard: a preview keeps no entry.
	if c.Confined {
		return nil
	}
	outbox := feeddb.Of(c.DB)
	end, err := outbox.End()
	if err == nil && end.Epoch != 0 && end.Epoch < leastEpoch {
		end, err = beginAfterLoss(outbox, end, c.Calendar.Now(), leastEpoch)
	}
	var waiting int64
	if err == nil && end.Kind != "" {
		waiting, _, err = outbox.Waiting()
	}
	if err != nil {
		return err
	}
	e := feed.Entry{Position: feed.Position{Epoch: end.Epoch, Seq: end.Seq + 1}, Kind: feed.Emit, At: c.Calendar.Now(), Payload: payload}
	if end.Epoch == 0 {
		e.Position = feeddb.NewEpoch(end.Position, e.At)
	}
	var refusal error
	// Safeguard: a cell's waiting entries are bounded.
	if waiting >= room(c.Limits) {
		if refusal = app.ErrFeedFull; end.Kind == feed.Gap {
			return refusal
		}
		e.Kind, e.Payload = feed.Gap, nil
	}
	// No restore takes an entry back, so this is no change to the app's data.
	if err := outbox.Append(end, e); err != nil {
		return err
	}
	return refusal
}

// beginAfterLoss adds a gap in a new epoch, and returns the new end. The consumer may have had the positions that follow the old one.
func beginAfterLoss(outbox feeddb.Outbox, end feeddb.End, now time.Time, leastEpoch int64) (feeddb.End, error) {
	gap := feed.Entry{Position: feeddb.NewEpoch(feed.Position{Epoch: leastEpoch}, now), Kind: feed.Gap, At: now}
	if err := outbox.Append(end, gap); err != nil {
		return end, err
	}
	return outbox.End()
}

// Prepare sets the timer in a transaction that has emitted.
func Prepare(c *kernel.Call) error {
	outbox := feeddb.Of(c.DB)
	if outbox.Appended() {
		kernel.State[hasWork](c)
		return timerdb.Of(c.DB).Hasten(feeddb.Timer, c.Calendar.ForTimers().Add(leastRecheck).UnixMilli())
	}
	return nil
}

// WaitsInRemnant reports whether a call writes to a deleted cell that has entries to send. The kernel drops the wake time of such a cell.
func WaitsInRemnant(c *kernel.Call) bool {
	// Safeguard: a cell that is made again keeps the feed's timer.
	return celldb.IsRemnant(c.View.Info().Bytes) && c.DB.MayHave(feeddb.Tables)
}

// Fire is what the timer does.
func Fire(c *kernel.Call, _ timerdb.Timer) error {
	c.StaysEmpty = kernel.IsEmpty(c.View.Info())
	waiting, since, err := feeddb.Of(c.DB).Waiting()
	switch {
	case err != nil:
		return err
	case waiting == 0:
		return timerdb.Of(c.DB).Cancel(feeddb.Timer)
	}
	kernel.State[hasWork](c)
	wait := min(max(c.Calendar.Now().Sub(since)/2, leastRecheck), mostRecheck)
	return timerdb.Of(c.DB).Set(timerdb.Timer{Name: feeddb.Timer, Due: c.Calendar.ForTimers().Add(wait).UnixMilli()})
}

// remove takes out the entries that the consumer has taken, and returns when the first of the rest was made, if there is one.
func remove(c *kernel.Call, upTo feed.Position) (since time.Time, _ error) {
	c.StaysEmpty = kernel.IsEmpty(c.View.Info())
	outbox := feeddb.Of(c.DB)
	if err := overwrite.NoteTaken(c, upTo); err != nil {
		return since, err
	}
	if err := outbox.Remove(upTo); err != nil {
		return since, err
	}
	waiting, since, err := outbox.Waiting()
	if waiting == 0 && err == nil {
		err = timerdb.Of(c.DB).Cancel(feeddb.Timer)
	}
	return since, err
}
