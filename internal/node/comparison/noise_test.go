package comparison_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
)

func saying(body string) func(*http.Request) string {
	return func(*http.Request) string { return body }
}

func hasCompared(route string, samples int) func(*control.Comparison) bool {
	return func(found *control.Comparison) bool {
		return found.Findings[route] != nil && found.Findings[route].Compared >= samples
	}
}

// amidNoise compares a sample for each of some queries, in their order, on processes that answer each with a value.
func amidNoise(t *testing.T, queries string, old, next, again func(query string) any) compare.Findings {
	app := func(value func(string) any) App {
		return answering(func(r *http.Request) string {
			return fmt.Sprintf(`{"n":%q}`, fmt.Sprint(value(r.URL.Query().Get("q"))))
		})
	}
	th := NewTheatre(t, app(old), keepingSamples)
	order := lastMoments(th, app(old), app(next))
	order.For, order.Set.Again = order.Extra, lastMoments(th, app(again), app(again)).Set.Old
	for i, query := range strings.Fields(queries) {
		th.Must(http.MethodPut, CellName(i), "/?q="+query, "")
		await(th, order, hasCompared("PUT /", i+1))
	}
	th.Must(http.MethodDelete, CellName(0), "/", "") // Its trial follows the last one's repeats.
	return await(th, order, hasCompared("DELETE /", 1)).Findings
}

func TestLaterNoiseDoesNotEraseASampleThatAlwaysDiffers(t *testing.T) {
	var draws atomic.Int64
	priced := func(fixed string) func(string) any {
		return func(query string) any {
			if query == "odd" {
				return fixed
			}
			return fmt.Sprintf("p%02d", draws.Add(1)%100)
		}
	}
	if found := amidNoise(t, "odd"+strings.Repeat(" any", 12), priced("low"), priced("top"), priced("low")); found.Differences() == nil {
		t.Errorf("got %+v", found["PUT /"])
	}
}

// inTurn returns a maker of apps, of which each has the next of some answers. The last is for all that remain.
func inTurn(answers ...func(*http.Request) string) func() App {
	var made atomic.Int64
	return func() App { return answering(answers[min(int(made.Add(1)), len(answers))-1]) }
}

func TestAValueThatEachProcessFixesIsNoDifferenceAndHidesNone(t *testing.T) {
	var runs atomic.Int64
	withToken := func(value string) func(*http.Request) string {
		return func(*http.Request) string { return fmt.Sprintf(`[%q,"token %d"]`, value, runs.Add(1)) }
	}
	heads, tails, edge := saying(`{"coin":"heads"}`), saying(`{"coin":"tails"}`), saying(`{"coin":"edge"}`)
	// The set's two old processes are made first.
	for name, c := range map[string]struct {
		old, next func() App
		differs   bool
	}{
		"a coin":                         {inTurn(heads, heads, heads, heads, tails, heads), inTurn(tails), false},
		"the time of its start":          {inTurn(heads, heads, tails), inTurn(tails), false},
		"a list that is chosen once":     {inTurn(saying(`["a","b"]`), saying(`["a","c"]`), saying(`["d","b"]`)), inTurn(saying(`["d","e"]`), saying(`["d","b"]`)), false},
		"a change":                       {inTurn(heads), inTurn(tails), true},
		"a change beside a token":        {inTurn(withToken("a")), inTurn(withToken("d")), true},
		"a change that fresh ones lack":  {inTurn(heads), inTurn(tails, heads), true},
		"a change where time has passed": {inTurn(heads, heads, tails), inTurn(edge), true},
	} {
		t.Run(name, func(t *testing.T) {
			th := withOneSample(t, answering(heads))
			found := await(th, supervised(th, c.old, c.next), ended)
			if (spots(found) != nil) != c.differs || found.Findings.Doubts() != nil {
				t.Errorf("it has found %q, and doubts %v", spots(found), found.Findings.Doubts())
			}
		})
	}
}

func TestASeedHidesNoDifferenceOfAnotherSampleAtItsPath(t *testing.T) {
	seeded := func(bucket, odd string) func(*http.Request) string {
		return func(r *http.Request) string {
			return fmt.Sprintf(`{"bucket":%q}`, map[bool]string{true: odd, false: bucket}[r.URL.Query().Has("odd")])
		}
	}
	for _, odd := range []string{"same", "other"} {
		t.Run(odd, func(t *testing.T) {
			th := NewTheatre(t, answering(seeded("a", "same")), keepingSamples)
			for i := range 6 {
				th.Must(http.MethodPut, CellName(i), fmt.Sprint("/?p", i), "")
			}
			th.Must(http.MethodPut, CellName(6), "/?odd", "")
			Eventually(t, "the requests are samples", func() bool { return len(th.Old.Comparison.SampledCells()) == 7 })
			old := inTurn(seeded("a", "same"), seeded("a", "same"), seeded("b", "same"))
			found := await(th, supervised(th, old, inTurn(seeded("b", odd))), ended)
			if (spots(found) != nil) != (odd == "other") || found.Findings.Doubts() != nil {
				t.Errorf("with %s, it has found %q, and doubts %v", odd, spots(found), found.Findings.Doubts())
			}
		})
	}
}
