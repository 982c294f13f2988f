package migration

import (
	"strings"
	"testing"
)

func TestANewMigrationIsRefusedIfOnlySomeCellsWouldHaveATemporaryObjectForIt(t *testing.T) {
	const (
		stash   = `CREATE TEMP TABLE IF NOT EXISTS stash (n); INSERT INTO stash VALUES (1)`
		trigger = `CREATE TABLE t (n); CREATE TEMPORARY TRIGGER doubles AFTER INSERT ON t BEGIN UPDATE t SET n = 2 * n; END`
	)
	for _, c := range []struct{ first, last, remedy string }{
		{stash, stash, `DROP TABLE IF EXISTS temp."stash";`},
		{`CREATE TABLE temp.a (n); ALTER TABLE a RENAME TO Stash`, `DROP TABLE IF EXISTS stash`, `DROP TABLE IF EXISTS temp."stash";`},
		{trigger + `; CREATE TEMP VIEW v AS SELECT 1`, `INSERT INTO t SELECT * FROM v`, `DROP TRIGGER IF EXISTS temp."doubles"; DROP VIEW IF EXISTS temp."v";`},
		{`CREATE TEMP TABLE t AS SELECT * FROM main.t; DROP TABLE main.t; CREATE TABLE main.t AS SELECT * FROM temp.t`, `ALTER TABLE t ADD m`, `DROP TABLE IF EXISTS temp."t";`},
		{trigger, `CREATE TABLE u (n)`, ""},
		{stash, `CREATE TEMP TABLE other (n); INSERT INTO other VALUES (1)`, ""},
		{stash + `; DROP TABLE stash`, stash, ""},
	} {
		objection := func(ran int, last string) string {
			written := []string{c.first, `SELECT 1`, last}
			_, before, _ := Read(written[:ran])
			_, list, err := Read(written)
			if err != nil {
				t.Fatal(err)
			}
			why, _ := Ledger{}.With(1, before).Objection(list.Bounded())
			return why
		}
		if why := objection(1, c.last); (why == "") != (c.remedy == "") || !strings.Contains(why, c.remedy) {
			t.Errorf("%s, and then %s: the objection is %q, want the remedy %q", c.first, c.last, why, c.remedy)
		}
		for name, why := range map[string]string{
			"with the remedy": objection(1, c.remedy+c.last), "in one release": objection(0, c.last), "once cells have run both": objection(3, c.last),
		} {
			if why != "" {
				t.Errorf("%s, and then %s, is refused %s: %s", c.first, c.last, name, why)
			}
		}
	}
}

func TestAFailedMigrationThatSharesATemporaryTableWithItsOwnReleaseCanBeRepaired(t *testing.T) {
	const first = `CREATE TEMP TABLE stash AS SELECT 1 AS n`
	_, failed, _ := Read([]string{first, `CREATE TABLE t AS SELECT typo FROM stash`})
	_, repaired, _ := Read([]string{first, `CREATE TABLE t AS SELECT n FROM stash`})
	if why, _ := (Ledger{}).With(1, failed).WithFailure(failed, 2).Objection(repaired); why != "" {
		t.Error(why)
	}
}
