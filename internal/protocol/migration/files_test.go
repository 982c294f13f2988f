package migration

import (
	"strings"
	"testing"
)

func TestFoldersOfOtherToolsAreOrdered(t *testing.T) {
	for paths, want := range map[string]string{
		"10_b.down.sql 10_b.up.sql 2_a.down.sql 2_a.up.sql":                             "2_a.up.sql 10_b.up.sql",
		"U1.10__c.sql V1.10__c.sql V1_2__b.SQL V1__a.sql V2__d.sql":                     "V1__a.sql V1_2__b.SQL V1.10__c.sql V2__d.sql",
		"m/0000_a.sql m/0001_b.sql m/embed.go":                                          "m/0000_a.sql m/0001_b.sql",
		"20240102_b/migration.sql 20240101_a/migration.sql migration_lock.toml":         "20240101_a/migration.sql 20240102_b/migration.sql",
		"v1/2024-02-01-1_b/down.sql v1/2024-02-01-1_b/up.sql v1/2024-01-31-2_a/up.sql":  "v1/2024-01-31-2_a/up.sql v1/2024-02-01-1_b/up.sql",
		"2023-12-31-235959_b/up.sql 20220101000000_a/up.sql":                            "20220101000000_a/up.sql 2023-12-31-235959_b/up.sql",
		"001.do.a.sql 001.undo.a.sql 002.b.rollback.sql 002.b.sql":                      "001.do.a.sql 002.b.sql",
		"1-a-down.sql 1-a-up.sql 2_scale_down.sql 99999999999999999999999_undo_log.sql": "1-a-up.sql 2_scale_down.sql 99999999999999999999999_undo_log.sql",

		"V1__a.sql R__views.sql":         "R__views.sql has no place",
		"deploy/a.sql revert/a.sql":      "deploy/a.sql has no place",
		"up/1_a.sql down/1_a.sql":        "down/1_a.sql and up/1_a.sql have the same version",
		"01_a.sql 1_b.sql":               "01_a.sql and 1_b.sql have the same version",
		"00001_a.sql 00002_backfill.go":  "00002_backfill.go is a migration that is not SQL",
		"README.md 1_a.down.sql notes.1": "the folder has no migration",
	} {
		expectOrder(t, Folder{}, paths, want)
	}
}

// expectOrder adds empty files to a folder. want is their order, or how the error begins.
func expectOrder(t *testing.T, f Folder, paths, want string) {
	t.Helper()
	for p := range strings.FieldsSeq(paths) {
		f[p] = ""
	}
	ordered, err := f.Order()
	if got := strings.Join(ordered, " "); got != want && (err == nil || !strings.HasPrefix(err.Error(), want)) {
		t.Errorf("%q: got %q, %v; want %q", f, got, err, want)
	}
}

func TestAFolderThatItsToolMayRunOtherwiseIsRefused(t *testing.T) {
	for paths, want := range map[string]string{
		"20260302091500_a/migration.sql 20260303_b/migration.sql": "20260303_b/migration.sql comes before 20260302091500_a/migration.sql by its number",
		"2024-01-01-120000_a/up.sql 2025-03-01_b/up.sql":          "2025-03-01_b/up.sql comes before",
		"9_a/migration.sql 10_b/migration.sql":                    "9_a/migration.sql comes before",
		"20260302091500_a.sql 20260303_b.sql":                     "20260303_b.sql comes before",
		"3_a.sql 3_2fa.sql":                                       "3_a.sql comes before",
		"1_a.sql testdata/99_reset.sql":                           "1_a.sql and testdata/99_reset.sql are in two folders",
		"1_a/up.sql old/2_b/up.sql":                               "1_a/up.sql and old/2_b/up.sql are in two folders",
		"1_a.up.sql 2_seed.sql":                                   "1_a.up.sql and 2_seed.sql are named in the ways of two tools",
		"1_a/migration.sql 1_a/2_seed.sql":                        "1_a/migration.sql and 1_a/2_seed.sql are named",
		"V1__a.sql V2_b.sql":                                      "V1__a.sql and V2_b.sql are named",
		"1_a.sql 2_b.sql.txt":                                     "2_b.sql.txt is a migration",
		"1_a/migration.sql 2_b/migration.ts":                      "2_b/migration.ts is a migration",
		"m/0000_a.sql m/meta/0000_snapshot.json":                  "m/meta/_journal.json is missing",

		"a/V9__a.sql b/V10__b.sql":                            "a/V9__a.sql b/V10__b.sql",
		"0_init/migration.sql 20260302091500_a/migration.sql": "0_init/migration.sql 20260302091500_a/migration.sql",
	} {
		expectOrder(t, Folder{}, paths, want)
	}
	expectOrder(t, Folder{"9_a.sql": "-- migrate:up"}, "10_b.sql", "9_a.sql comes before")
	expectOrder(t, Folder{"20260303_b.sql": "-- +goose Up"}, "20260302091500_a.sql", "20260303_b.sql 20260302091500_a.sql")
	expectOrder(t, Folder{"V1__a.sql.conf": "shouldExecute=false"}, "V1__a.sql", "V1__a.sql.conf makes its migration conditional")
}

func TestAToolsOwnListSaysWhatRuns(t *testing.T) {
	for index, text := range map[string]string{
		"m/meta/_journal.json": `{"entries": [{"tag": "1_b"}, {"tag": "1_a"}]}`,
		"m/atlas.sum":          "h1:x=\r\n1_b.sql h1:y=\r\n1_a.sql h1:z=\r\n",
	} {
		expectOrder(t, Folder{index: text}, "m/1_a.sql m/1_b.sql m/meta/0000_snapshot.json", "m/1_b.sql m/1_a.sql")
		expectOrder(t, Folder{index: text}, "m/1_a.sql m/1_b.sql m/2_c.sql", "m/2_c.sql is not listed in "+index)
		expectOrder(t, Folder{index: text}, "m/1_a.sql", "m/1_b.sql is missing")
	}
}

func TestAtlasSumsDoNotReorderAnotherToolsFolder(t *testing.T) {
	sums := func(a, b string) string { return "h1:x=\n" + a + " h1:y=\n" + b + " h1:z=\n" }
	const refusal = "by its number, but not in atlas.sum"
	expectOrder(t, Folder{"atlas.sum": sums("10_b.up.sql", "2_a.up.sql")}, "2_a.up.sql 10_b.up.sql", "2_a.up.sql comes before 10_b.up.sql "+refusal)
	expectOrder(t, Folder{"atlas.sum": sums("02_a.up.sql", "10_b.up.sql")}, "02_a.up.sql 10_b.up.sql", "02_a.up.sql 10_b.up.sql")
	goose := Folder{"atlas.sum": sums("10_b.sql", "2_a.sql"), "10_b.sql": "-- +goose Up", "2_a.sql": "-- +goose Up"}
	if got, err := goose.Order(); err == nil || !strings.Contains(err.Error(), refusal) {
		t.Errorf("goose's folder gave %v, %v", got, err)
	}
}
