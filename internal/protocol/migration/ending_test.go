package migration

import (
	"strings"
	"testing"
)

const archiving = "CREATE TABLE IF NOT EXISTS archive (id); INSERT INTO archive SELECT id FROM log WHERE done; DELETE FROM log WHERE done;"

// unended returns the objection to scripts, in a fleet that has had so many of them.
func unended(t *testing.T, applied int, scripts ...string) string {
	t.Helper()
	_, had, _ := Read(scripts[:applied])
	_, list, err := Read(scripts)
	if err != nil {
		t.Fatal(err)
	}
	return Ledger{}.With(1, had).Unended(list.Bounded())
}

func TestANewMigrationThatDoesMoreThanAddMustSayWhereItEnds(t *testing.T) {
	for _, c := range []struct{ up, down string }{
		{archiving, `DROP TABLE IF EXISTS main."Archive"`},
		{"CREATE TABLE t (a CHECK (a)); CREATE INDEX i ON t (a);", "DROP TABLE `t`"},
		{"CREATE TABLE trigger (a);", "DROP TABLE trigger"},
		{"ALTER TABLE t ADD COLUMN b;", "ALTER TABLE t DROP b"},
		{"ALTER TABLE t DROP b;", "ALTER TABLE t ADD b"},
		{"ALTER TABLE t ALTER b SET NOT NULL;", "ALTER TABLE t ALTER b DROP NOT NULL"},
		{"ALTER TABLE t ADD CONSTRAINT c CHECK (a);", "ALTER TABLE t DROP CONSTRAINT c"},
		{"CREATE UNIQUE INDEX i ON t (a);", "drop index i"},
		{"CREATE VIEW v AS SELECT 2;", "DROP VIEW v"},
		{"CREATE TRIGGER r AFTER INSERT ON t BEGIN DELETE FROM t; END;", "DROP TRIGGER r"},
		{"ALTER TABLE t RENAME TO u;", "ALTER TABLE u RENAME TO t"},
		{"ALTER TABLE t RENAME a TO b;", "ALTER TABLE t RENAME COLUMN b TO a"},
		{"INSERT INTO roles VALUES ('admin');", "DELETE FROM roles WHERE name = 'admin'"},
		{"INSERT INTO roles VALUES ('admin');", "WITH r (a) AS MATERIALIZED (SELECT 1), s AS (SELECT 2) DELETE FROM roles"},
		{"UPDATE log SET n = 1 WHERE n IS NULL;", "UPDATE log SET n = NULL WHERE n < 2"},
		{"INSERT INTO temp.log VALUES (1);", "REPLACE INTO log VALUES (0)"},
		{"INSERT INTO log VALUES (1);", "INSERT OR REPLACE INTO log VALUES (0)"},
		{"INSERT INTO log VALUES (1);", "INSERT INTO log VALUES (0) ON CONFLICT DO UPDATE SET n = 0"},
		{"INSERT INTO f (f) VALUES ('rebuild');", "INSERT INTO f (f) VALUES ('delete-all')"},
	} {
		for how, why := range map[string]string{"one script": unended(t, 0, c.up+c.down), "two": unended(t, 0, c.up, c.down)} {
			if !strings.Contains(why, "`-- migrate:down`") {
				t.Errorf("%s %s, as %s: the objection is %q", c.up, c.down, how, why)
			}
		}
		for how, why := range map[string]string{
			"once it has run":      unended(t, 1, c.up+c.down),
			"with a marker inside": unended(t, 0, c.up+"\n-- +goose Down\n"+c.down),
			"with a marker last":   unended(t, 0, c.up+c.down+"\n\t-- migrate:down"),
		} {
			if why != "" {
				t.Errorf("%s %s is refused %s: %s", c.up, c.down, how, why)
			}
		}
	}
}

func TestAMigrationThatOnlyAddsNeedsNoMarker(t *testing.T) {
	const adds = `DROP TABLE IF EXISTS temp.x; PRAGMA foreign_keys = OFF; CREATE TABLE t (a REFERENCES log ON DELETE CASCADE); ALTER TABLE log ADD b;
		INSERT INTO t SELECT replace(n, 'DROP TABLE t;', 'delete') FROM log WHERE true ON CONFLICT DO NOTHING; -- UPDATE t SET a = 1;
		INSERT INTO f (f) VALUES ('rebuild'); CREATE TEMP TRIGGER r AFTER UPDATE ON t BEGIN SELECT 1; DELETE FROM log; END`
	if why := unended(t, 0, adds); why != "" {
		t.Error(why)
	}
}

func TestARepairMustSayWhereItEnds(t *testing.T) {
	const index = "CREATE UNIQUE INDEX i ON t (a)"
	_, failed, _ := Read([]string{index})
	_, repaired, _ := Read([]string{"DELETE FROM t WHERE twin; " + index})
	if why := (Ledger{}).With(1, failed).WithFailure(failed, 1).Unended(repaired); !strings.HasPrefix(why, "migration 1 drops") {
		t.Errorf("the objection is %q", why)
	}
}

func TestBrokenSQLIsLeftToSQLite(t *testing.T) {
	const broken = "CREATE; DROP; ALTER TABLE; WITH (; INSERT OR; CREATE INDEX i ON; UPDATE; CREATE TEMP; CREATE TRIGGER"
	if scripts, _, err := Read([]string{broken}); err != nil || scripts[0] != broken {
		t.Errorf("got %q, %v", scripts, err)
	}
}
