package compare

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
)

func TestValuesThatVaryDoNotHideTheSteadyOnesOfTheirColumn(t *testing.T) {
	const rows = 2000
	type column func(i, run int) string
	token := func(i, run int) string { return fmt.Sprintf("token %d of run %d", i, run) }
	once := func(_, run int) string { return token(0, run) }
	name := func(i, _ int) string { return fmt.Sprint("name", i) }
	blank := func(_, _ int) string { return "" }
	off := func(_, _ int) string { return "off" }
	onOrOff := func(i, _ int) string { return []string{"on", "off"}[i%2] }
	shifted := func(i, run int) string { return name(i+run*rows/3, run) }
	first := func(count int, head, rest column) column {
		return func(i, run int) string {
			if i < count {
				return head(i, run)
			}
			return rest(i, run)
		}
	}
	for title, c := range map[string]struct {
		was, now column
		differs  bool
	}{
		"one token, and the rest blanked":     {was: first(1, token, name), now: first(1, token, blank), differs: true},
		"some tokens, and the rest blanked":   {was: first(40, token, name), now: first(40, token, blank), differs: true},
		"half tokens, and the rest blanked":   {was: first(rows/2, token, name), now: first(rows/2, token, blank), differs: true},
		"half tokens, and the rest changed":   {was: first(rows/2, token, name), now: first(rows/2, token, func(i, _ int) string { return name(-i, 0) }), differs: true},
		"one token, and two values made one":  {was: first(1, token, onOrOff), now: first(1, token, off), differs: true},
		"one token, and two values made many": {was: first(1, token, onOrOff), now: first(1, token, name), differs: true},
		"one token, and one value switched":   {was: first(1, token, onOrOff), now: first(1, token, first(3, off, onOrOff)), differs: true},
		"one token, and the same":             {was: first(1, token, name), now: first(1, token, name)},
		"some tokens, and the same":           {was: first(40, token, name), now: first(40, token, name)},
		"a token for each row, then one":      {was: first(rows/2, token, name), now: first(rows/2, once, name)},
		"a series that begins at the time":    {was: shifted, now: shifted},
	} {
		for _, summed := range []bool{false, true} {
			outcome := func(run int, value column) Outcome {
				table := Table{Columns: []string{"body"}}
				for i := range rows {
					table.Written = append(table.Written, []any{value(i, run)})
				}
				if summed {
					table = Table{Columns: table.Columns, Digests: table.digests()}
				}
				return Outcome{Ending: Succeeds, Tables: map[string]Table{"docs": table}}
			}
			got := Runs{Old: outcome(0, c.was), New: outcome(1, c.now), Again: outcome(2, c.was)}.Compare(program)
			if differs := slices.ContainsFunc(got.Counts, func(c Count) bool { return c.Differed > 0 }); differs != c.differs || got.Skip != "" {
				t.Errorf("%s, summed %v: differs is %v, and the skip %q", title, summed, differs, got.Skip)
			}
		}
	}
}

func TestAValueThatVariesDoesNotHideTheOthersOfAnAnswersList(t *testing.T) {
	answer := func(run int, prefix string) Outcome {
		body := fmt.Sprintf(`["token %d"`, run)
		for i := range 20 {
			body += fmt.Sprintf(`,"%s%d"`, prefix, i)
		}
		return Outcome{Ending: "200", Header: http.Header{"Content-Type": {"application/json"}}, Body: []byte(body + "]")}
	}
	for prefix, want := range map[string]Count{"name": {Noisy: 1}, "other": {Differed: 1}} {
		want.Spot = Spot{"body[]", Value}
		got := Runs{Old: answer(0, "name"), New: answer(1, prefix), Again: answer(2, "name")}.Compare(program)
		if !slices.Equal(got.Counts, []Count{want}) {
			t.Errorf("with %q: %+v", prefix, got)
		}
	}
}

func TestATokenHidesNoValueOfASmallWrite(t *testing.T) {
	outcome := func(run int, value any) Outcome {
		rows := [][]any{{fmt.Sprint("token ", run)}, {value}}
		if _, isFraction := value.(float64); isFraction {
			rows[0][0] = int64(run + 1)
		}
		return Outcome{Ending: Succeeds, Tables: map[string]Table{"settings": {Columns: []string{"value"}, Written: rows}}}
	}
	for _, c := range []struct {
		was, now any
		differs  bool
	}{{"Ada", "", true}, {"Ada", "Ada", false}, {0.3, 0.4, true}, {0.3, 0.30000000000000004, false}} {
		got := Runs{Old: outcome(0, c.was), New: outcome(1, c.now), Again: outcome(2, c.was)}.Compare(program)
		if slices.ContainsFunc(got.Counts, func(c Count) bool { return c.Differed > 0 }) != c.differs {
			t.Errorf("%v, now %v: %+v", c.was, c.now, got)
		}
	}
}

func TestRandomChoicesStandOutNoMoreOftenThanChanceAllows(t *testing.T) {
	const runs = 500
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range []int{2, 5, 100} {
		for _, choices := range []int{2, 6, 100} {
			draw := func() census {
				values := make([]any, length)
				for i := range values {
					values[i] = fmt.Sprint(random.IntN(choices))
				}
				return censusOf(values)
			}
			odd := 0
			for range runs {
				if losesSteadyValues(draw(), draw(), draw()) {
					odd++
				}
			}
			if t.Log(length, choices, odd); float64(odd)/runs > byChance {
				t.Errorf("%d choices among %d stood out in %d of %d runs", length, choices, odd, runs)
			}
		}
	}
}

