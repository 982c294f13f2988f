package fleet

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/protocol/migration"
	"sluice.dev/sluice/internal/testkit"
)

func withScripts(f Fleet, scripts []migration.Digest) Fleet {
	f.Progress.Migrations = f.Progress.Migrations.Admit(f.Newest().Number, migration.List{Scripts: scripts})
	return f
}

func TestAPreviewTakesASeedOnlyIfItsMigrationsBeginWithTheSeeds(t *testing.T) {
	first := serving(t)
	rapid.Check(t, func(t *rapid.T) {
		lists := rapid.SliceOfN(rapid.SampledFrom([]migration.Digest{1, 2}), 0, 4)
		parents, branchs := lists.Draw(t, "parent"), lists.Draw(t, "branch")
		parent := withScripts(first, parents)
		seed := testkit.Must(parent.SeedMigrations())
		parent = withScripts(deploy(parent, "v2"), slices.Concat(parents, lists.Draw(t, "later")))
		fits := len(branchs) >= len(parents) && slices.Equal(branchs[:len(parents)], parents)
		if err := withScripts(first, branchs).CheckTakesSeed(seed, parent); (err == nil) != fits {
			t.Fatalf("got %v", err)
		}
	})
}

func TestASeedOutlastsARepairOfItsMigration(t *testing.T) {
	list := func(script migration.Digest) migration.List {
		return migration.List{Scripts: []migration.Digest{script}, Schemas: []migration.Digest{7}, Tried: true}
	}
	parent := serving(t)
	parent.Progress.Migrations = migration.Ledger{}.Admit(1, list(1))
	seed := testkit.Must(parent.SeedMigrations())
	parent.Progress.Migrations = parent.Progress.Migrations.WithFailure(list(1), 1).Admit(2, list(2))
	if err := withScripts(serving(t), list(2).Scripts).CheckTakesSeed(seed, parent); err != nil {
		t.Error(err)
	}
}

func TestNoSeedIsMadeWhileAReleaseThatMayHaveOtherMigrationsRollsOut(t *testing.T) {
	one, two := []migration.Digest{1}, []migration.Digest{1, 2}
	live := withScripts(serving(t), one)
	stepped := func(scripts []migration.Digest) Fleet {
		f := withScripts(deploy(live, "v2"), scripts)
		f.Progress.Rollout.Release, f.Progress.Rollout.Steps = 2, 1
		return f
	}
	for name, f := range map[string]Fleet{"before its first step": deploy(live, "v2"), "with another migration": stepped(two)} {
		if _, err := f.SeedMigrations(); err == nil || !strings.Contains(err.Error(), "release 2 is rolling out") {
			t.Errorf("%s: %v", name, err)
		}
	}
	if got, err := stepped(one).SeedMigrations(); err != nil || !slices.Equal(got.Scripts, one) {
		t.Errorf("with the same migrations: %v, %v", got, err)
	}
	if got, err := complete(stepped(two)).SeedMigrations(); err != nil || !slices.Equal(got.Scripts, two) {
		t.Errorf("after the rollout: %v, %v", got, err)
	}
}
