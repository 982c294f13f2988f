package compare

import (
	"fmt"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestGATE2AValueThatVariesHidesNoOther(t *testing.T) {
	outcome := func(run int, name string) Outcome {
		rows := [][]any{{fmt.Sprint("token ", run)}, {name}}
		return Outcome{Ending: Succeeds, Tables: map[string]Table{"settings": {Columns: []string{"value"}, Written: rows}}}
	}
	got := Runs{Old: outcome(0, "Ada"), New: outcome(1, ""), Again: outcome(2, "Ada")}.Compare(program)
	testkit.KnownIssue(t, !slices.ContainsFunc(got.Counts, func(c Count) bool { return c.Differed > 0 }), "a blanked name gives %+v", got)
}
