package migration

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

const archiving = "CREATE TABLE IF NOT EXISTS archive (id); INSERT INTO archive SELECT id FROM log WHERE done; DELETE FROM log WHERE done;"

func TestAnUnmarkedDownPartIsRefusedForWhatItDoes(t *testing.T) {
	for up, down := range map[string]string{
		archiving: `DROP TABLE IF EXISTS main."Archive"`,
		"CREATE TABLE old AS SELECT * FROM log WHERE done; DELETE FROM log WHERE id IN (SELECT id FROM old);":         "DROP TABLE old",
		"CREATE TABLE t (a CHECK (a)); CREATE INDEX i ON t (a); CREATE TABLE u (b REFERENCES t);":                     "DROP TABLE `t`",
		"CREATE VIRTUAL TABLE f USING fts5(a); CREATE TRIGGER r AFTER INSERT ON t BEGIN INSERT INTO f SELECT 1; END;": "DROP TABLE f",
		"ALTER TABLE t ADD COLUMN b; UPDATE t SET b = a WHERE b IS NULL; ALTER TABLE t DROP a;":                       "ALTER TABLE t ADD a; ALTER TABLE t DROP COLUMN b",
		"CREATE UNIQUE INDEX i ON t (a);":                                         "DROP INDEX i",
		"DROP INDEX i; CREATE UNIQUE INDEX i ON t (a);":                           "DROP INDEX i; CREATE INDEX i ON t (a)",
		"DROP VIEW v; CREATE VIEW v AS SELECT 2;":                                 "DROP VIEW v; CREATE VIEW v AS SELECT 1",
		"CREATE TRIGGER r AFTER INSERT ON t BEGIN DELETE FROM t; END;":            "DROP TRIGGER r",
		"ALTER TABLE t RENAME TO u;":                                              "ALTER TABLE u RENAME TO t",
		"ALTER TABLE t RENAME a TO b;":                                            "ALTER TABLE t RENAME COLUMN b TO a",
		"INSERT INTO roles VALUES ('admin'), ('guest');":                          "DELETE FROM roles WHERE name IN ('admin', 'guest')",
		"INSERT INTO roles VALUES ('admin'); INSERT INTO roles VALUES ('guest');": "DELETE FROM roles WHERE name IN ('admin', 'guest')",
		"WITH r (a) AS (SELECT 1) INSERT OR IGNORE INTO roles SELECT * FROM r;":   "DELETE FROM roles",
	} {
		if _, err := Up("-- Vorwärts\n" + up + "\n-- Rückgängig\n" + down); !strings.HasPrefix(fmt.Sprint(err), "line 4 takes back what line 2 did") {
			t.Errorf("%s %s: %v", up, down, err)
		}
		for file, want := range map[string]string{up + "\n-- migrate:down\n" + down: up, up + down + "\n-- migrate:down": up + down} {
			if got, err := Up(file); err != nil || OfScript(got) != OfScript(want) {
				t.Errorf("%q: got %q, %v", file, got, err)
			}
		}
	}
}

