package hold

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/protocol/cellops"
)

// mailPauses has the backups for which the node's cells take no letters. They are only in memory, and each ends by itself.
// A backup does not rely on them: it checks that no letter arrived, and a pause only makes that likely.
type mailPauses struct {
	// last is when the last of them ends, by the node's clock. It is zero if there is none.
	last atomic.Int64

	mu   sync.Mutex
	ends map[string]time.Duration
}

func (p *mailPauses) inForce(now time.Duration) bool {
	last := time.Duration(p.last.Load())
	return last != 0 && now < last
}

func (p *mailPauses) hear(order cellops.MailPause, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ends == nil {
		p.ends = map[string]time.Duration{}
	}
	maps.DeleteFunc(p.ends, func(backup string, end time.Duration) bool { return end <= now || backup == order.Backup })
	if !order.Over {
		p.ends[order.Backup] = now + cellops.MailPauseLife
	}
	var last time.Duration
	for _, end := range p.ends {
		last = max(last, end)
	}
	p.last.Store(int64(last))
}

// PauseMail begins, extends or ends a backup's pause.
func (h *Holds) PauseMail(_ context.Context, order cellops.MailPause) error {
	h.pauses.hear(order, h.clock.Now())
	return nil
}
