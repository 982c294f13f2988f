// Package bytebudget paces work by its bytes, at a rate that can change while work waits.
package bytebudget

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"sluice.dev/sluice/internal/base/clock"
)

// Budget is a rate of bytes, on the engine's clock.
type Budget struct {
	clock   clock.Clock
	limiter *rate.Limiter
	// owable is the part of the rate that Owe may take.
	owable *rate.Limiter

	// mu orders reservations and changes of the rate. changed is closed at the next change.
	mu      sync.Mutex
	changed chan struct{}
}

// owedPart leaves an eighth of the rate to those who wait, and so no debt outlasts its cause by much.
const owedPart = 7.0 / 8

// New returns a Budget that has its whole burst to spend.
func New(c clock.Clock, bytesPerSecond, burst int) *Budget {
	limit := rate.Limit(bytesPerSecond)
	return &Budget{clock: c, limiter: rate.NewLimiter(limit, burst), owable: rate.NewLimiter(limit*owedPart, max(burst, bytesPerSecond)), changed: make(chan struct{})}
}

func (b *Budget) now() time.Time { return time.Unix(0, 0).Add(b.clock.Now()) }

// Burst is the most that can be spent at once.
func (b *Budget) Burst() int { return b.limiter.Burst() }

// Spend waits until the budget allows for n bytes, which are no more than its burst. What is left of the wait follows each change of the rate.
func (b *Budget) Spend(ctx context.Context, n int) error {
	b.mu.Lock()
	now, limit, changed := b.now(), b.limiter.Limit(), b.changed
	reserved := b.limiter.ReserveN(now, n)
	wait := reserved.DelayFrom(now)
	b.mu.Unlock()
	for {
		if err := clock.Wait(ctx, b.clock, wait, changed); err != nil {
			reserved.CancelAt(b.now()) // Or whoever comes next would wait for bytes that were never read.
			return err
		}
		select {
		case <-changed:
		default:
			return nil
		}
		b.mu.Lock()
		owed := (wait - b.now().Sub(now)).Seconds() * float64(limit)
		now, limit, changed = b.now(), b.limiter.Limit(), b.changed
		b.mu.Unlock()
		wait = time.Duration(owed / float64(limit) * float64(time.Second))
	}
}

// TrySpend is Spend that reports false where it would wait.
func (b *Budget) TrySpend(n int) bool { return b.limiter.AllowN(b.now(), n) }

// Owe is Spend for bytes that have gone already. Whoever spends next waits in its place. What passes most of the rate for over a second is forgiven.
func (b *Budget) Owe(n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := b.now()
	n = min(n, b.limiter.Burst(), int(b.owable.TokensAt(now)))
	b.owable.ReserveN(now, n)
	b.limiter.ReserveN(now, n)
}

// Set changes the rate, unless the new one is zero.
func (b *Budget) Set(bytesPerSecond int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if limit := rate.Limit(bytesPerSecond); limit > 0 && limit != b.limiter.Limit() {
		b.limiter.SetLimitAt(b.now(), limit)
		b.owable.SetLimitAt(b.now(), limit*owedPart)
		b.owable.SetBurstAt(b.now(), max(b.limiter.Burst(), int(bytesPerSecond)))
		close(b.changed)
		b.changed = make(chan struct{})
	}
}
