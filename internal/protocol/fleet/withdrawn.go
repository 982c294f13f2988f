package fleet

import (
	"slices"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/migration"
)

// This file says which migrations of a restore's releases are withdrawn, and since which release.

// WithdrawnMigrations is for cellops.Question.Withdrawn.
func (f Fleet) WithdrawnMigrations(s cellops.Scope) []migration.Repair {
	brought := f
	brought.Progress.Migrations = f.Progress.Migrations.AsBrought()
	return f.withdrawnIf(s, brought.MigrationsOf(f.Newest()))
}

// withdrawnIf returns those that are withdrawn if the newest release has so many.
func (f Fleet) withdrawnIf(s cellops.Scope, ofNewest int) []migration.Repair {
	if s.BeforeRelease == 0 {
		return nil
	}
	earlier, _ := f.EarlierMigrations(s)
	ledger, newest := f.Progress.Migrations, f.Newest().Number
	counts := map[int]int{newest: ofNewest}
	f.Progress.Migrations = ledger.AsBrought() // A release that never had every cell is counted by the ledger.
	for number := s.BeforeRelease; number < newest; number++ {
		counts[number] = len(ledger) // One that is forgotten may have had any.
		if r, found := f.Release(number); found {
			counts[number] = f.MigrationsOf(r)
		}
	}
	return f.Progress.Migrations.Withdrawn(s.BeforeRelease, max(s.Through, s.BeforeRelease), newest, earlier, func(release int) int { return counts[release] })
}

// MayBeWithdrawing reports whether a migration of a scope's releases has outlasted them, and it is not known yet whether the newest has it.
func (f Fleet) MayBeWithdrawing(s cellops.Scope) bool {
	newest := f.Newest()
	counted := slices.ContainsFunc(f.Releases, func(r Release) bool {
		_, saved := f.Progress.MigrationCounts[r.Number]
		return saved && r.sameCode(newest)
	})
	return s.Through != 0 && !counted && !f.Progress.Reached(newest.Number) && lastOf(f.withdrawnIf(s, 0)) > s.Through
}

// lastToHaveWithdrawn returns the last release that may have a withdrawn migration, or zero.
func (f Fleet) lastToHaveWithdrawn(s cellops.Scope) int { return lastOf(f.WithdrawnMigrations(s)) }

func lastOf(runs []migration.Repair) (release int) {
	for _, run := range runs {
		release = max(release, run.Last)
	}
	return release
}

// hasWithdrawnSince reports whether a migration of a scope's releases outlasted them, and is withdrawn, but could still run when a restore looked.
func (f Fleet) hasWithdrawnSince(s cellops.Scope, r Restore) bool {
	last := f.lastToHaveWithdrawn(s)
	return last > s.Through && last >= max(r.Floor, r.Incumbent)
}
