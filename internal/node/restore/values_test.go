package restore_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// indexer is a diarist that indexes a row of its log again at each update. So even an idle one moves bytes.
func indexer() App {
	app := diarist()
	app.Migrations = append(app.Migrations, `CREATE VIRTUAL TABLE words USING fts5(text, content='', contentless_delete=1);
		CREATE TRIGGER added AFTER INSERT ON log BEGIN INSERT INTO words (rowid, text) VALUES (new.rowid, new.text); END;
		CREATE TRIGGER edited AFTER UPDATE ON log BEGIN UPDATE words SET text = new.text WHERE rowid = new.rowid; END`)
	return app
}

func running(script string) func(*World, string) {
	return func(w *World, cell string) { w.Expect(w.Script(cell, script), "200 ") }
}

var touching = running(`UPDATE log SET text = text`)

func TestARestoreCostsNoLaterWriteForAWriteThatChangedNoValue(t *testing.T) {
	episodes := []episode{
		{name: "an idle update", during: touching, want: "untouched: old later"},
		{name: "an idle update with a key", during: sendingKeyed("POST", "/", `UPDATE log SET text = text`, "200"), want: "untouched: old later"},
		{name: "an idle update and an entry", during: asking("/emit"), want: "untouched: old later"},
		{name: "an entry while rows are open", during: asking("/scan"), want: "untouched: old later"},
		{name: "statistics", during: running("UPDATE seeds SET x = x\nANALYZE"), want: "untouched: old later"},
		{name: "a change and its reverse", during: oneByOne(running(`UPDATE log SET text = 'bad'`), running(`UPDATE log SET text = 'old'`)), want: "untouched: old later"},
		{name: "idle updates around a repair", during: oneByOne(touching, repairing, touching), want: "untouched: old repair later"},
		{name: "a write after those", during: oneByOne(touching, repairing, jotting("bad")), want: "take loses: old repair"},
		{name: "a write between idle updates", during: oneByOne(touching, jotting("bad"), touching), want: "take loses: old"},
		{name: "other words in the index", during: running(`UPDATE words SET text = 'bad' WHERE rowid = 1`), want: "take loses: old"},
		{name: "a new table", during: oneByOne(touching, running(`CREATE TABLE more (x)`)), want: "take loses: old"},
		{name: "a timer", during: oneByOne(touching, asking("/timer/idle")), want: "take loses: old"},
		{name: "a task", during: oneByOne(touching, asking("/start")), want: "take loses: old"},
		{name: "a letter", during: oneByOne(touching, asking("/mail/reader")), want: "take loses: old"},
	}
	app := indexer()
	others := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/scan" {
			others.ServeHTTP(w, r)
			return
		}
		Must(sluice.Tx(r.Context()).Exec(`UPDATE seeds SET x = x`))
		rows := Must(sluice.Tx(r.Context()).Query(`SELECT x FROM seeds`))
		defer rows.Close()
		for rows.Next() {
			Check(sluice.Emit(r.Context(), []byte("seen")))
		}
	})
	InWorld(t, app, func(_ *testing.T, w *World) {
		play(w, episodes)
		expectCommitsUnderReleaseTwo(w, episodes)
		expectEpisodes(w, episodes, takeBack(w, 1, OfReleaseTwo))
	})
}

func TestARollbacksCountComparesNoValues(t *testing.T) {
	InWorld(t, indexer(), func(t *testing.T, w *World) {
		play(w, []episode{{name: "a", during: touching}})
		for unopened, want := range map[bool]cellops.Verdict{false: cellops.Untouched, true: cellops.Take} {
			q := OfReleaseTwo
			q.Unopened = unopened
			if got := Must(w.Restorer.FindCell(t.Context(), "a", q)).Verdict; got != want {
				t.Errorf("unopened %t: got %v, want %v", unopened, got, want)
			}
		}
	})
}

