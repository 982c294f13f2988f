package celldb

import (
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func newFixedPool(t *testing.T) *Pool {
	limits := newPool(t).limits
	limits.FixedTimes = true
	p := testkit.Must(NewPool(limits, Features.Catalog))
	t.Cleanup(p.Close)
	return p
}

var (
	events = []string{`CREATE TABLE events (at DATETIME UNIQUE)`}
	noon   = time.Date(2027, 1, 8, 13, 0, 0, 500e6, time.FixedZone("", 3600))
)

const givenNoon, fixedNoon = "2027-01-08T13:00:00.5+01:00", "2027-01-08T12:00:00.500000000Z"

// storedNoons inserts noon unless the cell has it, and returns the texts that the cell then has.
func storedNoons(t *testing.T, p *Pool, c *cell) (texts string) {
	t.Helper()
	c.asApp(t, p, func(tx *sql.Tx) {
		testkit.Must(tx.Exec(`INSERT OR IGNORE INTO events VALUES (?)`, noon))
		testkit.Must(0, tx.QueryRow(`SELECT group_concat(at) || '.' FROM events`).Scan(&texts))
	})
	return strings.TrimSuffix(texts, ".")
}

func TestFixedTimesSortAndComeBack(t *testing.T) {
	p := newFixedPool(t)
	rising := []time.Time{{}, noon.Add(-500e6), noon.Add(-400e6).UTC(), noon.Add(-377e6), noon.In(time.FixedZone("", -9*3600)), noon.Add(1), noon.Add(500e6)}
	for _, declared := range []string{"DATETIME", "date", "TIMESTAMP", "TIMESTAMP(6)", "timestamptz", "TIMESTAMP WITH TIME ZONE"} {
		c := cell{migrations: []string{`CREATE TABLE t (at ` + declared + `)`}}
		c.asApp(t, p, func(tx *sql.Tx) {
			for _, at := range rising {
				var back time.Time
				if err := tx.QueryRow(`INSERT INTO t VALUES (:at) RETURNING at`, sql.Named("at", sql.NullTime{Time: at, Valid: true})).Scan(&back); err != nil || !back.Equal(at) {
					t.Errorf("%s: %v came back as %v, %v", declared, at, back, err)
				}
			}
			var order string
			if err := tx.QueryRow(`SELECT group_concat(rowid ORDER BY at) FROM t WHERE at >= ?`, &rising[1]).Scan(&order); order != "2,3,4,5,6,7" {
				t.Errorf("%s: the order is %s, %v", declared, order, err)
			}
			if _, err := tx.Exec(`INSERT INTO t VALUES (?)`, noon.AddDate(8000, 0, 0)); err == nil {
				t.Errorf("%s: a year of five digits was stored", declared)
			}
		})
	}
}

func TestATextLikeATimeStaysText(t *testing.T) {
	type label string
	c := cell{migrations: []string{`CREATE TABLE t (a VARCHAR(64), b, c TIMEZONE)`}}
	c.asApp(t, newFixedPool(t), func(tx *sql.Tx) {
		for _, text := range []label{"2027-01-08T05:00:00Z", givenNoon, fixedNoon} {
			var got [4]label
			err := tx.QueryRow(`INSERT INTO t VALUES (?1, ?1, ?1) RETURNING a, b, c, coalesce(a, '')`, text).Scan(&got[0], &got[1], &got[2], &got[3])
			if got != [4]label{text, text, text, text} {
				t.Errorf("%s was read as %q, %v", text, got, err)
			}
		}
	})
}

func TestACellKeepsItsFormOfTimesInAnyFleet(t *testing.T) {
	pools := map[string]*Pool{givenNoon: newPool(t), fixedNoon: newFixedPool(t)}
	for want, home := range pools {
		c := cell{migrations: events}
		storedNoons(t, home, &c)
		for _, p := range pools {
			forced := memory(exportBytes(t, home, c.file))
			testkit.Must(p.Import(t.Context(), &forced, int64(len(forced)), ImportRules{Migrations: events, Force: true}))
			for way, file := range map[string][]byte{"as it is": c.file, "imported by force": forced} {
				if got := storedNoons(t, p, &cell{file: append([]byte{}, file...), migrations: events}); got != want {
					t.Errorf("%s: got %s, want %s", way, got, want)
				}
			}
		}
	}
}

func TestAnImportBringsNoSecondFormOfTimesIntoAFleet(t *testing.T) {
	const cure = `PRAGMA sluice_times = fixed; UPDATE "events" SET "at" = sluice_time("at")`
	pools := map[string]*Pool{givenNoon: newPool(t), fixedNoon: newFixedPool(t)}
	for _, migrations := range [][]string{events, {`CREATE TABLE events (at TEXT UNIQUE)`}} {
		for own, home := range pools {
			c, timeless := cell{migrations: migrations}, cell{migrations: migrations}
			storedNoons(t, home, &c)
			timeless.run(home, `INSERT INTO events VALUES (NULL)`)
			export := exportBytes(t, home, c.file)
			edited := append([]byte{}, export...)
			edited[atChangeCounter+3]++
			for fleets, p := range pools {
				imported := func(file []byte, migrations ...string) string {
					file, err := importBytes(t, p, file, migrations)
					if errors.Is(err, ErrUnfit) && strings.HasSuffix(err.Error(), cure) {
						return "the cure"
					}
					return storedNoons(t, p, &cell{file: testkit.Must(file, err), migrations: migrations})
				}
				want := map[bool]string{true: own, false: "the cure"}[p == home]
				for _, file := range [][]byte{export, edited} {
					if got, cured := imported(file, migrations...), imported(file, migrations[0], cure); got != want || cured != fixedNoon {
						t.Errorf("%s among %s: got %s, and %s once cured", own, fleets, got, cured)
					}
				}
				if got := imported(exportBytes(t, home, timeless.file), migrations...); got != fleets {
					t.Errorf("an export with no times stores %s among %s", got, fleets)
				}
			}
		}
	}
}

func TestAMigrationChoosesTheFormOfTimes(t *testing.T) {
	p, c := newPool(t), cell{migrations: events}
	storedNoons(t, p, &c)
	for _, migrations := range [][]string{{events[0], `PRAGMA sluice_times = fixed; UPDATE events SET at = sluice_time(at)`}, events} { // The second is a rollback.
		if c.migrations = migrations; storedNoons(t, p, &c) != fixedNoon {
			t.Errorf("with %d migrations the cell has %s", len(migrations), storedNoons(t, p, &c))
		}
	}
	c = cell{migrations: []string{events[0], `PRAGMA sluice_times = given`}}
	for range 2 {
		if got := storedNoons(t, newFixedPool(t), &c); got != givenNoon {
			t.Errorf("a new cell that asks for the given form has %s", got)
		}
	}
	if seen := c.run(p, `PRAGMA sluice_times = fixed`); !strings.Contains(seen, "Sluice manages") {
		t.Errorf("in a handler: %s", seen)
	}
	if seen := (&cell{migrations: []string{`PRAGMA sluice_times = utc`}}).run(p); !strings.Contains(seen, "must be fixed or given") {
		t.Errorf("an unknown form: %s", seen)
	}
	const kept = `SELECT quote(sluice_time(column1)) AS v FROM (VALUES (NULL), (7), ('2027-01-08'), ('soon'), (CAST('2027-01-08T05:00:00Z' AS BLOB)))`
	if seen := c.run(p, kept); !strings.HasPrefix(seen, "[v][NULL][7]['2027-01-08']['soon'][X'") {
		t.Errorf("other values became %s", seen)
	}
}

func TestAnotherProgramsFileGetsTheFormOfANewCell(t *testing.T) {
	p := newFixedPool(t)
	with := func(text string) []byte {
		return ordinaryFile(t, fmt.Sprintf(`%s; INSERT INTO events VALUES ('%s'); PRAGMA user_version = 1`, events[0], text))
	}
	for _, text := range []string{givenNoon, "2027-01-08T12:00:00.500Z", "2027-01-08 13:00:00.5+01:00", "2027-01-08 13:00:00.5 +0100 CET m=+0.1", "2027-01-08 12:00:00.500000"} {
		file := with(text)
		const cure = `UPDATE "events" SET "at" = sluice_time("at")`
		if _, err := importBytes(t, p, file, events); !errors.Is(err, ErrUnfit) || !strings.Contains(err.Error(), cure) {
			t.Errorf("%s: %v", text, err)
		}
		forced := memory(file)
		_, err := p.Import(t.Context(), &forced, int64(len(file)), ImportRules{Migrations: events, Force: true})
		c := cell{file: forced, migrations: events}
		if c.run(p, cure); err != nil || storedNoons(t, p, &c) != fixedNoon {
			t.Errorf("%s, forced and cured: %s, %v", text, storedNoons(t, p, &c), err)
		}
	}
	const stamped = `CREATE TABLE e (at DATETIME DEFAULT CURRENT_TIMESTAMP, a DATETIME, b TIMESTAMP); CREATE TABLE f (c DATE)`
	const rows = `; PRAGMA user_version = 1; INSERT INTO e (a, b) VALUES ('2027-01-08 12:00:00', '2027-01-08T12:00:00Z'); INSERT INTO f VALUES ('2027-01-08 12:00:00Z')`
	const cures = `UPDATE "e" SET "a" = sluice_time("a"), "b" = sluice_time("b"); UPDATE "f" SET "c" = sluice_time("c")`
	for _, migration := range []string{stamped, stamped + `; CREATE TABLE lacking (v)`} { // Whoever forces the second must hear of the times too.
		if _, err := importBytes(t, p, ordinaryFile(t, stamped+rows), []string{migration}); !strings.Contains(fmt.Sprint(err), cures) {
			t.Errorf("several columns: %v", err)
		}
	}
	if got := storedNoons(t, p, &cell{file: testkit.Must(importBytes(t, p, with("2027-01-01"), events))}); got != "2027-01-01,"+fixedNoon {
		t.Errorf("beside a date: %s", got)
	}
	given := []string{events[0] + `; PRAGMA sluice_times = given`}
	if got := storedNoons(t, p, &cell{file: testkit.Must(importBytes(t, p, with(givenNoon), given))}); got != givenNoon {
		t.Errorf("for an app that asks for the given form: %s", got)
	}
}

func TestTheConversionsThatARefusalPrintsMakeOldTimesSort(t *testing.T) {
	p, c := newPool(t), cell{migrations: events}
	first, second, third := noon.Truncate(time.Second).In(time.FixedZone("", 7200)), noon.UTC(), noon.Add(time.Hour).UTC()
	c.asApp(t, p, func(tx *sql.Tx) { testkit.Must(tx.Exec(`INSERT INTO events VALUES (?), (?)`, first, third)) })
	c.migrations = append(events[:1:1], `PRAGMA sluice_times = fixed;`+testkit.Must(p.TimeConversions(t.Context(), events)))
	c.asApp(t, p, func(tx *sql.Tx) {
		testkit.Must(tx.Exec(`INSERT INTO events VALUES (?)`, second))
		var order string
		var earliest time.Time
		testkit.Must(0, tx.QueryRow(`SELECT at, (SELECT group_concat(rowid ORDER BY at) FROM events) FROM events WHERE at = ?`, first).Scan(&earliest, &order))
		if order != "1,3,2" || !earliest.Equal(first) {
			t.Errorf("the times sort as %s, and the first is read as %v", order, earliest)
		}
	})
}

// Each table reacts to an update in its own way. No conversion that Sluice prints may change anything but the form of the times.
func TestNoPrintedConversionHarmsARow(t *testing.T) {
	const notes = `CREATE TABLE notes (id INTEGER PRIMARY KEY, at DATETIME, updated DATETIME); CREATE TABLE audit (line);`
	const values = `SELECT id, unixepoch(at), unixepoch(updated), (SELECT count(*) FROM audit) FROM notes`
	p := newPool(t)
	for name, reaction := range map[string]string{
		"touch":  `CREATE TRIGGER r AFTER UPDATE ON notes BEGIN UPDATE notes SET updated = '2030-01-01T00:00:00Z' WHERE id = new.id; END`,
		"audit":  `CREATE TRIGGER r AFTER UPDATE OF at ON notes BEGIN INSERT INTO audit VALUES (old.at); END`,
		"frozen": `CREATE TRIGGER r BEFORE UPDATE ON notes BEGIN SELECT RAISE(IGNORE); END`,
		"search": `CREATE VIRTUAL TABLE f USING fts5(at, content=notes, content_rowid=id); CREATE TRIGGER i AFTER INSERT ON notes BEGIN INSERT INTO f (rowid, at) VALUES (new.id, new.at); END;
			CREATE TRIGGER r AFTER UPDATE ON notes BEGIN INSERT INTO f (f, rowid, at) VALUES ('delete', old.id, old.at); INSERT INTO f (rowid, at) VALUES (new.id, new.at); END`,
	} {
		for _, byOperator := range []bool{false, true} {
			c := cell{migrations: []string{notes + reaction}}
			c.run(p, `INSERT INTO notes VALUES (1, '2026-03-01T12:00:00+02:00', '2026-03-02T12:00:00Z')`)
			before, printed := c.run(p, values), testkit.Must(p.TimeConversions(t.Context(), c.migrations))
			if byOperator {
				testkit.Must(0, c.transact(p, func(s *Session) error {
					_, err := s.Exec(t.Context(), `UPDATE "notes" SET "at" = sluice_time("at"), "updated" = sluice_time("updated")`)
					return err
				}))
			} else {
				c.migrations = append(c.migrations, `PRAGMA sluice_times = fixed;`+printed)
			}
			if got := c.run(p, values, `SELECT length(at) AS n FROM notes`); got != before+" | [n][30]" {
				t.Errorf("%s: the rows were %s, and are %s", name, before, got)
			}
			if got := c.run(p, `INSERT INTO f (f, rank) VALUES ('integrity-check', 1)`); name == "search" && !strings.HasPrefix(got, "id ") {
				t.Errorf("the index: %s", got)
			}
			if c.run(p, `UPDATE notes SET at = at`); (name == "touch" || name == "audit") && c.run(p, values) == before {
				t.Errorf("%s: the trigger no longer fires", name)
			}
		}
	}
	c := cell{migrations: []string{`CREATE TABLE seen (at DATETIME UNIQUE ON CONFLICT REPLACE)`}}
	c.run(p, `INSERT INTO seen VALUES ('2026-03-01T12:00:00+02:00'), ('2026-03-01T10:00:00Z')`)
	c.migrations = append(c.migrations, testkit.Must(p.TimeConversions(t.Context(), c.migrations)))
	if got := c.run(p, `SELECT count(*) FROM seen`); !strings.Contains(got, "UNIQUE constraint failed") {
		t.Errorf("two forms of one time: %s", got)
	}
}

// Each index is as the app's own update of the times leaves it, and no other table is written.
func TestAConversionKeepsEachFullTextIndexAsItsTriggersWould(t *testing.T) {
	const (
		posts  = `CREATE TABLE posts (id INTEGER PRIMARY KEY, title, "begin" DATETIME, draft); CREATE TABLE audit (line); CREATE TABLE logins ("begin" DATETIME);`
		remove = `INSERT INTO f (f, rowid, title, "begin") SELECT 'delete', old.id, old.title, old.begin WHERE NOT old.draft;`
		add    = `INSERT OR REPLACE INTO "F" (rowid, title, "begin") SELECT new.id, new.title || ';', new.begin WHERE NOT new.draft;`
		audit  = ` /* ; END */ INSERT INTO audit VALUES (CASE WHEN new.draft THEN new.begin END);`
		found  = `SELECT (SELECT group_concat(term || doc) FROM terms), (SELECT count(*) FROM audit) AS n`
	)
	p := newPool(t)
	for name, parts := range map[string][2]string{
		"external":    {`, content=posts, content_rowid=id`, `CREATE TRIGGER u AFTER UPDATE ON posts BEGIN ` + remove + audit + add + ` END`},
		"unindexed":   {` UNINDEXED, content=posts, content_rowid=id`, `CREATE TRIGGER u AFTER UPDATE ON posts BEGIN ` + audit + remove + add + ` END`},
		"contentless": {`, content=''`, `CREATE TRIGGER "a b" UPDATE OF begin ON Posts WHEN new.begin > '' AND new.begin NOT NULL BEGIN ` + remove + add + audit + ` END`},
		"replacing":   {``, `CREATE TRIGGER u AFTER UPDATE ON posts BEGIN ` + add + audit + ` END`},
		"in order":    {``, `CREATE TRIGGER second AFTER UPDATE ON posts BEGIN ` + add + ` END; CREATE TRIGGER first AFTER UPDATE ON posts BEGIN DELETE FROM f WHERE rowid = old.id; END`},
	} {
		filled := func() *cell {
			c := &cell{migrations: []string{posts + `CREATE VIRTUAL TABLE f USING fts5(title, "begin"` + parts[0] + `); CREATE VIRTUAL TABLE terms USING fts5vocab(f, instance);
				CREATE TRIGGER i AFTER INSERT ON posts BEGIN ` + add + ` END; ` + parts[1]}}
			c.run(p, `INSERT INTO posts VALUES (1, 'public', '2020-12-31T23:00:00-02:00', 0), (2, 'secret', '2020-01-01T00:00:00Z', 1)`, `INSERT INTO logins VALUES ('2020-01-01T00:00:00Z')`)
			return c
		}
		byApp, byMigration, byOperator := filled(), filled(), filled()
		const conversion = `UPDATE posts SET "begin" = sluice_time("begin")`
		byApp.run(p, conversion, `DELETE FROM audit`)
		byMigration.migrations = append(byMigration.migrations, testkit.Must(p.TimeConversions(t.Context(), byMigration.migrations)))
		testkit.Must(0, byOperator.transact(p, func(s *Session) error {
			_, err := s.Exec(t.Context(), conversion)
			return err
		}))
		want := byApp.run(p, found)
		if !strings.Contains(want, "public") || strings.Contains(want, "secret") {
			t.Fatalf("%s: the app leaves %s", name, want)
		}
		for _, c := range []*cell{byMigration, byOperator} {
			if got := c.run(p, found); got != want {
				t.Errorf("%s: got %s, want %s", name, got, want)
			}
		}
	}
}
