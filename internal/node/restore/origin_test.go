package restore_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/answerdb"
	"sluice.dev/sluice/internal/node/celldb/cellfile"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/command"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/upkeep"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/migration"
	"sluice.dev/sluice/internal/protocol/undo"
)

// diarist is an app that logs texts, and has a path for each thing that an app can ask of Sluice. Its callbacks write nothing, unless a name says so.
func diarist() App {
	app := Scripted(`CREATE TABLE log (text); CREATE TABLE seeds (x); INSERT INTO seeds VALUES (1)`)
	scripts := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := From(r.Context())
		switch verb, argument, _ := strings.Cut(r.URL.Path[1:], "/"); verb {
		case "accept":
			Accept(w, r)
		case "timer", "now":
			due := time.Now().UnixMilli()
			if verb == "timer" {
				due += 10_000
			}
			Check(c.DB.ForApp(func() error { return timerdb.Of(c.DB).Set(timerdb.Timer{Name: argument, Due: due}) }))
		case "mail":
			Check(c.Mail(argument, nil))
		case "emit":
			Must(sluice.Tx(r.Context()).Exec(`UPDATE log SET text = text`))
			Check(sluice.Emit(r.Context(), []byte("seen")))
		case "start":
			Check(c.Start("task", func(context.Context) ([]byte, error) {
				time.Sleep(20 * time.Second)
				return nil, nil
			}))
		case "later": // A task writes, or deletes the cell, a few seconds after the request that began it.
			c.Go(func(ctx context.Context) {
				time.Sleep(3 * time.Second)
				_ = sluice.Transact(ctx, func(ctx context.Context) error { // The episode checks its outcome.
					if argument == "deletes" {
						return From(ctx).Delete(false)
					}
					Note(ctx, "bad")
					return nil
				})
			})
		case "delete":
			Check(c.Delete(false))
		default:
			scripts.ServeHTTP(w, r)
		}
	})
	app.OnTimer = func(ctx context.Context, name string, _ []byte) error {
		switch name {
		case "fails":
			return errors.New("it fails")
		case "deletes":
			return From(ctx).Delete(false)
		case "writes":
			Note(ctx, "bad")
		case "touches":
			Must(sluice.Tx(ctx).Exec(`UPDATE log SET text = text`))
		}
		return nil
	}
	app.OnMail = func(ctx context.Context, _ string, _ []byte) error {
		if From(ctx).Stamp().Release == "1" {
			return errors.New("it waits for the next release")
		}
		if From(ctx).Cell == "a write by its mail" {
			Note(ctx, "bad")
		}
		return nil
	}
	app.OnResult = func(context.Context, string, []byte, error) error { return nil }
	app.OnClose = func(context.Context, string) error { return nil }
	return app
}

func jot(w *World, cell, text string) {
	w.T.Helper()
	w.Expect(w.Script(cell, fmt.Sprintf(`INSERT INTO log VALUES ('%s')`, text)), "200 ")
}

func ask(w *World, cell, path string) { w.Expect(w.Request(cell, path), "200 ") }

// textsOf returns what a cell has logged, or "none" if it does not exist.
func textsOf(w *World, cell string, at cellops.Point) string {
	result, err := w.Operator.Query(w.T.Context(), cellops.Target{Cell: cell, Past: at, SQL: `SELECT coalesce(group_concat(text, ' '), '') FROM log`})
	if command.IsGone(err) {
		return "none"
	}
	return strings.Trim(string(Must(result, err).Rows[0][0]), `"`)
}

// TakeBack restores every cell that a question takes, and returns the verdicts.
func takeBack(w *World, id int, q cellops.Question) map[string]cellops.Finding {
	found := map[string]cellops.Finding{}
	for _, f := range Must(w.Restorer.FindInRange(w.T.Context(), keyspace.Root, q, nil)) {
		if found[f.Cell] = f; f.Verdict == cellops.Take {
			if outcome := w.Obey(OrderFor(id, f)); outcome != undo.Restored {
				w.T.Errorf("%s has the outcome %d", f.Cell, outcome)
			}
		}
	}
	return found
}