func TestWorkThatRunsBesideAnIdleWriteIsNoChange(t *testing.T) {
	cancelling, cancellingUnsaid := asking("/cancel/idle"), asking("/unsaid/idle")
	waiting := func(d time.Duration) func(*World, string) { return func(*World, string) { time.Sleep(d) } }
	pausing := func(*World, string) { time.Sleep(15 * time.Second) }
	app := indexer()
	others := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := From(r.Context())
		switch verb, name, _ := strings.Cut(r.URL.Path[1:], "/"); verb {
		case "cancel":
			Check(sluice.CancelTimer(r.Context(), name))
			Check(sluice.CancelTask(r.Context(), name))
		case "unsaid": // As in a program of 0.6.0.
			Check(c.DB.ForApp(func() error { return timerdb.Of(c.DB).Cancel(name) }))
		case "hour":
			Check(sluice.SetTimer(r.Context(), name, time.Now().Add(time.Hour), nil))
		default:
			others.ServeHTTP(w, r)
		}
	})
	const left, named, taken = "untouched: old later", "doubted: old later", "take loses: old"
	for _, e := range []episode{
		{name: "a timer's own idle update", before: asking("/timer/touches"), want: named},
		{name: "a timer between idle updates", before: asking("/timer/idle"), during: oneByOne(touching, pausing, touching), want: left},
		{name: "a failure between idle updates", before: asking("/timer/fails"), during: oneByOne(touching, pausing, touching), want: left},
		{name: "a task's end between idle updates", before: asking("/start"), during: oneByOne(touching, pausing, pausing, touching), want: left},
		{name: "a timer that writes", before: asking("/timer/writes"), during: oneByOne(touching, pausing, touching), want: taken},
		{name: "a timer that is cancelled", before: asking("/timer/idle"), during: oneByOne(touching, cancelling, pausing, touching), want: taken},
		{name: "a timer that is cancelled just in time", before: asking("/timer/idle"), during: oneByOne(waiting(8*time.Second), cancelling), want: taken},
		{name: "a failing timer that is cancelled", before: oneByOne(asking("/now/fails"), pausing), during: asking("/cancel/fails"), want: taken},
		{name: "a task that is cancelled", before: asking("/start"), during: asking("/cancel/task"), want: taken},
		{name: "a timer that is set and cancelled", during: oneByOne(asking("/timer/idle"), cancelling), want: left},
		{name: "an old program cancels a timer early", before: asking("/hour/idle"), during: cancellingUnsaid, want: taken},
		{name: "an old program cancels a timer late", before: asking("/timer/idle"), during: cancellingUnsaid, want: named},
		{name: "an old program cancels a failing timer", before: oneByOne(asking("/now/fails"), pausing), during: asking("/unsaid/fails"), want: named},
		{name: "a timer that is set again", before: asking("/timer/idle"), during: oneByOne(touching, pausing, asking("/timer/idle")), want: taken},
	} {
		t.Run(e.name, func(t *testing.T) {
			InWorld(t, app, func(_ *testing.T, w *World) {
				play(w, []episode{e})
				expectEpisodes(w, []episode{e}, takeBack(w, 1, OfReleaseTwo))
			}, WithGrace)
		})
	}
}

