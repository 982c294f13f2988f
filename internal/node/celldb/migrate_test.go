package celldb

import (
	"database/sql"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/migration"
)

func TestAMigrationLeavesNothingInTheConnection(t *testing.T) {
	const scratch = `DROP TABLE IF EXISTS temp."scratch"; CREATE TEMP TABLE IF NOT EXISTS scratch (n INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO scratch DEFAULT VALUES;
		INSERT INTO log SELECT n FROM scratch`
	migrations := []string{
		`CREATE TABLE log (n)`, scratch, scratch,
		`CREATE TEMP TRIGGER doubles AFTER INSERT ON log BEGIN UPDATE log SET n = 2 * n; END; CREATE TEMP VIEW v AS SELECT 1;
			CREATE VIRTUAL TABLE temp.words USING fts5(text); INSERT INTO words VALUES ('a')`,
		`DROP TRIGGER IF EXISTS temp."doubles"; INSERT INTO log VALUES (0)`,
	}
	p := newPool(t)
	for name, step := range map[string]int{"busy": 1, "idle": len(migrations)} {
		c, got := new(cell), ""
		for n := step; n <= len(migrations); n += step {
			c.migrations = migrations[:n]
			impactOf(t, p, c, func(s *Session) error {
				return s.RunApp(func(tx *sql.Tx) {
					if err := tx.QueryRow(`SELECT concat(group_concat(n), ' and ', (SELECT count(*) FROM temp.sqlite_schema WHERE name != 'sqlite_sequence')) FROM log`).Scan(&got); err != nil {
						t.Error(err)
					}
				})
			})
			if !strings.HasSuffix(got, " and 0") {
				t.Errorf("after %d migrations, the %s cell has the rows and temporary objects %s", n, name, got)
			}
		}
		if got != "1,1,0 and 0" {
			t.Errorf("the %s cell has the rows and temporary objects %s", name, got)
		}
	}
}

func TestMigrationsThatCanOnlyRunTogetherShareATemporaryTable(t *testing.T) {
	c := cell{migrations: []string{`CREATE TEMP TABLE keep AS SELECT 7 AS n`, `SELECT 1`, `CREATE TABLE log AS SELECT * FROM keep`}}
	if got := c.run(newPool(t), `SELECT n, (SELECT count(*) FROM temp.sqlite_schema) AS temporary FROM log`); got != "[n temporary][7 0]" {
		t.Errorf("got %s", got)
	}
}

func TestMigrationsThatCanOnlyRunTogetherShareEveryTemporaryObject(t *testing.T) {
	for name, migrations := range map[string][]string{
		"view": {`CREATE TEMP TABLE stash AS SELECT 7 AS n; CREATE TEMP VIEW good AS SELECT * FROM stash`, `CREATE TABLE log AS SELECT * FROM good`},
		"trigger": {
			`CREATE TABLE t (n); CREATE TEMP TABLE stash (n); CREATE TEMP TRIGGER note AFTER INSERT ON t BEGIN INSERT INTO stash VALUES (new.n); END`,
			`INSERT INTO t VALUES (7)`, `CREATE TABLE log AS SELECT * FROM stash`,
		},
	} {
		c := cell{migrations: migrations}
		if got := c.run(newPool(t), `SELECT n, (SELECT count(*) FROM temp.sqlite_schema) AS temporary FROM log`); got != "[n temporary][7 0]" {
			t.Errorf("with a %s, got %s", name, got)
		}
	}
}

func TestAMigrationThatCouldRunAloneStillFindsWhatAnEarlierOneLeft(t *testing.T) {
	const stash = `CREATE TEMP TABLE IF NOT EXISTS stash (n); INSERT INTO stash VALUES (1)`
	c := cell{migrations: []string{stash, stash, `CREATE TABLE log AS SELECT * FROM stash`}}
	if got := c.run(newPool(t), `SELECT count(*) AS n FROM log`); got != "[n][2]" {
		t.Errorf("got %s", got)
	}
}

func TestTheLineThatARefusalPrintsGivesANewCellTheRowsOfOneThatRanMigrationsApart(t *testing.T) {
	const count = `CREATE TABLE IF NOT EXISTS log (n); CREATE TEMP TABLE IF NOT EXISTS stash (n); INSERT INTO stash VALUES (1); INSERT INTO log SELECT n FROM stash`
	const query = `SELECT count(*) AS n FROM log`
	p, old, fresh := newPool(t), cell{migrations: []string{count}}, cell{migrations: []string{count, count}}
	old.run(p, query)
	old.migrations = fresh.migrations
	if got := old.run(p, query); got != "[n][2]" {
		t.Fatalf("got %s", got)
	}
	_, list, _ := migration.Read(fresh.migrations)
	fresh.migrations = []string{count, list.Flaws[0].Drops + count}
	if got := fresh.run(p, query); got != "[n][2]" {
		t.Errorf("a new cell has %s", got)
	}
}