// originless is the engine of a program that gives its commits no origin.
type originless struct{ engine.Engine }

type originlessTxn struct{ engine.Txn }

func (e originless) Begin(ctx context.Context, cell string) (engine.Txn, error) {
	txn, err := e.Engine.Begin(ctx, cell)
	return originlessTxn{txn}, err
}

func (t originlessTxn) Commit(change *engine.Change) (engine.Proof, error) {
	if change != nil {
		change.Origin = cellops.Origin{}
	}
	return t.Txn.Commit(change)
}

// episode is what happens to one cell, which logs "old" under release 1 and "later" under release 3.
type episode struct {
	name string
	// before is done under release 1, during under release 2, and after under release 3, in place of logging "later".
	before, during, after func(w *World, cell string)
	// isNew leaves out "old".
	isNew bool
	// want is the verdict and what the cell has after a restore to before release 2.
	want string
}

func asking(path string) func(*World, string) {
	return func(w *World, cell string) { ask(w, cell, path) }
}

func jotting(text string) func(*World, string) {
	return func(w *World, cell string) { jot(w, cell, text) }
}

func oneByOne(steps ...func(*World, string)) func(*World, string) {
	return func(w *World, cell string) {
		for _, step := range steps {
			step(w, cell)
			if w.Wrap != nil { // Without origins, the commits of one second are one step.
				time.Sleep(time.Second)
			}
		}
	}
}

func sendingKeyed(method, path, script, want string) func(*World, string) {
	return func(w *World, cell string) {
		r := w.Request(cell, path)
		r.Method, r.Body = method, []byte(script)
		r.Header.Set("Idempotency-Key", r.ID)
		w.Expect(r, want)
	}
}

func repairing(w *World, cell string) {
	Must(w.Operator.Exec(w.T.Context(), cellops.Statement{Target: cellops.Target{Cell: cell, SQL: `INSERT INTO log VALUES ('repair')`}, Key: "key"}))
}

func importing(w *World, cell string) {
	file, size, err := w.Copier.Copy(w.T.Context(), sched.Request, "donor")
	Check(err)
	size, _, err = cellfile.Import(w.T.Context(), w.Kernel.Pool, file, size, celldb.ImportRules{Migrations: w.App.Migrations})
	Check(err)
	Check(w.Overwrite(cell, io.NewSectionReader(file, 0, size), 0, overwrite.UnlessEmpty(true)))
}

func removing(w *World, cell string) {
	Check(w.Operator.Delete(w.T.Context(), cellops.Deletion{Cell: cell}))
}

func nothing(*World, string) {}

