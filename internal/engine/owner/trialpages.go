package owner

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// Trials keep a trialParts'th as much as the cache does, up to mostTrialBytes.
	trialParts, mostTrialBytes = 16, 16 << 20
	// trialPagesKept is how long that outlasts the last trial.
	trialPagesKept = 10 * time.Second
)

// forTrial marks the context of a reader of another node's cell.
type forTrial struct{}

// trialPages keeps in memory what trials have fetched of other nodes' cells. A rehearsal tries a busy cell
// many times, each on a new copy, and would otherwise fetch the same pages for each.
type trialPages struct {
	memo[packSpan, []byte]
	usedAt atomic.Int64 // on the node's clock
}

type packSpan struct {
	pack lease.Pack
	span sparse.Span
}

// readForTrial is read for bytes that the disk lacks.
func (l *library) readForTrial(ctx context.Context, p lease.Pack, span sparse.Span, verify func([]byte) error) ([]byte, error) {
	l.trials.usedAt.Store(int64(l.clock.Now()))
	data, err := l.trials.get(ctx, packSpan{p, span}, func() ([]byte, int64, error) {
		ctx, cancel := clock.WithTimeout(l.ctx, l.clock, loadPatience)
		defer cancel()
		pages, err := l.readStore(ctx, p, span.Widened(p.Size))
		if err == nil {
			err = verify(cut(pages, span))
		}
		return cut(pages, span), int64(cap(pages.Data)), err
	})
	return bytes.Clone(data), err
}

func (t *trialPages) tidy(now time.Duration) {
	if now-time.Duration(t.usedAt.Load()) > trialPagesKept {
		t.clear()
	}
}
