package overwrite

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/celldb/feeddb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/feed"
)

// epochMargin is how far the cluster's clock must be past a deleted cell's last epoch before that is forgotten.
// The name's next epoch comes from the clock, perhaps by another node's copy of it.
const epochMargin = 5 * time.Second

// entriesFor returns the entries that wait in a cell's next content. The last tells of that content, and begins an epoch.
func (w *Writer) entriesFor(c *kernel.Call, next Content) (entries []feed.Entry) {
	outbox, now := feeddb.Of(c.DB), c.Calendar.Now()
	end, damage := outbox.End() // A damaged cell has lost its entries. Any other failure ends the transaction.
	if end.Epoch == 0 && !w.HasConsumer.Load() {
		return nil
	}
	// Safeguard: only a purge drops the entries that wait.
	if next.Purge == "" || next.Travels {
		var reading error
		entries, _, reading = outbox.First(math.MaxInt64)
		damage = cmp.Or(damage, reading)
	}
	last := end.Position
	if entries = withUnaccounted(entries, next.Waiting, last); len(entries) > 0 && entries[len(entries)-1].After(last) {
		last = entries[len(entries)-1].Position
	}
	// A cell in which entries wait has a timer.
	if next.Repairs || (damage != nil || isBlind(c)) && c.View.Info().Wake != 0 && next.Purge == "" {
		last = feeddb.NewEpoch(last, now)
		entries = append(entries, feed.Entry{Position: last, Kind: feed.Gap, At: now})
	}
	return append(entries, feed.Entry{Position: feeddb.NewEpoch(last, now), Kind: next.kind(), At: now})
}

// withUnaccounted adds to a cell's waiting entries those of its backup, unless the position of its last entry shows
// that it has made them itself. The consumer may have had some, and skips those as it does any repeat.
func withUnaccounted(own, ofBackup []feed.Entry, last feed.Position) []feed.Entry {
	for _, e := range ofBackup {
		if e.Epoch != last.Epoch || e.After(last) {
			own = append(own, e)
		}
	}
	slices.SortStableFunc(own, func(a, b feed.Entry) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Seq, b.Seq)) })
	return slices.CompactFunc(own, func(a, b feed.Entry) bool { return a.Position == b.Position })
}

func (o Content) kind() feed.Kind {
	switch {
	case o.Purge != "" && !o.Travels:
		return feed.Purge
	case o.Restore != 0, o.BackupAge != 0:
		return feed.Restore
	case o.File.Size() == 0:
		return feed.Delete
	}
	return feed.Import
}

// feedNeeds reports whether the remnant of a deleted cell must stay for the feed's sake.
func feedNeeds(c *kernel.Call) bool {
	end, _ := feeddb.Of(c.DB).End() // As in entriesFor.
	// Safeguard: a deleted cell stays until its entries are taken.
	return end.Kind != "" || c.Calendar.Now().Sub(time.UnixMilli(end.Epoch)) < epochMargin
}

// drainedRemnant is the state of a call that removes the last payload from a cell that has moved.
type drainedRemnant struct{ fence cellmove.Fence }

// NoteTaken precedes the removal of entries that the consumer has taken. A move's purge spares those that wait,
// so once the last payload has gone, the cell is purged again.
func NoteTaken(c *kernel.Call, upTo feed.Position) error {
	fence, err := c.Fence()
	if fence.Phase != cellmove.Gone {
		return err
	}
	entries, _, err := feeddb.Of(c.DB).First(math.MaxInt64)
	entries = slices.DeleteFunc(entries, func(e feed.Entry) bool { return e.Kind != feed.Emit })
	if len(entries) > 0 && !entries[len(entries)-1].After(upTo) {
		kernel.State[drainedRemnant](c).fence = fence
	}
	return err
}