var episodes = []episode{
	{name: "a keyed read", during: sendingKeyed("GET", "/", `SELECT 1`, "200"), want: "untouched: old later"},
	{name: "a keyed read of a new cell", isNew: true, during: sendingKeyed("GET", "/", `SELECT 1`, "200"), want: "migratedOnly: later"},
	{name: "a keyed request that writes nothing", during: sendingKeyed("POST", "/", `UPDATE log SET text = text`, "200"), want: "untouched: old later"},
	{name: "a keyed request that is undone", during: sendingKeyed("POST", "/fail", `DELETE FROM log`, "500"), want: "untouched: old later"},
	{name: "a retried read", want: "untouched: old later", during: func(w *World, cell string) {
		r := Retried(w.Script(cell, `SELECT 1`))
		r.Method = "GET"
		w.Expect(r, "200")
	}},
	{
		name: "a socket that closes", want: "untouched: old later",
		before: func(w *World, cell string) { w.Open(cell, "x") },
		during: func(w *World, cell string) {
			w.Expect(w.Step(cell, "", link.Socket{Op: link.SocketClose, ID: "x"}, ""), "200 ")
		},
	},
	{name: "an earlier task", before: asking("/start"), want: "untouched: old later"},
	{name: "waiting mail", before: asking("/mail/reader"), want: "untouched: old later"},
	{name: "reader", want: "untouched: old later"},
	{name: "a timer that fails", before: asking("/timer/fails"), want: "untouched: old later"},
	{name: "a timer that does nothing", before: asking("/timer/idle"), want: "untouched: old later"},
	{name: "a timer whose update changes nothing", before: asking("/timer/touches"), want: "untouched: old later"},
	{name: "an entry for the feed", during: asking("/emit"), want: "untouched: old later"},
	{name: "a sweep", want: "untouched: old later", before: func(w *World, cell string) {
		for range 2 * answerdb.HeavyCount {
			w.Expect(w.Script(cell, `UPDATE seeds SET x = x + 1`), "200 ")
		}
	}},
	{
		name: "a shrink", want: "untouched: old later",
		before: func(w *World, cell string) {
			w.Shrinker.Skip(cell)
			w.Expect(w.Script(cell, `INSERT INTO seeds VALUES (zeroblob(1 << 20))`), "200 ")
			w.Expect(w.Script(cell, `DELETE FROM seeds`), "200 ")
		},
		during: func(w *World, cell string) { w.Expect(w.Script(cell, `SELECT 1`), "200 ") },
	},

	{name: "a write", during: jotting("bad"), want: "take loses: old"},
	{name: "a write and no later one", during: jotting("bad"), after: sendingKeyed("GET", "/", `SELECT 1`, "200"), want: "take: old"},
	{name: "a write and a later entry for the feed", during: jotting("bad"), after: asking("/emit"), want: "take: old"},
	{name: "a write to a new cell", isNew: true, during: jotting("bad"), want: "take loses: none"},
	{name: "a timer that is set", during: asking("/timer/fails"), want: "take loses: old"},
	{name: "a letter that is sent", during: asking("/mail/nobody"), want: "take loses: old"},
	{name: "a task that is started", during: asking("/start"), want: "take loses: old"},
	{name: "a deletion by the release", during: asking("/delete"), after: nothing, want: "take: old"},
	{name: "a deletion by its timer", before: asking("/timer/deletes"), after: nothing, want: "take: old"},
	{name: "a write by its task", during: asking("/later/writes"), want: "take loses: old"},
	{name: "a deletion by its task", during: asking("/later/deletes"), after: nothing, want: "take: old"},
	{name: "a write by its timer", before: asking("/timer/writes"), want: "take loses: old"},
	{name: "a letter that writes", before: asking("/mail/a write by its mail"), want: "untouched: old later"},
	{name: "a write by its mail", want: "take loses: old"},

	{name: "a repair", during: repairing, want: "untouched: old repair later"},
	{name: "a repair before the harm", during: oneByOne(repairing, jotting("bad")), after: nothing, want: "take: old repair"},
	{name: "a repair after the harm", during: oneByOne(jotting("bad"), repairing), after: nothing, want: "take loses: old"},
	{name: "a repair in the second of the harm", after: nothing, want: "take loses: old", during: func(w *World, cell string) {
		jot(w, cell, "bad")
		repairing(w, cell)
	}},
	{name: "an import", isNew: true, during: importing, want: "untouched: given later"},
	{name: "an import after the harm", during: oneByOne(jotting("bad"), importing), want: "imported: given later"},
	{name: "an import long after the harm", want: "imported: given later", during: oneByOne(jotting("bad"), func(*World, string) { time.Sleep(2 * reply.KeyLifetime) }, importing)},
	{name: "an import before the harm", during: oneByOne(importing, jotting("bad")), after: nothing, want: "take: given"},
	{name: "a removal", during: removing, after: nothing, want: "untouched: none"},
	{name: "a removal after the harm", during: oneByOne(jotting("bad"), removing), after: nothing, want: "staysDeleted loses: none"},
	{name: "a deletion after the rollback", during: jotting("bad"), after: asking("/delete"), want: "staysDeleted loses: none"},
	{name: "a new life after the rollback", during: jotting("bad"), after: oneByOne(asking("/delete"), jotting("anew")), want: "staysDeleted loses: anew"},
}

