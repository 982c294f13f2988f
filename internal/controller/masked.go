package controller

import "sluice.dev/sluice/internal/protocol/fleet"

// masked says whose secrets a runner's mask hides.
type masked struct {
	// newest stands for all the record's releases up to that number.
	newest int
	// dryRuns has the release of the latest dry run, and of the one before, whose processes may still be heard from.
	dryRuns [2]fleet.Release
}

// follow reports whether the mask must be made anew. That comes before any process is started with a new secret.
func (m *masked) follow(f fleet.Fleet, dryRun fleet.Release) (changed bool) {
	if dryRun.Number != m.dryRuns[0].Number {
		m.dryRuns, changed = [2]fleet.Release{dryRun, m.dryRuns[0]}, true
	}
	if newest := f.Newest().Number; newest != m.newest {
		m.newest, changed = newest, true
	}
	return changed
}
