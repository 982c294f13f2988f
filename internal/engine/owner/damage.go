package owner

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/nodelog"
)

// damageShows is how long damage is reported after it was last met.
const damageShows = 30 * time.Second

// damageWatch remembers the last missing or corrupt object that the node met.
type damageWatch struct {
	clock   clock.Clock
	log     *slog.Logger
	journal *nodelog.Writer
	last    atomic.Pointer[sighting]
}

type sighting struct {
	message string
	at      time.Duration
}

// note returns err, and keeps it for the reports if it is record.ErrDamaged. A node that has been fenced gets
// the error of its log instead, since its successor may rightly have deleted what it missed.
func (w *damageWatch) note(ctx context.Context, err error) error {
	if !errors.Is(err, record.ErrDamaged) {
		return err
	}
	// Safeguard: no damage is reported by a fenced node.
	if fenced := w.journal.Unfenced(ctx, w.clock.Wary()); fenced != nil {
		return fenced
	}
	now := w.clock.Now()
	if last := w.last.Swap(&sighting{err.Error(), now}); last == nil || now-last.at > damageShows {
		w.log.Error("refusing to serve from damaged data", "error", err)
	}
	return err
}

// recent describes the damage, or is empty.
func (w *damageWatch) recent() string {
	if last := w.last.Load(); last != nil && w.clock.Now()-last.at < damageShows {
		return last.message
	}
	return ""
}