// play takes the episodes through three releases, the second of which has the given migrations too.
func play(w *World, episodes []episode, migrations ...string) {
	w.Link()
	jot(w, "donor", "given")
	for _, e := range episodes {
		if !e.isNew {
			jot(w, e.name, "old")
		}
	}
	each := func(of func(episode) func(*World, string), otherwise func(*World, string)) {
		for _, e := range episodes {
			if do := of(e); do != nil {
				do(w, e.name)
			} else {
				otherwise(w, e.name)
			}
		}
	}
	each(func(e episode) func(*World, string) { return e.before }, nothing)
	good := w.App.Migrations
	w.App.Migrations = slices.Concat(good, migrations)
	w.RollOut()
	w.Link()
	each(func(e episode) func(*World, string) { return e.during }, nothing)
	time.Sleep(2 * upkeep.SweepEvery)
	w.App.Migrations = good
	w.RollOut()
	w.Link()
	each(func(e episode) func(*World, string) { return e.after }, jotting("later"))
	w.Wrap = nil
	w.Crash()
}

func expectEpisodes(w *World, episodes []episode, found map[string]cellops.Finding) {
	w.T.Helper()
	for _, e := range episodes {
		got := found[e.name].Verdict.String()
		if found[e.name].LosesLater && found[e.name].Verdict != cellops.MigratedOnly {
			got += " loses"
		}
		if got += ": " + textsOf(w, e.name, cellops.Point{}); got != e.want {
			w.T.Errorf("%s: got %q, want %q", e.name, got, e.want)
		}
	}
}

func expectCommitsUnderReleaseTwo(w *World, episodes []episode) {
	w.T.Helper()
	for _, e := range episodes {
		if steps := Must(w.Steps(w.T.Context(), e.name, OfReleaseTwo.Point)); len(steps) == 0 || steps[0].Release != 2 {
			w.T.Errorf("%s: release 2 made no commit, so the episode shows nothing", e.name)
		}
	}
}

func TestARestoreTakesOnlyTheCellsThatTheReleaseChanged(t *testing.T) {
	InWorld(t, diarist(), func(t *testing.T, w *World) {
		play(w, episodes)
		expectCommitsUnderReleaseTwo(w, episodes)
		shown := map[string]string{}
		for _, e := range episodes {
			shown[e.name] = textsOf(w, e.name, OfReleaseTwo.Point)
		}
		found := takeBack(w, 1, OfReleaseTwo)
		expectEpisodes(w, episodes, found)
		for cell, was := range shown {
			if found[cell].OriginUnknown {
				t.Errorf("%s: its commits have origins, and its decision doubts them", cell)
			}
			if is := textsOf(w, cell, cellops.Point{}); found[cell].Verdict == cellops.Take && is != was {
				t.Errorf("%s: a query showed %q before the release, and the restore made %q", cell, was, is)
			}
		}
	}, WithGrace)
}

// Nothing can tell such commits from the release's own writes. So every cell that has one is doubted, and none is passed over.
func TestACellWithCommitsThatHaveNoOriginSaysSo(t *testing.T) {
	InWorld(t, diarist(), func(t *testing.T, w *World) {
		w.Wrap = func(e engine.Engine) engine.Engine { return originless{e} }
		play(w, episodes)
		expectCommitsUnderReleaseTwo(w, episodes)
		q := OfReleaseTwo
		q.IncludeDeleted = true
		for _, e := range episodes {
			if f := Must(w.Restorer.FindCell(t.Context(), e.name, q)); f.Verdict != cellops.Take || !f.OriginUnknown {
				t.Errorf("%s: got %+v", e.name, f.Decision)
			}
		}
	}, WithGrace)
}

