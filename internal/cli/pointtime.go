package cli

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// point returns what the flags name, with its time on the cluster's clock. That clock has stamped the history, and this machine's may differ.
func (p *pointFlags) point(ctx context.Context, s session) (cellops.Point, error) {
	if p.at.time.IsZero() {
		return cellops.Point{BeforeRelease: int(p.before)}, nil
	}
	told, err := admin.Time.Call(ctx, s.Client, admin.None{})
	if err != nil {
		return cellops.Point{}, err
	}
	at, err := p.at.on(told, time.Now())
	return cellops.Point{At: at}, err
}

// on places the flag's time on the cluster's clock. A date is refused if that clock is in doubt, and the caller's does not bear it out.
func (f *timeFlag) on(cluster clock.Reading, local time.Time) (time.Time, error) {
	if f.ago > 0 {
		return cluster.At.Add(-f.ago).Truncate(time.Second), nil
	}
	if cluster.Dispute != clock.Undisputed && cluster.At.Sub(local).Abs() > clock.Tolerance {
		return time.Time{}, badInput("the cluster's clock reads %s and this machine's %s, so a date could name the wrong moment: give --at as a distance, such as 10m",
			localTime(cluster.At), localTime(local))
	}
	return f.time, nil
}