func TestARestoreComparesValuesAcrossTheReleasesMigrations(t *testing.T) {
	const adds = `ALTER TABLE log ADD mood DEFAULT 'calm'; CREATE TABLE more (x); CREATE VIRTUAL TABLE more_words USING fts5(x)`
	for _, c := range []struct{ name, migration, script, want string }{
		{"a backfill fires the trigger", `ALTER TABLE log ADD mood; UPDATE log SET mood = 1`, `SELECT 1`, "migratedOnly: old later"},
		{"a backfill and an idle update", `ALTER TABLE seeds ADD y; UPDATE seeds SET y = 1`, `UPDATE log SET text = text`, "migratedOnly: old later"},
		{"a backfill and a write to its column", `ALTER TABLE seeds ADD y; UPDATE seeds SET y = 1`, `UPDATE seeds SET y = 2`, "take loses: old"},
		{"a migration changes a value", `ALTER TABLE log ADD mood; UPDATE log SET text = 'bad'`, `SELECT 1`, "take loses: old"},
		{"a migration drops a column", `ALTER TABLE seeds ADD y; ALTER TABLE seeds DROP x`, `SELECT 1`, "take loses: old"},
		{"an idle update in its commit", adds, `UPDATE log SET text = text`, "migratedOnly: old later"},
		{"a write to the new column", adds, `UPDATE log SET mood = 'bad'`, "take loses: old"},
		{"a write to the new table", adds, `INSERT INTO more VALUES (1)`, "take loses: old"},
		{"a write to the new index", adds, `INSERT INTO more_words VALUES ('bad')`, "take loses: old"},
	} {
		t.Run(c.name, func(t *testing.T) {
			InWorld(t, indexer(), func(_ *testing.T, w *World) {
				episodes := []episode{{name: "a", during: running(c.script), after: running(`INSERT INTO log (text) VALUES ('later')`), want: c.want}}
				q := OfReleaseTwo
				q.EarlierMigrations = len(w.App.Migrations)
				play(w, episodes, c.migration)
				expectEpisodes(w, episodes, takeBack(w, 1, q))
			})
		})
	}
}

func TestARestoreComparesValuesInACellThatLackedEarlierMigrations(t *testing.T) {
	InWorld(t, indexer(), func(t *testing.T, w *World) {
		cells := map[string]struct {
			script string
			want   cellops.Verdict
		}{
			"idle": {`UPDATE log SET text = text`, cellops.Untouched}, "harmed": {`DELETE FROM more`, cellops.Take},
			"new and idle": {`UPDATE log SET text = text`, cellops.Untouched}, "new and written": {`UPDATE log SET text = 'bad'`, cellops.Take},
		}
		jot(w, "idle", "old")
		jot(w, "harmed", "old")
		w.App.Migrations = append(w.App.Migrations, `INSERT INTO log VALUES ('seed'); CREATE TABLE more AS SELECT * FROM log`)
		w.RollOut()
		w.RollOut()
		for cell, c := range cells {
			running(c.script)(w, cell)
		}
		w.RollOut()
		q := cellops.Question{Point: cellops.Point{BeforeRelease: 3}, EarlierMigrations: len(w.App.Migrations)}
		for cell, c := range cells {
			jot(w, cell, "later")
			if got := Must(w.Restorer.FindCell(t.Context(), cell, q)).Verdict; got != c.want {
				t.Errorf("%s: got %v, want %v", cell, got, c.want)
			}
		}
	})
}

func TestARestoreLeavesAnIdleCellThatIsWrittenOnlyAfterItsPlan(t *testing.T) {
	InWorld(t, indexer(), func(t *testing.T, w *World) {
		jot(w, "a", "old")
		w.RollOut()
		touching(w, "a")
		w.RollOut()
		if got := Must(w.Restorer.FindCell(t.Context(), "a", OfReleaseTwo)).Verdict; got != cellops.Untouched {
			t.Errorf("the plan has the cell as %v, so it would lose what is written before its turn", got)
		}
	})
}

func TestARestorePassesOverNothingButWhatMigrationsAndIndexesDo(t *testing.T) {
	aSecond := func(*World, string) { time.Sleep(time.Second) }
	for name, c := range map[string]struct {
		tables string
		harm   func(*World, string)
	}{
		"a trigger is dropped after a migration": {`SELECT 1`, oneByOne(touching, aSecond, running(`DROP TRIGGER edited`))},
		"tables are named as an R*Tree's are":    {`CREATE TABLE words_node (x); CREATE TABLE words_parent (x)`, running(`INSERT INTO words_node VALUES (1)`)},
		"tables are named as an index's are": {
			`CREATE VIRTUAL TABLE places USING rtree(id, a, b); CREATE TABLE places_idx (x); CREATE TABLE places_data (x)`, running(`INSERT INTO places_data VALUES (1)`),
		},
	} {
		t.Run(name, func(t *testing.T) {
			app := indexer()
			app.Migrations = append(app.Migrations, c.tables)
			InWorld(t, app, func(_ *testing.T, w *World) {
				episodes := []episode{{name: "harmed", during: c.harm, want: "take loses: old"}, {name: "idle", during: touching, want: "migratedOnly: old later"}}
				q := OfReleaseTwo
				q.EarlierMigrations = len(w.App.Migrations)
				play(w, episodes, `CREATE TABLE more (x)`)
				expectEpisodes(w, episodes, takeBack(w, 1, q))
			})
		})
	}
}

