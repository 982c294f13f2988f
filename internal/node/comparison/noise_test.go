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

func TestAHashWithARandomSeedIsNoDifference(t *testing.T) {
	seeded := func(heads string) func(string) any {
		return func(query string) any { return map[bool]string{true: "a", false: "b"}[strings.Contains(heads, query)] }
	}
	found := amidNoise(t, "one two odd six", seeded("one two six"), seeded("odd"), seeded(""))
	if found.Differences() != nil || found.Doubts() != nil {
		t.Errorf("got %+v", found["PUT /"])
	}
}

func TestAListThatEachProcessChoosesAtItsStartIsNoDifference(t *testing.T) {
	var runs atomic.Int64
	withToken := func(value string) App {
		return answering(func(*http.Request) string { return fmt.Sprintf(`[%q,"token %d"]`, value, runs.Add(1)) })
	}
	for name, c := range map[string]struct {
		old, next, again App
		differs          bool
	}{
		"chosen once":    {answering(saying(`["a","b"]`)), answering(saying(`["d","e"]`)), answering(saying(`["a","c"]`)), false},
		"beside a token": {withToken("a"), withToken("d"), withToken("a"), true},
	} {
		t.Run(name, func(t *testing.T) {
			th := withOneSample(t, c.old)
			order := lastMoments(th, c.old, c.next)
			order.Set.Again = lastMoments(th, c.again, c.again).Set.Old
			if found := await(th, order, ended); (spots(found) != nil) != c.differs || found.Findings.Doubts() != nil {
				t.Errorf("it has found %q, and doubts %v", spots(found), found.Findings.Doubts())
			}
		})
	}
}
