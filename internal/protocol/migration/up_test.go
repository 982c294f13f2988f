package migration

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// saved returns a file in the forms that editors give it.
func saved(t *testing.T, file string) map[string]string {
	t.Helper()
	windows := strings.ReplaceAll(file, "\n", "\r\n")
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
	if err != nil {
		t.Fatal(err)
	}
	return map[string]string{
		"plain": file, "Notepad": "\ufeff" + windows, "UTF-16": utf16, "no last newline": strings.TrimSpace(file),
		"indented": "\t" + strings.ReplaceAll(file, "\n", " \n\t"),
	}
}

func TestOnlyUpIsKept(t *testing.T) {
	const up, down = "CREATE TABLE t (é);", "DROP TABLE t; -- it's gone"
	for tool, layout := range map[string]string{
		"goose":             "-- +goose NO TRANSACTION\n-- +goose Up\n-- +goose StatementBegin\nUP\n-- +goose StatementEnd\n-- +goose Down\n-- +goose ENVSUB ON\nDOWN\n",
		"goose, typed":      "--+goose up\nUP\n--  +goose   down\nDOWN\n",
		"sql-migrate":       "-- +migrate Up notransaction\nUP\n-- +migrate Down notransaction\nDOWN\n",
		"Down first":        "-- +migrate Down\nDOWN\n-- +migrate Up\nUP\n",
		"micrate":           "-- +micrate Up\nUP\n-- +micrate Down\nDOWN\n",
		"dbmate":            "-- migrate:up transaction:false\nUP\n\n--migrate:down transaction:false\nDOWN\n",
		"tern":              "UP\n---- create above / drop below ----\nDOWN\n",
		"MyBatis":           "-- // tags\nUP\n-- //@UNDO\n-- SQL to undo the change goes here.\nDOWN\n",
		"Play":              "-- !Ups\nUP\n-- !Downs\nDOWN\n",
		"Atlas":             "-- atlas:txtar\n\n-- migration.sql --\nUP\n-- down.sql --\nDOWN\n",
		"Drizzle":           "UP--> statement-breakpoint\n",
		"Prisma":            "/*\n  Warnings:\n\n  - You are about to drop a column.\n*/\n-- CreateTable\nUP\n",
		"Liquibase":         "--liquibase formatted sql\n--changeset ann:1\nUP\n--rollback DOWN\n",
		"a heading":         "-- Up\nUP\n-- Down\n-- DOWN\n",
		"a titled marker":   "-- +goose Up\nUP\n-- Down migration\n-- +goose Down\nDOWN\n",
		"a title of revert": "-- Revert\nUP\n",
	} {
		for form, file := range saved(t, strings.NewReplacer("UP\n", up+"\n", "UP-", up+"-", "DOWN", down).Replace(layout)) {
			if got, err := Up(file); err != nil || !slices.Equal(tokens(got), tokens(up)) {
				t.Errorf("%s, %s: got %q, %v", tool, form, got, err)
			}
		}
	}
}