func TestSoundMigrationsMayDropWhatTheyMake(t *testing.T) {
	const rebuild = "CREATE TABLE new_t (a NOT NULL); INSERT INTO new_t SELECT a FROM t; DROP TABLE t; ALTER TABLE new_t RENAME TO t; CREATE INDEX i ON t (a);"
	for _, script := range []string{
		rebuild, rebuild + rebuild, "CREATE TABLE t (a); CREATE INDEX i ON t (a); ALTER TABLE t ADD b;" + rebuild,
		"CREATE INDEX i ON t (a); DROP INDEX i;" + rebuild,
		"ALTER TABLE t RENAME TO old; CREATE TABLE t (a); INSERT INTO t SELECT * FROM old; DROP TABLE old",
		"CREATE TABLE copy AS SELECT * FROM t; DROP TABLE t; CREATE TABLE t (a); INSERT INTO t SELECT * FROM copy; DROP TABLE copy",
		"CREATE TABLE keep AS SELECT min(id) id FROM t GROUP BY a; DELETE FROM t WHERE id NOT IN keep; DROP TABLE keep",
		"CREATE TABLE map AS SELECT 1 a, 2 b; CREATE INDEX m ON map (a); UPDATE t SET a = (SELECT b FROM map); DROP INDEX m; DROP TABLE map",
		"CREATE TEMP TABLE doomed AS SELECT 1; DELETE FROM t WHERE id IN doomed; DROP TABLE doomed",
		"CREATE TABLE guard (n CHECK (n = 0)); INSERT INTO guard SELECT count(*) FROM pragma_foreign_key_check; DROP TABLE guard",
		"ALTER TABLE t ADD b; UPDATE t SET b = a; ALTER TABLE t DROP a; ALTER TABLE t RENAME b TO a",
		"ALTER TABLE t ADD b; UPDATE t SET b = a; ALTER TABLE t DROP a; ALTER TABLE t ADD a INT; UPDATE t SET a = b; ALTER TABLE t DROP b",
		"ALTER TABLE t RENAME a TO old; ALTER TABLE t ADD a; UPDATE t SET a = old; ALTER TABLE t DROP old",
		"CREATE INDEX i ON t (a); UPDATE u SET n = (SELECT count(*) FROM t WHERE a = u.id); DROP INDEX i",
		"CREATE VIEW v AS SELECT 1; INSERT INTO t SELECT * FROM v; DROP VIEW v",
		"DROP TABLE IF EXISTS t; CREATE TABLE t (a); DELETE FROM u; INSERT INTO u VALUES (1)",
		"ALTER TABLE users RENAME TO x; ALTER TABLE x RENAME TO Users",
		"ALTER TABLE a RENAME TO x; ALTER TABLE b RENAME TO a; ALTER TABLE x RENAME TO b",
		"INSERT INTO roles VALUES ('owner', 1); DELETE FROM roles WHERE name = 'admin'; DELETE FROM roles WHERE name != 'owner'",
		"INSERT INTO roles (name, rank) VALUES ('owner', 1); DELETE FROM roles WHERE retired = 1",
		"INSERT INTO t SELECT 'b', v FROM t WHERE k = 'a'; DELETE FROM t WHERE k = 'a'",
		"CREATE; DROP; ALTER TABLE; WITH (; INSERT OR; CREATE INDEX i ON; UPDATE; CREATE TRIGGER",
	} {
		if got, err := Up(script); got != script || err != nil {
			t.Errorf("%s: %v", script, err)
		}
	}
}

func TestAReleaseMayNotMoveDataAndDropItUnasked(t *testing.T) {
	const first, drop = "CREATE TABLE log (id, done)", "DROP TABLE archive"
	objection := func(applied int, scripts ...string) string {
		_, had, _ := Read(scripts[:applied])
		_, list, err := Read(scripts)
		if err != nil {
			t.Fatal(err)
		}
		why, _ := Ledger{}.With(1, had).Objection(list.Bounded())
		return why
	}
	if why := objection(1, first, archiving, drop); !strings.HasPrefix(why, "migration 3 drops what migration 2 has just copied data into") {
		t.Errorf("a file that undoes the one before: %q", why)
	}
	for name, why := range map[string]string{
		"a new fleet":     objection(0, first, archiving, drop),
		"a later release": objection(2, first, archiving, drop),
		"a marked file":   objection(1, first, archiving, drop+"\n-- migrate:down"),
		"an empty table":  objection(1, first, "CREATE TABLE archive (id)", drop),
		"a further move":  objection(1, first, archiving, "INSERT INTO log SELECT id, 1 FROM archive;"+drop),
	} {
		if why != "" {
			t.Errorf("%s: %s", name, why)
		}
	}
}

