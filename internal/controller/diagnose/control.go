package diagnose

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/timing"
)

// A failed start may be the fault of a host, or of a service that every release needs. So the newest release
// is blamed only once the old one has started where it has not. The node that shows this is a control.

// NeedsControl reports whether the newest release's failed starts are judged that way. A first release, a preview and a rollback have no standard.
func (d *Fleet) NeedsControl() bool { return d.Compared() && !d.Reached() }

// StartsFailingSince returns the hosts on which the newest release has failed to start since it was last ready.
// Each has the instant at which the first such start began. It is empty until those failures are enough for a verdict.
func (d *Fleet) StartsFailingSince() map[string]time.Duration {
	release := d.Newest.Number
	late := d.Unready(release)
	if len(late) == 0 && !d.WasUnready() && d.Charges.Releases[release].StartFailures.Count < timing.Misstarts {
		return nil
	}
	since := d.Losses.FailingSince(release, d.Ready[release])
	for _, n := range late {
		if first, failed := since[n.Host]; !failed || n.Born < first {
			since[n.Host] = n.Born
		}
	}
	return since
}

// WasUnready reports whether a node of the newest release has lately been given up, since it never reported.
func (d *Fleet) WasUnready() bool {
	release := d.Newest.Number
	failures := d.Charges.Releases[release].StartFailures
	return failures.Count > 0 && slices.ContainsFunc(d.Losses, func(l blame.Loss) bool {
		return l.Release == release && l.Cause == blame.Unready && l.At >= failures.First
	})
}

// ControlHasStarted reports whether the old release has started on one of those hosts since.
func (d *Fleet) ControlHasStarted(failing map[string]time.Duration) bool {
	for host, since := range failing {
		if d.ReadyOn(host, d.Predecessor()) > since {
			return true
		}
	}
	return false
}

// OldStartsBetter reports whether the newest release is to blame for its failed starts.
func (d *Fleet) OldStartsBetter() bool {
	old, release := d.Predecessor(), d.Newest.Number
	failing := d.StartsFailingSince()
	shared := false
	for _, since := range failing {
		shared = shared || d.Losses.FailedToStartSince(old, since) || d.Charges.Releases[old].StartFailures.Last > since
	}
	// The old release may only be the first to start once an outage is over.
	// Safeguard: a canary gets another start after an outage.
	untried := shared && !d.Losses.FailedToStartSince(release, d.Ready[old])
	// Safeguard: a failure to start is a verdict only where the old release starts.
	return d.ControlHasStarted(failing) && !untried
}
