package migration

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// slip is a way to write the text before a statement so that SQLite, or Sluice, passes over that statement.
type slip struct {
	text string
	// isMarker says that only a migration is misread, and needsTop that the slip shows only before a file's first statement.
	isMarker, needsTop bool
}

var slips = []slip{
	{text: "/* Why. \n"},
	{text: "/* Why. /*\n"},
	{text: "-- Why.\r"},
	{text: `-- Why.\n`},
	{text: "-- Why.\u2028  "},
	{text: "-- Why. ", needsTop: true},
	{text: "-- migrate:down is at the end.\n", isMarker: true},
	{text: "-- +goose Down comes later\n", isMarker: true},
	{text: "-- migrate:down\n", isMarker: true, needsTop: true},
	{text: "BEGIN;\n-- +goose Down\n", isMarker: true, needsTop: true},
}

var soundRemarks = []string{"", "-- Why.\n", "/* Why. */ ", "/* See docs/*.md. */\n", `-- Splits at \n.` + "\n", "-- DELETE FROM gone;\n", "/*\nDROP TABLE gone;\n*/\n"}

// drawScript returns some statements, each after a remark. The slip comes before one of them.
func drawScript(random *rand.Rand, s slip) string {
	count := 1 + random.IntN(3)
	at := random.IntN(count)
	if s.needsTop {
		count, at = 1, 0
	}
	var script strings.Builder
	for i := range count {
		script.WriteString(soundRemarks[random.IntN(len(soundRemarks))])
		if i == at {
			script.WriteString(s.text)
		}
		forms := []string{"UPDATE t%d SET v = 1;\n", "delete from t%d;\n", "CREATE UNIQUE INDEX i ON t%d (v);\n", "INSERT OR IGNORE INTO t%d VALUES ('/* --');\n"}
		fmt.Fprintf(&script, forms[random.IntN(len(forms))], i)
	}
	return script.String()
}

func objectionTo(ledger Ledger, file string) string {
	_, list, err := Read([]string{file})
	if err != nil {
		return err.Error()
	}
	objection, _ := ledger.Objection(list.Bounded())
	return objection
}

func TestNoScriptPassesWithAStatementThatWouldNotRun(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	endings := []string{"", "-- migrate:down (nothing undoes this)", "-- !Downs\nDROP TABLE t0;", "-- migrate:down", "-- migrate:down transaction:false\nDROP TABLE t0;", "-- +migrate Down notransaction\n-- Why.\nDROP TABLE t0;", "---- create above / drop below ----\n"}
	for range 2000 {
		sound, ending := drawScript(random, slip{}), endings[random.IntN(len(endings))]
		if why, err := objectionTo(nil, sound+ending), CheckRunsWhole(sound); why != "" || err != nil {
			t.Fatalf("%q is refused: %s, %v", sound+ending, why, err)
		}
		s := slips[random.IntN(len(slips))]
		script := drawScript(random, s)
		if objectionTo(nil, script+ending) == "" || !s.isMarker && CheckRunsWhole(script) == nil {
			t.Fatalf("%q passes", script+ending)
		}
	}
}

func TestAMigrationThatHidesNothingOrHasRunIsNotRefused(t *testing.T) {
	for _, file := range []string{"", "-- This is an empty migration.", "-- migrate:up\n-- migrate:down\n", "SELECT 1;\n-- migrate:down\nDROP TABLE t;", "-- +goose Down\nDROP TABLE t;\n-- +goose Up\nCREATE TABLE t (v);"} {
		if why := objectionTo(nil, file); why != "" {
			t.Errorf("%q: %s", file, why)
		}
	}
	const skipped = "-- migrate:down\nUPDATE t SET v = 1;"
	_, list, _ := Read([]string{skipped})
	if why := objectionTo(Ledger{}.With(1, list), skipped); why != "" {
		t.Errorf("in a fleet that has had it: %s", why)
	}
}

func TestOnlyAStatementThatKeepsEachTimeIsAConversion(t *testing.T) {
	for statement, want := range map[string][]string{
		"-- Update.\n UPDATE \"t\" SET \"A\" = sluice_time(\"A\") WHERE \"A\" GLOB '*T*';": {"a"},
		`update main.t set a = SLUICE_TIME(a, 'given'), b = sluice_time(b)`:                {"a", "b"},
		`UPDATE t SET a = sluice_time(b)`:                                                  nil,
		`UPDATE t SET a = sluice_time(a) || 'x'`:                                           nil,
		`UPDATE t SET a = sluice_time(a), b = 1`:                                           nil,
		`UPDATE t SET old = 1 WHERE sluice_time(a) < '2020'`:                               nil,
		`SELECT sluice_time(a) FROM t`:                                                     nil,
	} {
		if c, ok := ConversionOf(statement); ok != (want != nil) || ok && !slices.Equal(c.Columns, want) {
			t.Errorf("%s: got %v, %v", statement, c, ok)
		}
	}
}

// A preview, like any new fleet, judges all of its parent's migrations anew.
func TestARefusalAdvisesAnEditThatSuitsAFleetWhichHasHadTheMigration(t *testing.T) {
	for _, c := range []struct{ had, advice, edited string }{
		{"-- Reverted: DROP TABLE t;", "delete that SQL", "-- Reverted."},
		{"-- migrate:down\nUPDATE t SET v = 1;", "delete that SQL", "-- migrate:down"},
		{"CREATE TABLE t (v); /* Why.\nCREATE TABLE u (v);", "on the last line", "CREATE TABLE t (v); /* Why.\nCREATE TABLE u (v); */"},
		{"/* Why.\nCREATE TABLE u (v); /* More. */ CREATE TABLE t (v);", "delete it whole", "CREATE TABLE t (v);"},
	} {
		if why := objectionTo(nil, c.had); !strings.Contains(why, c.advice) {
			t.Errorf("%q: %s", c.had, why)
		}
		_, list, _ := Read([]string{c.had})
		if why := objectionTo(nil, c.edited) + objectionTo(Ledger{}.With(1, list), c.edited); why != "" {
			t.Errorf("%q: %s", c.edited, why)
		}
	}
}
