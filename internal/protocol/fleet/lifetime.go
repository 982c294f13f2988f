package fleet

import (
	"cmp"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// Expiry returns when a preview is deleted, or zero for any other fleet. The jumps of the cluster's clock do not count towards its TTL.
func (f Fleet) Expiry(jumps *clock.Jumps) time.Time {
	if f.Expires.IsZero() {
		return time.Time{}
	}
	began := cmp.Or(f.Renewed, f.Created)
	return jumps.After(began, f.Expires.Sub(began))
}

// AcrossJumps returns f with a history that reaches as far back as its nodes keep it. That is for reading, and must not be saved.
func (f Fleet) AcrossJumps(now clock.Reading) Fleet {
	f.Spec.History = now.Stretched(f.Spec.History)
	return f
}

// endAcrossJumps returns the end of a stretch of time, put off by the jumps in it. One whose beginning or end is zero stays as it is.
func endAcrossJumps(since, until time.Time, jumps *clock.Jumps) time.Time {
	if since.IsZero() || until.IsZero() {
		return until
	}
	return jumps.After(since, until.Sub(since))
}
