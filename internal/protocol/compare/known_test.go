package compare

import (
	"fmt"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestGATE32AValueThatVariesHidesNoOtherInALargeWrite(t *testing.T) {
	outcome := func(run int, last string) Outcome {
		table := Table{Columns: []string{"value"}, Written: [][]any{{fmt.Sprint("token ", run)}, {last}}}
		for i := range maxRowBytes / valueBytes {
			table.Written = append(table.Written, []any{fmt.Sprint("name ", i)})
		}
		return Outcome{Ending: Succeeds, Tables: map[string]Table{"settings": table.Condensed()}}
	}
	got := Runs{Old: outcome(0, "Ada"), New: outcome(1, ""), Again: outcome(2, "Ada")}.Compare(program)
	testkit.KnownIssue(t, !slices.ContainsFunc(got.Counts, func(c Count) bool { return c.Differed > 0 }), "a blanked name gives %+v", got)
}

func TestGATE33ATokenForEachRowBesideSteadyValuesIsNoDifference(t *testing.T) {
	outcome := func(run, step int) Outcome {
		table := Table{Columns: []string{"value"}}
		for i := range maxRowBytes/valueBytes/2 + 1 {
			table.Written = append(table.Written, []any{fmt.Sprint("token ", run, " of ", i*step)}, []any{fmt.Sprint("name ", i)})
		}
		return Outcome{Ending: Succeeds, Tables: map[string]Table{"settings": table.Condensed()}}
	}
	got := Runs{Old: outcome(0, 0), New: outcome(1, 1), Again: outcome(2, 0)}.Compare(program)
	testkit.KnownIssue(t, slices.ContainsFunc(got.Counts, func(c Count) bool { return c.Differed > 0 }), "it gives %+v", got)
}

func TestGATE32AValueThatVariesHidesNoOtherInASmallWrite(t *testing.T) {
	outcome := func(values ...any) Outcome {
		table := Table{Columns: []string{"value"}}
		for _, value := range values {
			table.Written = append(table.Written, []any{value})
		}
		return Outcome{Ending: Succeeds, Tables: map[string]Table{"settings": table}}
	}
	for name, runs := range map[string]Runs{
		"a coin beside blanked values":  {Old: outcome("heads", "Ada", "pro"), New: outcome("heads", "", ""), Again: outcome("tails", "Ada", "pro")},
		"a token beside swapped values": {Old: outcome("one", "Ada", "pro"), New: outcome("two", "pro", "Ada"), Again: outcome("six", "Ada", "pro")},
	} {
		t.Run(name, func(t *testing.T) {
			got := runs.Compare(program)
			testkit.KnownIssue(t, !slices.ContainsFunc(got.Counts, func(c Count) bool { return c.Differed > 0 }), "it gives %+v", got)
		})
	}
}