func TestAMigrationIsTheReleasesWriteOnlyIfItChangesData(t *testing.T) {
	reading := func(w *World, cell string) { w.Expect(w.Script(cell, `SELECT 1`), "200 ") }
	for _, c := range []struct {
		name, migration string
		include         bool
		read            string
	}{
		{"it adds", `CREATE TABLE more (x); ALTER TABLE log ADD mood`, false, "migratedOnly: old later"},
		{"it fills what it adds", `CREATE TABLE more AS SELECT * FROM log; ALTER TABLE log ADD mood; UPDATE log SET mood = 1`, false, "migratedOnly: old later"},
		{"it adds, and is included", `CREATE TABLE more (x)`, true, "take loses: old"},
		{"it changes", `UPDATE log SET text = upper(text)`, false, "take loses: old"},
	} {
		t.Run(c.name, func(t *testing.T) {
			write := func(w *World, cell string) { w.Expect(w.Script(cell, `INSERT INTO log (text) VALUES ('bad')`), "200 ") }
			later := func(w *World, cell string) {
				w.Expect(w.Script(cell, `INSERT INTO log (text) VALUES ('later')`), "200 ")
			}
			migrated := []episode{{name: "read", during: reading, after: later, want: c.read}, {name: "write", during: write, after: later, want: "take loses: old"}}
			InWorld(t, diarist(), func(_ *testing.T, w *World) {
				play(w, migrated, c.migration)
				q := OfReleaseTwo
				q.IncludeMigrated = c.include
				expectEpisodes(w, migrated, takeBack(w, 1, q))
			})
		})
	}
}

func TestAReleaseIsJudgedByItsOwnMigrationsInACellThatLackedEarlierOnes(t *testing.T) {
	const changes, fills = `UPDATE log SET text = upper(text)`, `CREATE TABLE more AS SELECT * FROM log`
	for _, c := range []struct {
		name, earlier string
		own           []string
		want          cellops.Verdict
	}{
		{"it has none", changes, nil, cellops.Untouched},
		{"it only adds", changes, []string{fills}, cellops.MigratedOnly},
		{"it fills what it adds, in two", changes, []string{`ALTER TABLE log ADD mood`, `UPDATE log SET mood = 1`}, cellops.MigratedOnly},
		{"it changes what the earlier one filled", fills, []string{`UPDATE more SET text = ''`}, cellops.Take},
		{"it changes, and adds", fills, []string{`DELETE FROM more`, `CREATE TABLE most (x)`}, cellops.Take},
	} {
		t.Run(c.name, func(t *testing.T) {
			InWorld(t, diarist(), func(t *testing.T, w *World) {
				jot(w, "idle", "old")
				good := slices.Concat(w.App.Migrations, []string{c.earlier})
				for _, migrations := range [][]string{good, slices.Concat(good, c.own)} {
					w.App.Migrations = migrations
					w.RollOut()
				}
				w.Expect(w.Script("idle", `SELECT 1`), "200 ")
				w.App.Migrations = good
				w.RollOut()
				q := cellops.Question{Point: cellops.Point{BeforeRelease: 3}, EarlierMigrations: len(good)}
				if got := Must(w.Restorer.FindCell(t.Context(), "idle", q)).Verdict; got != c.want {
					t.Errorf("got %v, want %v", got, c.want)
				}
			})
		})
	}
}

