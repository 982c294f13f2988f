package comparison

import (
	"context"
	"time"
)

const (
	// comparing is the ledger's account for all trials of samples.
	comparing = "(comparing)"
	// lingerTick is how often a round that could end asks whether goroutines of trials still run.
	lingerTick = 250 * time.Millisecond
)

// hasEnough reports whether the set has had the time for trials that the order asks for. Only what has had no trial is begun then.
func (r *round) hasEnough() bool {
	return r.order.Enough > 0 && r.spent[comparing] >= r.order.Enough
}

// mayEndEarly reports whether a round that has no sample left to begin can end before its time.
// It cannot while a trial's goroutine still runs under the new release, since only time shows whether that is a leak.
func (r *round) mayEndEarly(ctx context.Context) bool {
	if r.order.Enough == 0 || !r.hasEnough() && time.Since(r.began) < r.order.Enough || time.Since(r.lingered) < lingerTick {
		return false
	}
	// Safeguard: no early end while goroutines linger.
	if lingers, err := r.trio.new.Lingers(ctx); lingers || err != nil { // A program of 0.5.0 cannot say.
		r.lingered = time.Now()
		return false
	}
	return true
}
