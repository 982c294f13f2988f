package sluicetest_test

import (
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"testing/fstest"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/sluicetest"
)

func TestOnlyTheUpPartOfAMigrationRuns(t *testing.T) {
	app := sluice.App{Handler: routes{}, Migrations: notes}
	fleet := sluicetest.New(t, app)
	expect(t, fleet, "/old/notes", "200 ")
	app.Migrations = []string{notes[0], "-- +goose Up\nINSERT INTO notes VALUES ('up');\n-- +goose Down\nDELETE FROM notes;"}
	testkit.Must(0, fleet.Deploy(app))
	expect(t, fleet, "/old/notes", "200 up")
	expect(t, fleet, "/new/notes", "200 up")

	app.Migrations = append(app.Migrations, "-- Up\nSELECT 1;\n-- Down\nDELETE FROM notes;")
	if err := fleet.Deploy(app); !strings.Contains(fmt.Sprint(err), `migration 3: line 3, "-- Down"`) {
		t.Errorf("a doubtful heading: %v", err)
	}
	expect(t, fleet, "/old/notes", "200 up")
}

func TestADeployRefusesAMigrationThatDoesNotSayWhereItEnds(t *testing.T) {
	const up, down = "INSERT INTO notes VALUES ('up');\n", "DELETE FROM notes"
	with := func(script string) sluice.App {
		return sluice.App{Handler: routes{}, Migrations: []string{notes[0], script}}
	}
	expect(t, sluicetest.New(t, with(up+down)), "/new/notes", "200 ") // A new fleet has nothing to lose.

	fleet := sluicetest.New(t, sluice.App{Handler: routes{}})
	app := with(up + down)
	if err := fleet.Deploy(app); !strings.Contains(fmt.Sprint(err), "migration 2 drops") {
		t.Errorf("in a fleet that has had no migration: %v", err)
	}
	testkit.Must(0, fleet.Deploy(with(up+"-- migrate:down\n"+down)))
	expect(t, fleet, "/ada/notes", "200 up")
}

func TestAFolderOfMigrationsLeavesOutItsDownFiles(t *testing.T) {
	folder := fstest.MapFS{
		"db/1_notes.up.sql":    {Data: []byte(notes[0])},
		"db/2_first.up.sql":    {Data: []byte("\ufeffINSERT INTO notes VALUES ('first');\r\n")},
		"db/10_more.up.sql":    {Data: []byte(`INSERT INTO notes VALUES ('second')`)},
		"db/10_more.down.sql":  {Data: []byte(`DELETE FROM notes`)},
		"db/._10_more.up.sql":  {Data: []byte("\x00\x05")},
		"db/.old/3_unused.sql": {Data: []byte(`DELETE FROM notes`)},
	}
	fleet := sluicetest.New(t, sluice.App{Handler: routes{}, Migrations: testkit.Must(sluice.ReadMigrations(folder))})
	expect(t, fleet, "/ada/notes", "200 first second")

	folder["db/11_odd.up.sql"] = &fstest.MapFile{Data: []byte("-- atlas:checkpoint\n")}
	if _, err := sluice.ReadMigrations(folder); !strings.Contains(fmt.Sprint(err), "db/11_odd.up.sql: line 1") {
		t.Errorf("a file that is refused: %v", err)
	}
}

func TestALinkedFolderOfMigrationsIsRefused(t *testing.T) {
	_, err := sluice.ReadMigrations(fstest.MapFS{
		"1_notes/migration.sql": {Data: []byte(notes[0])},
		"2_tags":                {Data: []byte(".shared"), Mode: fs.ModeSymlink},
		".shared/migration.sql": {Data: []byte(`CREATE TABLE tags (name)`)},
	})
	if !strings.Contains(fmt.Sprint(err), "2_tags is a link to a folder") {
		t.Errorf("got %v", err)
	}
}