func TestAReleaseThatRepairsAMigrationIsJudgedByThatOneOnly(t *testing.T) {
	const changes, adds = `UPDATE log SET text = upper(text)`, `CREATE TABLE more (x)`
	for _, c := range []struct {
		repaired, later string
		want            cellops.Verdict
	}{
		{adds, changes, cellops.MigratedOnly},
		{changes, adds, cellops.Take},
		{changes, changes, cellops.Take},
	} {
		t.Run(c.repaired+c.later, func(t *testing.T) {
			InWorld(t, diarist(), func(t *testing.T, w *World) {
				jot(w, "lacked it", "old")
				w.App.Migrations = slices.Concat(w.App.Migrations, []string{c.repaired})
				w.RollOut()
				jot(w, "had it", "old")
				w.App.Migrations = slices.Concat(w.App.Migrations, []string{c.later})
				w.RollOut()
				w.RollOut()
				q := cellops.Question{Point: cellops.Point{BeforeRelease: 4}, EarlierMigrations: 3, Repairs: []migration.Repair{{Migration: 2, First: 4, Last: 4}}}
				for cell, want := range map[string]cellops.Verdict{"had it": cellops.Untouched, "lacked it": c.want} {
					w.Expect(w.Script(cell, `SELECT 1`), "200 ")
					if got := Must(w.Restorer.FindCell(t.Context(), cell, q)).Verdict; got != want {
						t.Errorf("the cell that %s: got %v, want %v", cell, got, want)
					}
				}
				q.Repairs = append(q.Repairs, migration.Repair{Migration: 3, First: 4, Last: 4})
				if got := Must(w.Restorer.FindCell(t.Context(), "lacked it", q)).Verdict; got != cellops.Take {
					t.Errorf("with both migrations repaired: got %v", got)
				}
				q.Through, q.Repairs = 5, []migration.Repair{{Migration: 2, First: 5, Last: 5}}
				if got := Must(w.Restorer.FindCell(t.Context(), "lacked it", q)).Verdict; got != cellops.Untouched {
					t.Errorf("a cell that had the migration before its repair: got %v", got)
				}
			})
		})
	}
}

func TestAMigrationIsJudgedByItselfHoweverManyFollowIt(t *testing.T) {
	const changes, adds = `UPDATE log SET text = text || '!'`, `CREATE TABLE IF NOT EXISTS more (x)`
	for _, following := range []int{12, 13, 14, 70} {
		for _, c := range []struct {
			first, rest string
			// repaired is the verdict on a repair of the first, and added that on a release which has added the rest.
			repaired, added cellops.Verdict
		}{
			{adds, changes, cellops.MigratedOnly, cellops.Take},
			{changes, adds, cellops.Take, cellops.MigratedOnly},
			{changes, changes, cellops.Take, cellops.Take},
		} {
			t.Run(fmt.Sprint(c.first, following, c.rest), func(t *testing.T) {
				InWorld(t, diarist(), func(t *testing.T, w *World) {
					jot(w, "a", "old")
					w.App.Migrations = slices.Concat(w.App.Migrations, []string{c.first}, slices.Repeat([]string{c.rest}, following))
					w.RollOut()
					w.Expect(w.Script("a", `SELECT 1`), "200 ")
					q := cellops.Question{Point: cellops.Point{BeforeRelease: 2}, EarlierMigrations: 2}
					if got := Must(w.Restorer.FindCell(t.Context(), "a", q)).Verdict; got != c.added {
						t.Errorf("the release that added the rest: got %v, want %v", got, c.added)
					}
					q.EarlierMigrations, q.Repairs = len(w.App.Migrations), []migration.Repair{{Migration: 2, First: 2, Last: 2}}
					if got := Must(w.Restorer.FindCell(t.Context(), "a", q)).Verdict; got != c.repaired {
						t.Errorf("the release that repaired the first: got %v, want %v", got, c.repaired)
					}
				})
			})
		}
	}
}

func TestAQueryShowsWhatARestoreMakesOfACellThatLackedAMigration(t *testing.T) {
	InWorld(t, diarist(), func(t *testing.T, w *World) {
		jot(w, "a", "old")
		w.App.Migrations = slices.Concat(w.App.Migrations, []string{`UPDATE log SET text = upper(text)`})
		w.RollOut()
		w.RollOut()
		w.Expect(w.Script("a", `SELECT 1`), "200 ")
		repairing(w, "a")
		jot(w, "a", "bad")
		past := cellops.Target{Cell: "a", Past: cellops.Point{BeforeRelease: 3}, EarlierMigrations: len(w.App.Migrations), SQL: `SELECT group_concat(text, ' ') FROM log`}
		if got := string(Must(w.Operator.Query(t.Context(), past)).Rows[0][0]); got != `"OLD repair"` {
			t.Errorf("it shows %s", got)
		}
	})
}

