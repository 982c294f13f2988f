package compare

import (
	"fmt"
	"slices"
	"strings"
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
		"a respelling":  {table(1, many, changing(2, func(i int) any { return fmt.Sprintf(`{"total":%d.0,"id":1}`, i) })), nil},
		"few rows":      {table(1, 3, sound), []string{"rows.orders.written: length"}},
		"wrong values":  {table(1, many, changing(1, func(int) any { return int64(0) })), []string{"rows.orders.written[].total: value"}},
		"a swap":        {table(1, many, changing(1, func(i int) any { return int64(2 * (15 - i)) })), []string{"rows.orders.written[].id with total: value", "rows.orders.written[].lines.total with total: value"}},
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

func TestAFewValuesThatVaryDoNotHideTheirColumn(t *testing.T) {
	for _, varying := range []int{1, 3} {
		for _, blanks := range []bool{false, true} {
			table := func(run int, blank bool) Outcome {
				written := Table{Columns: []string{"value"}}
				for i := range maxRowBytes / valueBytes {
					value := fmt.Sprint("setting ", i)
					if i < varying {
						value = fmt.Sprint("run ", run, " of ", i)
					} else if blank {
						value = "none"
					}
					written.Written = append(written.Written, []any{value})
				}
				return Outcome{Ending: Succeeds, Tables: map[string]Table{"settings": written.Condensed()}}
			}
			counts := Runs{Old: table(0, false), New: table(1, blanks), Again: table(2, false)}.Compare(func(string) bool { return true }).Counts
			differs := false
			for _, count := range counts {
				differs = differs || count.Differed > 0
			}
			if differs != blanks {
				t.Errorf("with %d values that vary, and the others blanked: %v, the counts are %+v", varying, blanks, counts)
			}
		}
	}
}

func TestAValueThatVariesMayVaryFromRowToRow(t *testing.T) {
	table := func(run, step int) Outcome {
		written := Table{Columns: []string{"token"}}
		for i := range maxRowBytes/valueBytes + 1 {
			written.Written = append(written.Written, []any{fmt.Sprint("run ", run, " of ", i*step)})
		}
		return Outcome{Ending: Succeeds, Tables: map[string]Table{"imports": written.Condensed()}}
	}
	for _, count := range (Runs{Old: table(0, 0), New: table(1, 1), Again: table(2, 0)}).Compare(func(string) bool { return true }).Counts {
		if count.Differed > 0 {
			t.Errorf("%+v", count)
		}
	}
}

// Each case has a document for each of three rows, in the old release and in the new one. NOISE stands for what no two runs share.
func TestSumsShowWhatTheRowsWould(t *testing.T) {
	wide := func(value string) string {
		var keys []string
		for i := range 2 * summedKeys {
			keys = append(keys, fmt.Sprintf(`"k%d":{"n":%s,"at":"NOISE"}`, i, value))
		}
		return "{" + strings.Join(keys, ",") + "}"
	}
	for name, c := range map[string]struct {
		was, now       string
		differs, lacks bool
	}{
		"the same":             {was: `{"cards":[{"n":ROW},{"at":"NOISE"}]}`, now: `{"cards":[{"n":ROW},{"at":"NOISE"}]}`},
		"a key in a list":      {was: `{"cards":[{"n":ROW}]}`, now: `{"cards":[{"n":ROW,"colour":1}]}`},
		"a wiped list":         {was: `{"cards":[{"at":"then"},{"at":"NOISE"}]}`, now: `{"cards":[{"at":"NOISE"}]}`, differs: true},
		"a value in a list":    {was: `[{"n":1,"at":"NOISE"}]`, now: `[{"n":2,"at":"NOISE"}]`, differs: true},
		"a lost key in a list": {was: `[{"n":1},{"n":1,"at":"NOISE"}]`, now: `[{},{"n":1,"at":"NOISE"}]`, differs: true},
		"a list's order":       {was: `[{"n":1,"at":"NOISE"},{"n":2}]`, now: `[{"n":2,"at":"NOISE"},{"n":1}]`, differs: true},
		"a deep value":         {was: `{"a":{"b":{"c":{"n":1,"at":"NOISE"}}}}`, now: `{"a":{"b":{"c":{"n":2,"at":"NOISE"}}}}`, differs: true},
		"null for a token":     {was: `{"token":"NOISE"}`, now: `{"token":null}`, differs: true},
		"another unit":         {was: `{"at":180000NOISE}`, now: `{"at":180000NOISE000}`, differs: true},
		"another row's":        {was: `{"owner":ROW,"at":"NOISE"}`, now: `{"owner":NEXT,"at":"NOISE"}`, differs: true},
		"many keys":            {was: wide("1"), now: wide("1"), lacks: true},
		"a value among many":   {was: wide("1"), now: wide("2"), differs: true, lacks: true},
		"many lost keys":       {was: wide("1"), now: `{}`, differs: true},
		"a length that varies": {was: `[1MORE]`, now: `[1MORE]`, lacks: true},
	} {
		for _, summed := range []bool{false, true} {
			outcome := func(run int, document string) Outcome {
				table := Table{Columns: []string{"id", "body"}}
				for i := range 3 {
					filled := strings.NewReplacer("NOISE", fmt.Sprint(run), "ROW", fmt.Sprint(i), "NEXT", fmt.Sprint((i+1)%3), "MORE", strings.Repeat(",1", run))
					table.Written = append(table.Written, []any{int64(i), filled.Replace(document)})
				}
				if summed {
					table = Table{Columns: table.Columns, Digests: table.digests()}
				}
				return Outcome{Ending: Succeeds, Tables: map[string]Table{"docs": table}}
			}
			got := Runs{Old: outcome(0, c.was), New: outcome(1, c.now), Again: outcome(2, c.was)}.Compare(func(string) bool { return true })
			if differs := slices.ContainsFunc(got.Counts, func(c Count) bool { return c.Differed > 0 }); differs != c.differs || (got.Skip != "") != (summed && c.lacks) {
				t.Errorf("%s, summed %v: differs is %v, and the skip %q", name, summed, differs, got.Skip)
			}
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