// settled repeats a sample as a holder does, and returns the paths that differ for certain.
func settled(runs func(repeat int) Runs) (paths []string) {
	found, streaks := Findings{}, Streaks{}
	first := streaks.Mark(runs(0).Compare(func(string) bool { return true }))
	doubts := found.Note("r", first)
	for repeat := 1; repeat < MostRuns && (doubts != nil || streaks.MayProve(found, "r")); repeat++ {
		doubts = found.NoteRepeat("r", first, streaks.Mark(runs(repeat).Compare(func(string) bool { return true })), doubts)
	}
	for _, d := range found.Differences() {
		paths = append(paths, d.Path)
	}
	return paths
}

func TestAValueThatVariesHidesNoSingleOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	coin := func() string { return []string{"heads", "tails"}[random.IntN(2)] }
	token := func() string { return fmt.Sprint("t", random.Uint64()) }
	rows := func(values ...string) Outcome {
		table := Table{Columns: []string{"key", "value"}}
		for i, value := range values {
			table.Written = append(table.Written, []any{int64(i), value})
		}
		return Outcome{Ending: Succeeds, Tables: map[string]Table{"settings": table.Condensed()}}
	}
	large := func(values ...string) Outcome {
		for i := range maxRowBytes / valueBytes / 2 {
			values = append(values, fmt.Sprint("name ", i))
		}
		return rows(values...)
	}
	list := func(values ...string) Outcome { return Outcome{Ending: "200", Body: []byte(spelling(values))} }
	text := func(values ...string) Outcome { return Outcome{Ending: "200", Body: fmt.Append(nil, values)} }
	for name, c := range map[string]struct {
		outcome func(...string) Outcome
		varying func() string
		now     [2]string
		want    string
	}{
		"a coin beside a blanked value":  {rows, coin, [2]string{"Ada", ""}, "rows.settings.written[].value"},
		"a token beside swapped rows":    {rows, token, [2]string{"pro", "Ada"}, "rows.settings.written[].key with value"},
		"a token in a large write":       {large, token, [2]string{"Ada", ""}, "rows.settings.written[].value"},
		"a coin in a list":               {list, coin, [2]string{"Ada", ""}, "body[]"},
		"a token beside swapped items":   {list, token, [2]string{"pro", "Ada"}, "body[]"},
		"a coin in a text":               {text, coin, [2]string{"Ada", "free"}, "body.words"},
		"a coin, and the same rows":      {rows, coin, [2]string{"Ada", "pro"}, ""},
		"a coin, and the same list":      {list, coin, [2]string{"Ada", "pro"}, ""},
		"a token, and the same in large": {large, token, [2]string{"Ada", "pro"}, ""},
	} {
		got := settled(func(int) Runs {
			return Runs{Old: c.outcome(c.varying(), "Ada", "pro"), New: c.outcome(c.varying(), c.now[0], c.now[1]), Again: c.outcome(c.varying(), "Ada", "pro")}
		})
		if c.want == "" && got != nil || c.want != "" && !slices.Contains(got, c.want) {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestRandomListsLoseNoValueForCertain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for sample := range 300 {
		draw := func() Outcome {
			values := make([]int, []int{2, 5, 100}[sample%3])
			for i := range values {
				values[i] = random.IntN([]int{2, 6, 100}[sample/3%3])
			}
			return Outcome{Ending: "200", Body: []byte(spelling(values))}
		}
		if got := settled(func(int) Runs { return Runs{Old: draw(), New: draw(), Again: draw()} }); got != nil {
			t.Fatalf("sample %d differs at %q", sample, got)
		}
	}
}

func TestATokenForEachRowBesideSteadyValuesIsNoDifference(t *testing.T) {
	outcome := func(run, step int) Outcome {
		table := Table{Columns: []string{"value"}}
		for i := range maxRowBytes/valueBytes/2 + 1 {
			table.Written = append(table.Written, []any{fmt.Sprint("token ", run, " of ", i*step)}, []any{fmt.Sprint("name ", i)})
		}
		return Outcome{Ending: Succeeds, Tables: map[string]Table{"settings": table.Condensed()}}
	}
	if got := (Runs{Old: outcome(0, 0), New: outcome(1, 1), Again: outcome(2, 0)}).Compare(program); got.Suspects() != nil {
		t.Errorf("got %+v", got.Counts)
	}
}

func TestAWriteWithMoreValuesThanADigestCountsIsNamedIfTheyVary(t *testing.T) {
	outcome := func(run int) Outcome {
		table := Table{Columns: []string{"value"}, Written: [][]any{{fmt.Sprint("token ", run)}}}
		for i := range summedHashes + 1000 {
			table.Written = append(table.Written, []any{int64(i)})
		}
		return Outcome{Ending: Succeeds, Tables: map[string]Table{"settings": table.Condensed()}}
	}
	if got := (Runs{Old: outcome(0), New: outcome(1), Again: outcome(2)}).Compare(program); got.Skip != SumsVary || got.Suspects() != nil {
		t.Errorf("got %q and %+v", got.Skip, got.Counts)
	}
}
