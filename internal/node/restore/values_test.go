package restore_test

import (
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice"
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
	cancelling := asking("/cancel")
	pausing := func(*World, string) { time.Sleep(15 * time.Second) }
	app := indexer()
	others := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/cancel" {
			others.ServeHTTP(w, r)
			return
		}
		Check(sluice.CancelTimer(r.Context(), "idle"))
	})
	const left, taken = "untouched: old later", "take loses: old"
	for _, e := range []episode{
		{name: "a timer's own idle update", before: asking("/timer/touches"), want: left},
		{name: "a timer between idle updates", before: asking("/timer/idle"), during: oneByOne(touching, pausing, touching), want: left},
		{name: "a failure between idle updates", before: asking("/timer/fails"), during: oneByOne(touching, pausing, touching), want: left},
		{name: "a task's end between idle updates", before: asking("/start"), during: oneByOne(touching, pausing, pausing, touching), want: left},
		{name: "a timer that writes", before: asking("/timer/writes"), during: oneByOne(touching, pausing, touching), want: taken},
		{name: "a timer that is cancelled", before: asking("/timer/idle"), during: oneByOne(touching, cancelling, pausing, touching), want: taken},
		{name: "a timer that is set again", before: asking("/timer/idle"), during: oneByOne(touching, pausing, asking("/timer/idle")), want: taken},
	} {
		t.Run(e.name, func(t *testing.T) {
			InWorld(t, app, func(_ *testing.T, w *World) {
				play(w, []episode{e})
				expectEpisodes(w, []episode{e}, takeBack(w, 1, OfReleaseTwo))
			})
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