func TestARestoreLeavesACellWhoseRowsAreOnlyNumberedAfresh(t *testing.T) {
	const tables = `CREATE TABLE users (id INTEGER PRIMARY KEY AUTOINCREMENT, email UNIQUE); INSERT INTO users (email) VALUES ('a');
		CREATE TABLE settings (key TEXT PRIMARY KEY, value); INSERT INTO settings VALUES ('gone', 0), ('a', 1), ('b', 2); DELETE FROM settings WHERE key = 'gone'`
	const rebuild = `CREATE TABLE fresh (key TEXT PRIMARY KEY, value NOT NULL); INSERT INTO fresh SELECT * FROM settings; DROP TABLE settings; ALTER TABLE fresh RENAME TO settings`
	const replace = `REPLACE INTO settings VALUES ('a', 1)`
	for name, c := range map[string]struct {
		migrations     []string
		script, want   string
		include, named bool
	}{
		"an upsert":               {script: `INSERT INTO users (email) VALUES ('a') ON CONFLICT DO UPDATE SET email = 'a'`, want: "untouched: old later"},
		"a replace":               {script: replace, want: "doubted: old later", named: true},
		"a replace, included":     {script: replace, want: "take loses: old", include: true},
		"a rebuild":               {migrations: []string{rebuild}, script: `SELECT 1`, want: "migratedOnly: old later", named: true},
		"a rebuild and then harm": {migrations: []string{rebuild}, script: `DELETE FROM settings`, want: "take loses: old"},
	} {
		t.Run(name, func(t *testing.T) {
			app := diarist()
			app.Migrations = append(app.Migrations, tables)
			InWorld(t, app, func(t *testing.T, w *World) {
				episodes, q := []episode{{name: "a", during: running(c.script), want: c.want}}, OfReleaseTwo
				q.EarlierMigrations, q.IncludeUnknown = len(w.App.Migrations), c.include
				play(w, episodes, c.migrations...)
				found := takeBack(w, 1, q)
				if expectEpisodes(w, episodes, found); found["a"].Unsure != c.named {
					t.Errorf("the decision is %+v", found["a"])
				}
			})
		})
	}
}

func TestAnEarlierBackfillThatDoesNotRepeatCostsAnIdleCellNothing(t *testing.T) {
	const idle, harms = `UPDATE log SET text = lower(text)`, `UPDATE log SET text = ''`
	for _, c := range []struct {
		value, migration string
		want             cellops.Verdict
	}{
		{`unixepoch()`, idle, cellops.MigratedOnly}, {`CURRENT_TIMESTAMP`, idle, cellops.MigratedOnly}, {`hex(randomblob(16))`, idle, cellops.MigratedOnly},
		{`unixepoch()`, harms, cellops.Take}, {`hex(randomblob(16))`, harms, cellops.Take},
	} {
		t.Run(c.value+" "+c.migration, func(t *testing.T) {
			InWorld(t, indexer(), func(t *testing.T, w *World) {
				jot(w, "a", "old")
				w.App.Migrations = append(w.App.Migrations, `ALTER TABLE log ADD made; UPDATE log SET made = `+c.value)
				w.RollOut()
				q := cellops.Question{Point: cellops.Point{BeforeRelease: 3}, EarlierMigrations: len(w.App.Migrations)}
				w.App.Migrations = append(w.App.Migrations, c.migration)
				w.RollOut()
				running(`SELECT 1`)(w, "a")
				time.Sleep(time.Second)
				if got := Must(w.Restorer.FindCell(t.Context(), "a", q)); got.Verdict != c.want || got.Unsure != (c.want != cellops.Take) {
					t.Errorf("got %+v, want %v", got, c.want)
				}
			})
		})
	}
}