// One pass takes well under a second. A check that took time by the square of the statements would need many minutes.
func TestALongSeedIsCheckedInOnePass(t *testing.T) {
	pair := actionsOf("INSERT INTO a VALUES (1); INSERT INTO b VALUES (2)")
	seed := append(slices.Repeat(pair, 100_000), actionsOf("DELETE FROM b")...)
	if _, deletion, found := idleDelete(seed); !found || deletion != len(seed)-1 {
		t.Errorf("got %d, %v", deletion, found)
	}
	answer := make(chan bool, 1)
	go func() { // Without its last statement the seed is sound, and no search ends early.
		_, _, found := idleDelete(seed[:len(seed)-1])
		answer <- found
	}()
	select {
	case found := <-answer:
		if found {
			t.Error("a seed that deletes nothing is refused")
		}
	case <-time.After(time.Minute):
		t.Error("the check of a sound seed has not ended after a minute")
	}
}

func TestANewMigrationThatReworksItsOwnResultMustSayThatItMeansTo(t *testing.T) {
	const first = "CREATE TABLE log (id, n)"
	rebuild := func(scratch, table, columns string) string {
		return fmt.Sprintf("CREATE TABLE %s (%s); INSERT INTO %[1]s (id) SELECT id FROM %[3]s; DROP TABLE %[3]s; ALTER TABLE %[1]s RENAME TO %[3]s;", scratch, columns, table)
	}
	objection := func(applied int, script string) string {
		_, had, _ := Read([]string{first, script}[:applied])
		_, list, err := Read([]string{first, script})
		if err != nil {
			t.Fatal(err)
		}
		why, _ := Ledger{}.With(1, had).Objection(list.Bounded())
		return why
	}
	for _, script := range []string{
		"UPDATE log SET n = n * 100; UPDATE log SET n = n / 100",
		"UPDATE log SET id = 1, n = replace(n, 'a', 'b'); UPDATE log SET n = coalesce(NULL, lower(n))",
		"UPDATE log SET n = 'new' WHERE n = 'old'; UPDATE log SET n = 'old' WHERE n = 'new'",
		rebuild("fresh", "log", "id, n, tag") + rebuild("old", "log", "id, n"),
		"CREATE TABLE archive AS SELECT * FROM log; DELETE FROM log; INSERT INTO log SELECT * FROM archive; DROP TABLE archive",
	} {
		if why := objection(1, script); !strings.HasPrefix(why, "migration 2 changes the same data twice") {
			t.Errorf("%s: %q", script, why)
		}
		if why := objection(0, script) + objection(2, script) + objection(1, script+"\n-- migrate:down"); why != "" {
			t.Errorf("%s, in a new fleet, once it has run, or with a marker: %s", script, why)
		}
	}
	for _, script := range []string{
		"UPDATE log SET n = 'a' WHERE n = 'x'; UPDATE log SET n = 'b' WHERE n = 'y'",
		"UPDATE log SET n = 0 WHERE n IS NULL; UPDATE log SET n = n * 100; UPDATE log SET id = id + 1, n = 5",
		"UPDATE log SET n = 1 WHERE id; UPDATE log SET n = 1 WHERE n IS NULL",
		rebuild("fresh", "log", "id, n, tag") + rebuild("fresh", "log", "id, n NOT NULL, tag"),
		rebuild("fresh", "log", "id, n") + rebuild("fresh", "users", "id, name"),
		"CREATE TABLE copy AS SELECT * FROM log; DROP TABLE log; CREATE TABLE log (id, n); INSERT INTO log SELECT * FROM copy; DROP TABLE copy",
		"CREATE TEMP TABLE keep AS SELECT DISTINCT * FROM log; DELETE FROM log; INSERT INTO log SELECT * FROM keep; DROP TABLE keep",
		archiving,
	} {
		if why := objection(1, script); why != "" {
			t.Errorf("%s: %s", script, why)
		}
	}
}

func TestDATA7AnyUnmarkedDownPartIsRefused(t *testing.T) {
	const first, up, down = "CREATE TABLE log (n)", "UPDATE log SET n = 1 WHERE n IS NULL;\n", "UPDATE log SET n = NULL WHERE n < 2"
	_, had, _ := Read([]string{first})
	_, list, err := Read([]string{first, up + down})
	why, _ := Ledger{}.With(1, had).Objection(list)
	testkit.KnownIssue(t, err == nil && why == "", "the error is %v, and the objection %q", err, why)
}
