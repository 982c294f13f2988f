package fleet

import "sluice.dev/sluice/internal/protocol/migration"

// Seeding says which of its parent's seeds a preview begins with.
type Seeding struct {
	Name string `json:"name"`
	// Planted says that the preview has had all of its cells, so none is ever replaced again.
	Planted bool `json:"planted,omitempty"`
}

// SeedMigrations returns the migrations that each cell of a seed must have had when its script runs: those of the release that serves.
// It fails while a release that may have others is on its way, since nobody can tell which schema the script was written for.
func (f Fleet) SeedMigrations() (migration.Applied, error) {
	live, serves := f.Release(f.Progress.LastCompleted())
	if !serves {
		return migration.Applied{}, conflict("%s serves no release yet", f.Name)
	}
	applied, newest := f.appliedBy(live), f.Newest()
	// The ledger has a program's migrations only from its first step on.
	unknown := newest.Digest != live.Digest && (f.Progress.Rollout.Release != newest.Number || f.Progress.Rollout.Steps == 0)
	if f.Verdict(newest) == "" && (unknown || !f.appliedBy(newest).Equal(applied)) {
		return applied, conflict("release %d is rolling out, and may have other migrations than release %d, so a script could miss data: "+
			"make the seed once that rollout has ended", newest.Number, live.Number)
	}
	return applied, nil
}

func (f Fleet) appliedBy(release Release) migration.Applied {
	return f.Progress.Migrations.AppliedBy(release.Number, f.MigrationsOf(release))
}

// CheckTakesSeed fails unless a preview's migrations begin with those of a seed. A cell knows only how many it has had, so it would skip any others.
func (f Fleet) CheckTakesSeed(seed migration.Applied, parent Fleet) error {
	const remedy = "Merge the branch that %s runs, and create the preview again%s. Or delete the preview, and create it with a seed that fits, or with none"
	switch number := f.Progress.Migrations.FirstLacking(seed, parent.Progress.Migrations); {
	case number == 0:
		return nil
	case number > len(f.Progress.Migrations):
		return conflict("the seed's cells have had migration %d, which the program lacks. "+remedy, number, parent.Name, "")
	default:
		return conflict("the seed's cells have had another migration %d than the program's, and would skip that. "+remedy, number, parent.Name, " with --reset")
	}
}
