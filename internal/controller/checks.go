package controller

import (
	"sluice.dev/sluice/internal/controller/monitor"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// check asks some of rollout.checks once. The caller has the lock.
func (r *runner) check(checks []fleet.Check) {
	const longest = 300
	t, o, mask := r.term, r.known, r.known.Mask
	for _, check := range checks {
		filled, answered := check.For(o.Record.Newest().Number, o.Predecessor()), o.Checking(check)
		secret := fleet.NewVault(t.config.Cluster).Secret(o.Record, check.Authorization)
		t.spawn(func() {
			ctx, cancel := t.timeout(r.ctx, timing.CheckPatience)
			defer cancel()
			answer := monitor.Ask(ctx, t.config.Outside, filled, secret)
			answer.Text = evidence.Printable(mask(answer.Text), longest)
			r.learn(func() { answered(answer) })
		})
	}
}