func TestSeveralUpPartsKeepTheirLines(t *testing.T) {
	got, err := Up("-- migrate:up\nSELECT 1\n-- migrate:down\nSELECT '\n'\n-- migrate:up\nSELECT 2")
	if want := "-- migrate:up\nSELECT 1\n\n\n\n;-- migrate:up\nSELECT 2"; got != want || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestWhatIsNoMarkerIsKept(t *testing.T) {
	for _, script := range []string{
		"INSERT INTO docs VALUES ('\n-- +goose Down\n'); SELECT 1",
		"/* It used to end with\n-- migrate:down\n*/ SELECT 1",
		"CREATE TABLE votes (\n-- up\nup INT,\n-- down\ndown INT)",
		"INSERT INTO ways VALUES (2); -- down\nSELECT 1",
		"SELECT 1;\n-- down votes count twice\n-- migrate: old rows\n-- undone by 2.down.sql\n-- preconditions are in the wiki\nSELECT 2",
		"-- caf\xe9\nSELECT 1",
		"SELECT 1;\n-- the undo log\nCREATE TABLE edits (a REFERENCES t ON DELETE CASCADE);\nALTER TABLE t ADD b",
		"SELECT 1;\n-- keeps ten edits to undo\nCREATE TRIGGER trim AFTER UPDATE ON t BEGIN SELECT 1; DELETE FROM edits; END;",
		"-- Rollback of migration 3: nobody wanted tags\nDROP TABLE tags",
		"SELECT 1;\n-- this index slows down writes, as the dropdown shows\nDROP INDEX i",
	} {
		if got, err := Up(script); got != script || err != nil {
			t.Errorf("%q: got %q, %v", script, got, err)
		}
	}
}

func TestDoubtfulFilesAreRefused(t *testing.T) {
	for file, want := range map[string]string{
		"-- Up\nSELECT 1;\n-- Down\nSELECT 2":                         `line 3, "-- Down", seems to begin SQL that undoes`,
		"SELECT 1;\n-- ====\n-- DOWN MIGRATION\n-- ====\nSELECT 2":    "line 3",
		"-- upgrade --\nSELECT 1;\n-- downgrade --\nSELECT 2":         "line 3",
		"SELECT 1;\n-- Rollback:\nSELECT 2":                           "line 2",
		"-- File: db/0002_tags.down.sql\nDROP TABLE IF EXISTS tags":   "undoes",
		"-- U2__tags.sql\nDELETE FROM tags":                           "undoes",
		"-- +goose Up\nSELECT 1; -- +goose Down drops this\nSELECT 2": "a line of its own",
		"SELECT 1;\n/* Down */\nSELECT 2":                             "undoes",
		"SELECT 1;\n-- migrate: down\nSELECT 2":                       "undoes",
		"SELECT 1;\n-- @DOWN\nSELECT 2":                               "undoes",
		"SELECT 1;\n-- [down]\nSELECT 2":                              "undoes",
		"SELECT 1;\n-- DOWN - undo\nSELECT 2":                         "undoes",
		"-- anytool up\nSELECT 1;\n-- anytool down\nSELECT 2":         "undoes",
		"SELECT 1;\n-- +migrate Up\nSELECT 2":                         "neither direction",
		"-- +goose Up\nSELECT 1;\n-- +goose Dwon\nSELECT 2":           "no annotation that Sluice knows",
		"-- +goose Up\n-- +goose ENVSUB ON\nSELECT '${A}'":            "replaces none",
		"-- atlas:checkpoint\nSELECT 1":                               "summary of earlier",
		"-- atlas:txtar\n-- checks.sql --\nSELECT 0;":                 "App.Check",
		"--changeset ann:1 context:test\nDELETE FROM t":               "conditional",
		"--precondition-sql-check expectedResult:0 SELECT 1\n":        "conditional",
		"-- +goose Up\rSELECT 1;\r":                                   "carriage return",
		"\x00S\x00E":                                                  "zero byte",
		"SELECT 1;\nSELECT 'caf\xe9'":                                 "line 2 is not UTF-8",
	} {
		if _, _, err := Read([]string{"", file}); err == nil || !strings.HasPrefix(err.Error(), "migration 2: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", file, err, want)
		}
	}
}

// Version 0.3.0 ran both parts, and its nodes gave the digest of both.
func TestAFleetThatRanADownPartIsToldSo(t *testing.T) {
	const file = "-- +goose Up\nCREATE TABLE t (a);\n-- +goose Down\nDROP TABLE t;"
	objection := func(ran, next string) string {
		_, list, err := Read([]string{next})
		if err != nil {
			t.Fatal(err)
		}
		why, _ := Ledger{}.With(1, List{Scripts: []Digest{OfScript(ran)}}).Objection(list.Bounded())
		return why
	}
	if why := objection(file, file); !strings.Contains(why, "migration 1 has a Down part, which cells have run too") {
		t.Errorf("the same file: %q", why)
	}
	if why := objection(file, strings.Replace(file, "-- +goose Down", "", 1)+"\n-- +goose Down"); why != "" {
		t.Errorf("the cure: %q", why)
	}
	if why := objection("CREATE TABLE t (a)", file); why != "" {
		t.Errorf("a Down part that is added later: %q", why)
	}
}

func TestSQLUnderAFreeCommentAboutUndoingIsRefused(t *testing.T) {
	const up = "CREATE TABLE t (a);"
	for _, comment := range []string{
		"\n-- Rollback: drop it", "\n-- down migration", " -- down migration", "\n-- Down migration for the table t", "\n-- To roll back, run this:",
		"\n-- how to undo", "\n/*\n * ROLLBACK SCRIPT\n * Run it by hand.\n */", "\n-- reverts the above", "\n-- Reverse migration", "\n-- teardown",
		"\n-- 0002 down", "\n-- migrating backwards", "\n-- if you must downgrade\n-- then run these", "\n-- @rollback", "\n-- down_revision",
	} {
		for _, undo := range []string{"DROP TABLE t", "delete from t", "UPDATE t SET a = 1", "ALTER TABLE t DROP a", "ALTER TABLE t RENAME TO u", "SELECT 1;\nDROP TABLE t"} {
			for form, file := range saved(t, up+comment+"\n"+undo+";\n") {
				if _, err := Up(file); err == nil || !strings.Contains(err.Error(), "seems to begin SQL that undoes") {
					t.Errorf("%s, %q: %v", form, file, err)
				}
			}
			// The cure is no edit to cells that have run both parts.
			if cured, err := Up(up + "\n" + undo + "\n-- migrate:down"); err != nil || OfScript(cured) != OfScript(up+comment+"\n"+undo) {
				t.Errorf("without %q: %q, %v", comment, cured, err)
			}
		}
	}
	// What undoes a removal removes nothing.
	for _, comment := range []string{"-- Rollback: make it again", "-- Down migration for t", "-- To undo this, run:", "-- revert script (by hand)", "-- Roll back - by hand"} {
		if _, err := Up("DROP TABLE t;\n" + comment + "\n" + up); err == nil {
			t.Errorf("%q was passed over", comment)
		}
	}
}
