package kernel_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/launch"
)

func TestEveryBadEndingOfAMigrationCounts(t *testing.T) {
	const harmless = `CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE c (p REFERENCES p)`
	for name, c := range map[string]struct {
		script, answer string
		failed         []int
	}{
		"error":        {`INSERT INTO secret_table VALUES (1)`, "500 migration 3", []int{3}},
		"foreign keys": {`INSERT INTO c SELECT n FROM counter`, "500 migration", []int{2, 3, 4}},
		"timeout":      {`WITH RECURSIVE r(i) AS (SELECT n FROM counter UNION ALL SELECT i FROM r WHERE i > 0) SELECT max(i) FROM r`, "500 ", []int{3}},
		"full":         {`CREATE TABLE secret AS SELECT zeroblob(2e6) FROM counter`, "200 n=1.", []int{3}},
		"full a while": {`CREATE TABLE secret AS SELECT zeroblob(2e6); DROP TABLE secret` + "\n-- migrate:down", "200 n=1.", nil},
	} {
		t.Run(name, func(t *testing.T) {
			w := NewWorld(t, Counter(nil), func(l *launch.Limits) { l.CellBytes = 1 << 20 })
			w.Expect(w.Request("a", "/"), "200 n=1.")
			if w.App.Migrations = append(w.App.Migrations, harmless, c.script, `CREATE TABLE later (a)`); name == "timeout" {
				w.Limits.HandlerMillis = 1000
			}
			w.RollOut()
			response := w.Expect(w.Request("a", "/read"), c.answer)
			if said := fmt.Sprint(string(response.Body), response.Header); strings.Contains(said, "secret") || strings.Contains(said, "refers to") {
				t.Errorf("the client was told: %s", said)
			}
			if r := w.SelfReport(); !slices.Equal(r.Migrations.Failed, c.failed) {
				t.Errorf("the report blames %v", r.Migrations.Failed)
			}
		})
	}
}

func TestANodeStatesItsMigrations(t *testing.T) {
	stated := func(scripts ...string) control.Migrations {
		app := Counter(nil)
		app.Migrations = scripts
		w := NewWorld(t, app)
		Eventually(t, "the migrations have been tried", func() bool { return w.SelfReport().Migrations.Tried })
		brief := Must(w.Report(t.Context(), control.ReportOrder{Order: control.Order{Target: w.Kernel.Name}, KnowsMigrations: true}))
		if brief.Migrations.Scripts != nil {
			t.Error("the list was sent again")
		}
		return w.SelfReport().Migrations
	}
	const table, unique = `CREATE TABLE t (a) -- the first`, `CREATE UNIQUE INDEX i ON t (a)`
	first := stated(table, unique, `nonsense`, `CREATE TABLE u (a)`)
	repaired := stated(table, `DELETE FROM t; create unique index if not exists "i" on t(a)`)
	weakened := stated(table, `CREATE INDEX i ON t (a)`)
	if len(first.Scripts) != 4 || first.Scripts[0] != repaired.Scripts[0] || first.Scripts[1] == repaired.Scripts[1] {
		t.Errorf("the scripts are %v and %v", first.Scripts, repaired.Scripts)
	}
	if !slices.Equal(first.Schemas, repaired.Schemas) || len(weakened.Schemas) != 2 || weakened.Schemas[1] == first.Schemas[1] {
		t.Errorf("the schemas are %v, %v and %v", first.Schemas, repaired.Schemas, weakened.Schemas)
	}
}

func TestCellsAreCountedBySchema(t *testing.T) {
	one, two := cellops.SchemaAfter(1), cellops.SchemaAfter(2)
	w := NewWorld(t, Counter(nil))
	for _, cell := range []string{"cold", "repaired", "deleted", "hot"} {
		w.Expect(w.Request(cell, "/"), "200 n=1.")
	}
	w.App.Migrations = append(w.App.Migrations, `CREATE TABLE large AS SELECT randomblob(2e6)`)
	w.RollOut()
	w.AwaitCensus(map[cellops.Schema]int{one: 4})

	w.Expect(w.Request("hot", "/read"), "200 n=1.")
	Must(w.Statement("repaired", `UPDATE counter SET n = 7`, "k"))
	Check(w.Operator.Delete(t.Context(), cellops.Deletion{Cell: "deleted"}))
	for cell, file := range map[string][]byte{"small copy": w.FileOf("cold"), "large copy": w.FileOf("hot")} {
		Check(w.Overwrite(cell, io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), 0, func(bool) error { return nil }))
	}
	for _, move := range []func(){func() {}, w.Crash, w.RollOut} {
		move()
		w.AwaitCensus(map[cellops.Schema]int{one: 3, two: 2, cellops.NoSchema: 1})
	}
	if w.Commits("cold") != 1 {
		t.Error("a cell was written in order to count it")
	}
}

func TestCellsStoredWithoutASchemaAreSurveyedOnce(t *testing.T) {
	w := NewWorld(t, Counter(nil))
	w.Expect(w.Request("a", "/"), "200 n=1.")
	const never = 1 << 50
	file := w.FileOf("a")
	for cell, data := range map[string][]byte{"old": file, "damaged": make([]byte, 1024)} {
		whole := patch.Patch{Size: int64(len(data)), Extents: []patch.Extent{{Data: data}}}
		Must(Must(w.Begin(t.Context(), cell)).Commit(&engine.Change{Patch: whole, Wake: never}))
	}
	want := map[cellops.Schema]int{cellops.SchemaAfter(1): 2, cellops.UnknownSchema: 1}
	w.AwaitCensus(want)
	w.RollOut()
	w.AwaitCensus(want)
	if info := Must(w.Begin(t.Context(), "old")).Info(); info.Commit != 2 || info.Wake != never || !bytes.Equal(w.FileOf("old"), file) {
		t.Errorf("the survey left %+v, or changed the file", info)
	}
}