func TestACellIsShownAsBeforeAMigrationThatItRanUnderALaterRelease(t *testing.T) {
	InWorld(t, diarist(), func(t *testing.T, w *World) {
		earlier := len(w.App.Migrations)
		jot(w, "a", "old")
		w.RollOut()
		w.RollOut()
		jot(w, "a", "later")
		w.App.Migrations = append(slices.Clip(w.App.Migrations), `UPDATE log SET text = 'blank'`)
		w.RollOut()
		w.Expect(w.Script("a", `SELECT 1`), "200 ")
		past := cellops.Target{
			Cell: "a", Past: cellops.Point{BeforeRelease: 2}, Through: 2, EarlierMigrations: earlier, SQL: `SELECT group_concat(text, ' ') FROM log`,
			Withdrawn: []migration.Repair{{Migration: earlier + 1, First: 2, Last: 2}, {Migration: earlier + 1, First: 4, Last: 4}},
		}
		if got := string(Must(w.Operator.Query(t.Context(), past)).Rows[0][0]); got != `"old later"` {
			t.Errorf("it shows %s", got)
		}
	})
}

func TestARepeatedRestoreLeavesWhatIsUndoneUntilThatIsUndone(t *testing.T) {
	for name, padding := range map[string]int{"through the log": 1, "as a pack": 2 * overwrite.MaxLoggedFile} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, diarist(), func(t *testing.T, w *World) {
				began, now := time.Now(), cellops.Point{}
				expect := func(id int, q cellops.Question, want string) {
					t.Helper()
					if got := fmt.Sprint(takeBack(w, id, q)["a"].Verdict, ": ", textsOf(w, "a", now)); got != want {
						t.Fatalf("restore %d: got %q, want %q", id, got, want)
					}
				}
				undoing := func(id int) cellops.Question { return cellops.Question{Point: cellops.Point{At: began}, Undo: id} }
				jot(w, "a", "old")
				w.Expect(w.Script("a", fmt.Sprintf(`INSERT INTO seeds VALUES (randomblob(%d))`, padding)), "200 ")
				w.RollOut()
				w.Expect(w.Script("a", `INSERT INTO log VALUES ('bad')`, `UPDATE seeds SET x = randomblob(length(x))`), "200 ")
				w.RollOut()
				jot(w, "a", "lost") // All of this is in one second.
				expect(1, OfReleaseTwo, "take: old")
				jot(w, "a", "since")
				expect(2, OfReleaseTwo, "alreadyUndone: old since")
				w.Crash()
				time.Sleep(3 * time.Hour) // The commits reach a volume.
				expect(3, OfReleaseTwo, "alreadyUndone: old since")
				expect(4, undoing(3), "untouched: old since")
				expect(5, undoing(1), "take: old bad lost")
				expect(6, undoing(1), "alreadyUndone: old bad lost")
				expect(7, undoing(5), "take: old since")
				expect(8, OfReleaseTwo, "alreadyUndone: old since")
				expect(9, undoing(1), "take: old bad lost")
				expect(10, OfReleaseTwo, "take: old")
				if got := textsOf(w, "a", cellops.Point{BeforeRestore: 5}); got != "old since" {
					t.Errorf("before restore 5 the cell had %q", got)
				}
			})
		})
	}
}

