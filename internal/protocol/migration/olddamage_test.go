package migration

import (
	"strings"
	"testing"
)

func tried(t *testing.T, scripts ...string) List {
	t.Helper()
	_, list, err := Read(scripts)
	if err != nil {
		t.Fatal(err)
	}
	list.Tried = true
	return list.Bounded()
}

func TestMigrationsThatRanApartAreMendedInPlace(t *testing.T) {
	const (
		stash = `CREATE TEMP TABLE IF NOT EXISTS stash (n); INSERT INTO stash VALUES (1); UPDATE log SET n = (SELECT count(*) FROM stash)`
		line  = `DROP TABLE IF EXISTS temp."stash";`
	)
	old, mended := tried(t, stash, stash), tried(t, stash, line+"\n"+stash)
	apart, together := Ledger{}.With(1, tried(t, stash)).With(2, old), Ledger{}.With(1, old)
	if why, _ := apart.ApartObjection(old); !strings.Contains(why, "begin it with `"+line+"`") {
		t.Errorf("the objection is %q", why)
	}
	if why, _ := together.ApartObjection(old); why != "" {
		t.Errorf("if they came in one release, the objection is %q", why)
	}

	why, _ := apart.Objection(mended)
	again, _ := apart.ApartObjection(mended)
	if why += again + apart.Unended(mended); why != "" {
		t.Errorf("with the line: %s", why)
	}
	if next := apart.Admit(3, mended); !next.Covers(mended) || !next.Covers(old) || next.DisplacedSince(2, 2) != 0 {
		t.Errorf("the line has displaced what a rollback needs: %+v", next)
	}
	if why, _ := together.Objection(mended); why == "" {
		t.Error("the line passes although all cells have found the table")
	}
	if why, _ := apart.Objection(tried(t, stash, line+stash+"; DELETE FROM log")); why == "" {
		t.Error("another edit passes with the line")
	}

	old.Flaws[0].Needs = true
	if why, _ := apart.ApartObjection(old); why != "" {
		t.Errorf("a migration that no cell can have run without the table: %s", why)
	}
}

func TestOnlyThePragmaChoosesTheFormOfTimes(t *testing.T) {
	for script, want := range map[string]bool{
		"PRAGMA sluice_times = fixed": true, "SELECT 1; pragma main.Sluice_Times('given')": true,
		"-- PRAGMA sluice_times = fixed": false, "CREATE TABLE sluice_times (a)": false,
	} {
		if got := ChoosesTimes([]string{"SELECT 1", script}); got != want {
			t.Errorf("%s: got %v", script, got)
		}
	}
}
