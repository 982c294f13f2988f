package compare

import (
	"fmt"
	"slices"
	"testing"
)

func TestALargeWriteIsComparedByItsSums(t *testing.T) {
	const many = maxRowBytes / valueBytes / 3
	sound := func(i, run int) []any {
		return []any{int64(i), int64(2 * i), fmt.Sprintf(`{"total":%d,"id":%d}`, i, run)}
	}
	table := func(run, count int, rowOf func(i, run int) []any) Outcome {
		written := Table{Columns: []string{"id", "total", "lines"}}
		for i := range count {
			written.Written = append(written.Written, rowOf(i, run))
		}
		condensed := written.Condensed()
		if (condensed.Written == nil) != (count >= many) {
			t.Fatalf("of %d rows, %d travel", count, len(condensed.Written))
		}
		return Outcome{Ending: Succeeds, Tables: map[string]Table{"orders": condensed}}
	}
	changing := func(column int, to func(i int) any) func(i, run int) []any {
		return func(i, run int) []any {
			row := sound(i, run)
			if i == 7 || i == 8 {
				row[column] = to(i)
			}
			return row
		}
	}
	was, again := table(0, many, sound), table(2, many, sound)
	for name, c := range map[string]struct {
		now  Outcome
		want []string
	}{
		"another order": {table(1, many, func(i, run int) []any { return sound(many-1-i, run) }), nil},
		"an added key":  {table(1, many, changing(2, func(i int) any { return fmt.Sprintf(`{"total":%d,"id":1,"more":1}`, i) })), nil},
		"few rows":      {table(1, 3, sound), []string{"rows.orders.written: length"}},
		"wrong values":  {table(1, many, changing(1, func(int) any { return int64(0) })), []string{"rows.orders.written[].total: value", "rows.orders.written[]: value"}},
		"a swap":        {table(1, many, changing(1, func(i int) any { return int64(2 * (15 - i)) })), []string{"rows.orders.written[]: value"}},
		"beside noise":  {table(1, many, changing(2, func(int) any { return `{"total":0,"id":1}` })), []string{"rows.orders.written[].lines.total: value"}},
	} {
		var got []string
		for _, count := range (Runs{Old: was, New: c.now, Again: again}).Compare(func(string) bool { return true }).Counts {
			if count.Differed > 0 {
				got = append(got, fmt.Sprint(count.Path, ": ", count.Kind))
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestAWriteThatIsTooLargeOnlyInTheNewReleaseIsADifference(t *testing.T) {
	small, huge := Outcome{Ending: Succeeds}, Outcome{Skip: CellTooLarge}
	if got := (Runs{Old: huge, New: huge, Again: huge}).Compare(program); got.Skip != CellTooLarge || got.Counts != nil {
		t.Errorf("in both: %+v", got)
	}
	if got := (Runs{Old: small, New: huge, Again: small}).Compare(program); got.Skip != "" || len(got.Counts) != 1 || got.Counts[0].Differed != 1 {
		t.Errorf("in the new one: %+v", got)
	}
}