func TestAnOrderMindsWhatHappensAfterItsSurvey(t *testing.T) {
	for _, c := range []struct {
		name    string
		between func(*World, string)
		skip    bool
		outcome undo.Outcome
		want    string
	}{
		{"a write", jotting("later"), false, undo.Restored, "old"},
		{"a write that is to stay", jotting("later"), true, undo.Written, "old bad later"},
		{"a keyed read", sendingKeyed("GET", "/", `SELECT 1`, "200"), true, undo.Restored, "old"},
		{"a deletion", asking("/delete"), false, undo.Deleted, "none"},
		{"a new life", oneByOne(asking("/delete"), jotting("anew")), false, undo.Deleted, "anew"},
		{"another attempt", func(w *World, cell string) {
			takeBack(w, 1, OfReleaseTwo)
			jot(w, cell, "since")
		}, false, undo.HadIt, "old since"},
		{"another restore", func(w *World, cell string) {
			takeBack(w, 2, OfReleaseTwo)
			jot(w, cell, "since")
		}, false, undo.Overtaken, "old since"},
	} {
		for _, when := range []string{"before the order", "while the past is read"} {
			t.Run(c.name+" "+when, func(t *testing.T) {
				InWorld(t, diarist(), func(t *testing.T, w *World) {
					for _, text := range []string{"old", "bad"} {
						jot(w, "a", text)
						w.RollOut()
					}
					order := OrderFor(1, Must(w.Restorer.FindCell(t.Context(), "a", OfReleaseTwo)))
					happen := sync.OnceFunc(func() { c.between(w, "a") })
					order.SkipLaterWrites = c.skip
					order.Spend = func(context.Context, int) error {
						happen()
						return nil
					}
					if when == "before the order" {
						happen()
					}
					if outcome, texts := w.Obey(order), textsOf(w, "a", cellops.Point{}); outcome != c.outcome || texts != c.want {
						t.Errorf("got the outcome %d and %q, want %d and %q", outcome, texts, c.outcome, c.want)
					}
				})
			})
		}
	}
}

// Each undo must bring back every write that was acknowledged before the restore that it undoes, although the cell never rests.
func TestABusyCellIsRestoredAndPutBackToTheCommit(t *testing.T) {
	w, began := NewWorld(t, Counter(nil)), time.Now()
	w.Store.Latency.Store(int64(5 * time.Millisecond))
	w.Expect(w.Request("a", "/"), "200 n=1.")
	w.RollOut()
	w.Expect(w.Request("a", "/"), "200 n=2.")
	w.RollOut()
	var writers sync.WaitGroup
	var stop atomic.Bool
	var acknowledged atomic.Int64
	for range 8 {
		writers.Go(func() {
			for !stop.Load() {
				if response := <-w.Attempt(w.Request("a", "/")); response.Status == http.StatusOK {
					acknowledged.Add(1)
				}
			}
		})
	}
	Eventually(t, "the cell is busy", func() bool { return acknowledged.Load() > 200 })
	takeBack(w, 1, OfReleaseTwo)
	Eventually(t, "the cell has been written since", func() bool { return acknowledged.Load() > 400 })
	stop.Store(true)
	writers.Wait()
	count := func() (n int64) {
		Must(fmt.Sscanf(string(w.Expect(w.Request("a", "/read"), "200 ").Body), "n=%d.", &n))
		return n
	}
	since := count() - 1
	takeBack(w, 2, cellops.Question{Point: cellops.Point{At: began}, Undo: 1})
	if before := count() - 2; before+since != acknowledged.Load() || before == 0 || since == 0 {
		t.Errorf("of %d writes, the cell had %d before the restore and %d after it", acknowledged.Load(), before, since)
	}
}

func TestAnOrderTakesEffectOnceEvenIfItsOriginIsLost(t *testing.T) {
	InWorld(t, diarist(), func(t *testing.T, w *World) {
		w.Wrap = func(e engine.Engine) engine.Engine { return originless{e} }
		for _, text := range []string{"old", "bad"} {
			jot(w, "a", text)
			w.RollOut()
		}
		order := OrderFor(1, Must(w.Restorer.FindCell(t.Context(), "a", OfReleaseTwo)))
		first := w.Obey(order)
		jot(w, "a", "since")
		if again, texts := w.Obey(order), textsOf(w, "a", cellops.Point{}); first != undo.Restored || again != undo.HadIt || texts != "old since" {
			t.Errorf("the outcomes are %d and %d, and the cell has %q", first, again, texts)
		}
	})
}
