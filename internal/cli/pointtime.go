package cli

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// A leader that may have been paused soon reads the store's clock, which confirms or corrects the cluster's.
const confirmationPatience, confirmationPoll = 10 * time.Second, 250 * time.Millisecond

// point returns what the flags name, with its time on the cluster's clock. That clock has stamped the history, and this machine's may differ.
func (p *pointFlags) point(ctx context.Context, s session) (cellops.Point, error) {
	if p.at.time.IsZero() {
		return cellops.Point{BeforeRelease: int(p.before)}, nil
	}
	told, err := admin.Time.Call(ctx, s.Client, admin.None{})
	for waited := time.Duration(0); err == nil && p.at.awaits(told, time.Now()) && waited < confirmationPatience; waited += confirmationPoll {
		if err = clock.Sleep(ctx, clock.System(), confirmationPoll); err == nil {
			told, err = admin.Time.Call(ctx, s.Client, admin.None{})
		}
	}
	if err != nil {
		return cellops.Point{}, err
	}
	at, err := p.at.on(told, time.Now())
	return cellops.Point{At: at}, err
}

// awaits reports whether the flag is a distance from a present that may have missed a pause, and that the caller's clock does not bear out.
func (f *timeFlag) awaits(cluster clock.Reading, local time.Time) bool {
	return f.ago > 0 && cluster.Unsure && cluster.At.Sub(local).Abs() > 2*time.Second
}

// on places the flag's time on the cluster's clock. A date is refused if that clock is in doubt, and the caller's does not bear it out.
func (f *timeFlag) on(cluster clock.Reading, local time.Time) (time.Time, error) {
	if f.awaits(cluster, local) {
		return time.Time{}, badInput("the cluster's clock reads %s and this machine's %s, and the leader may have been paused and has yet to hear from the store, so --at could name the wrong moment: try again",
			localTime(cluster.At), localTime(local))
	}
	if f.ago > 0 {
		return cluster.At.Add(-f.ago).Truncate(time.Second), nil
	}
	if cluster.Dispute != clock.Undisputed && cluster.At.Sub(local).Abs() > clock.Tolerance {
		return time.Time{}, badInput("the cluster's clock reads %s and this machine's %s, so a date could name the wrong moment: give --at as a distance, such as 10m",
			localTime(cluster.At), localTime(local))
	}
	return f.time, nil
}
