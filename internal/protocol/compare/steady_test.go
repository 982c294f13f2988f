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
		was, now       column
		differs, lacks bool
	}{
		"one token, and the rest blanked":     {was: first(1, token, name), now: first(1, token, blank), differs: true},
		"some tokens, and the rest blanked":   {was: first(40, token, name), now: first(40, token, blank), differs: true},
		"half tokens, and the rest blanked":   {was: first(rows/2, token, name), now: first(rows/2, token, blank), differs: true},
		"half tokens, and the rest changed":   {was: first(rows/2, token, name), now: first(rows/2, token, func(i, _ int) string { return name(-i, 0) }), differs: true},
		"one token, and two values made one":  {was: first(1, token, onOrOff), now: first(1, token, off), differs: true},
		"one token, and two values made many": {was: first(1, token, onOrOff), now: first(1, token, name), differs: true},
		"one token, and one value switched":   {was: first(1, token, onOrOff), now: first(1, token, first(3, off, onOrOff)), differs: true},
		"one token, and the same":             {was: first(1, token, name), now: first(1, token, name)},
		"some tokens, and the same":           {was: first(40, token, name), now: first(40, token, name), lacks: true},
		"a token for each row, then one":      {was: first(rows/2, token, name), now: first(rows/2, once, name), lacks: true},
		"a series that begins at the time":    {was: shifted, now: shifted, lacks: true},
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
			if differs := slices.ContainsFunc(got.Counts, func(c Count) bool { return c.Differed > 0 }); differs != c.differs || (got.Skip == SumsVary) != (summed && c.lacks) {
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
		for i := range got.Counts {
			got.Counts[i].oldValues = 0
		}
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
