package compare

import (
	"strings"
	"testing"
)

func TestUsersNamesForTablesAndColumnsAreNotShown(t *testing.T) {
	run := func(table Table) Outcome {
		return Outcome{Ending: "200", Tables: map[string]Table{"secret_sheet": table, "scores": table}}
	}
	row := func(value int64) Outcome {
		return run(Table{Columns: []string{"total", "secret_column"}, Written: [][]any{{value, value}}})
	}
	for want, now := range map[string]Outcome{
		"rows.*.written[].*: value; rows.*.written[].total: value; rows.scores.written[].*: value; rows.scores.written[].total: value": row(2),
		"rows.*: missing; rows.scores: missing": run(Table{}),
	} {
		o := Runs{Old: row(1), New: now, Again: row(1)}.Compare(program)
		if got := differences(o); got != want || strings.Contains(spelling(o), "secret") {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
