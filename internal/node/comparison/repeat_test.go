package comparison_test

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/base/bucket"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/samples"
)

// guarded is removing, but refuses a DELETE that its process does not allow.
func guarded(condition string, allows func(*http.Request) bool) App {
	app := removing(condition)
	next := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete && !allows(r) {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
	return app
}

func TestAFreshWriteThatTheOldReleaseDoesNotRepeatIsNamedUnlessAStaleCacheExplainsThat(t *testing.T) {
	withoutSession := func(condition string) func() App {
		return func() App { return guarded(condition, func(*http.Request) bool { return false }) }
	}
	// Each process remembers the cells in which it has deleted the row.
	caching := func(condition string) func() App {
		return func() App {
			var deleted sync.Map
			return guarded(condition, func(r *http.Request) bool {
				_, had := deleted.LoadOrStore(sluice.Cell(r.Context()), true)
				return !had
			})
		}
	}
	for name, c := range map[string]struct {
		old, next func() App
		gaps      []compare.Gap
		differs   bool
	}{
		"a session":                 {old: withoutSession(`n = ?`), next: withoutSession(`n = ?`), gaps: []compare.Gap{{Route: "DELETE /", Why: compare.Unrepeatable}}},
		"a cache":                   {old: caching(`n = ?`), next: caching(`n = ?`)},
		"a cache, and all rows go ": {old: caching(`n = ?`), next: caching(`? NOT NULL`), differs: true},
	} {
		t.Run(name, func(t *testing.T) {
			th := NewTheatre(t, removing(`n = ?`), keepingSamples)
			th.Must(http.MethodPost, "ada", "/?a", "")
			th.Must(http.MethodPost, "ada", "/?b", "")
			deleteOnly := func(row string) {
				th.Old.Comparison.Forget(func(string) bool { return true })
				th.Must(http.MethodDelete, "ada", "/?"+row, "")
				Eventually(t, "the request is a sample", func() bool { return th.Old.Comparison.SampledCells()["ada"] })
			}
			order := supervised(th, c.old, c.next)
			deleteOnly("a")
			await(th, order, ended) // The set has now met the cell.
			deleteOnly("b")
			order.Set.Old, order.Set.Again = order.Set.Again, order.Set.Old
			found := await(th, order, ended)
			if len(found.Owed) > 0 || found.Findings.IsUntested("DELETE /") || !slices.Equal(found.Findings.Gaps(), c.gaps) || (spots(found) != nil) != c.differs {
				t.Errorf("it owes %q, has found %q, and has the gaps %v", found.Owed, spots(found), found.Findings.Gaps())
			}
		})
	}
}

func TestAStoredWriteWhoseTokenHasExpiredRunsAtItsOwnTimeOrWithALaterToken(t *testing.T) {
	var epoch atomic.Int64
	token := func(cell string) string { return fmt.Sprint(cell, epoch.Load()) }
	inGo := func(r *http.Request) bool { return r.Header.Get("Token") == token(sluice.Cell(r.Context())) }
	// This token has expired a minute ago, once the sample is an hour old.
	var until atomic.Int64
	inSQL := func(r *http.Request) (valid bool) {
		Check(sluice.Tx(r.Context()).QueryRow(`SELECT unixepoch('subsec') * 1000 < ?`, until.Load()).Scan(&valid))
		return valid
	}
	for name, c := range map[string]struct {
		allows   func(*http.Request) bool
		later    bool
		compared bool
	}{
		"SQL checks it":               {inSQL, false, true},
		"Go checks it":                {inGo, true, true},
		"Go checks it, and none came": {inGo, false, false},
	} {
		for _, condition := range []string{`n = ?`, `? NOT NULL`} {
			t.Run(name+", "+condition, func(t *testing.T) {
				store, old := bucket.NewMemory(), guarded(`n = ?`, c.allows)
				send := func(th *Theatre, method, cell string) {
					if got := th.Do(&link.Request{Cell: cell, Method: method, URI: "/" + cell + "/?a", Header: http.Header{"Token": {token(cell)}}}); !strings.HasPrefix(got, "200") {
						t.Fatal(got)
					}
				}
				until.Store(math.MaxInt64)
				first := storingIn(t, store, old)
				send(first, http.MethodPost, "ada")
				send(first, http.MethodDelete, "ada")
				index := storeAll(first, 2)
				th := storingIn(t, store, old)
				th.Old.Comparison.AgeStored(index, time.Hour)
				until.Store(time.Now().Add(-time.Minute).UnixMilli())
				if epoch.Add(1); c.later {
					send(th, http.MethodPost, "bob")
					Eventually(t, "the request is a sample", func() bool { return th.Old.Comparison.SampledCells()["bob"] })
				}
				order := lastMoments(th, old, guarded(condition, c.allows))
				order.Stored = index
				found := await(th, order, ended)
				var gaps []compare.Gap
				if !c.compared {
					gaps = []compare.Gap{{Route: "DELETE /", Why: compare.Untested}}
				}
				if differs := c.compared && condition != `n = ?`; (spots(found) != nil) != differs || !slices.Equal(found.Findings.Gaps(), gaps) || found.Findings.IsUntested("DELETE /") == c.compared || c.compared && len(found.Owed) > 0 {
					t.Errorf("it owes %q, has found %q, and has the gaps %v", found.Owed, spots(found), found.Findings.Gaps())
				}
				th.Old.Comparison.Forget(func(cell string) bool { return cell == "ada" })
				if shown := th.Old.Comparison.Examples(samples.Wanted{Differences: found.Findings.Differences()}); shown != nil {
					t.Errorf("after a purge, it shows %+v", shown)
				}
			})
		}
	}
}

func TestARoundRunsNoStoredSampleOfACellThatItsNodeHasPurged(t *testing.T) {
	t.Parallel()
	store := bucket.NewMemory()
	th := storingIn(t, store, asking(1))
	th.Must(http.MethodPost, "ada", "/?team", "")
	Eventually(t, "the letter has come", func() bool { return th.Old.Comparison.SampledCells()["team"] })
	th.Must(http.MethodGet, "bob", "/?team", "")
	order := lastMoments(th, asking(1), asking(2))
	order.Stored = storeAll(th, 4)
	th.Old.Comparison.Forget(func(cell string) bool { return cell == "team" }) // The leader has yet to delete the objects.
	found := await(th, order, ended)
	if shown := th.Old.Comparison.Examples(samples.Wanted{Differences: found.Findings.Differences()}); shown != nil || len(found.Stored) != 1 {
		t.Errorf("it has run %d stored samples, and shows %+v", len(found.Stored), shown)
	}
}
