package overwrite

import (
	"math"
	"time"

	"sluice.dev/sluice/internal/node/celldb/feeddb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/feed"
)

// epochMargin is how far the cluster's clock must be past a deleted cell's last epoch before that is forgotten.
// The name's next epoch comes from the clock, perhaps by another node's copy of it.
const epochMargin = 5 * time.Second

// entriesFor returns the entries that wait in a cell's next content. The last tells of that content, and begins an epoch.
func (w *Writer) entriesFor(c *kernel.Call, next Content) (entries []feed.Entry) {
	outbox, now := feeddb.Of(c.DB), c.Calendar.Now()
	end, _ := outbox.End() // A damaged cell has lost its entries. Any other failure ends the transaction.
	if end.Epoch == 0 && !w.HasConsumer.Load() {
		return nil
	}
	// Safeguard: only a purge drops the entries that wait.
	if next.Purge == "" {
		entries, _, _ = outbox.First(math.MaxInt64) // As above.
	}
	return append(entries, feed.Entry{Position: feeddb.NewEpoch(end.Position, now), Kind: next.kind(), At: now})
}

func (o Content) kind() feed.Kind {
	switch {
	case o.Purge != "":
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
