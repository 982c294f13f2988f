package comparison_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/base/bucket"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
)

func TestACacheWhoseKeyLacksTheCellShowsThoughItsRouteHasOneShape(t *testing.T) {
	for release, want := range map[string][]string{"caches for all": {"GET /: body.balance: value"}, "caches by cell": nil} {
		t.Run(release, func(t *testing.T) {
			th := withBalances(t)
			sampleReads(th, "/", "ada", "bob")
			found := await(th, supervised(th, accounts(""), accounts(release)), ended)
			if !slices.Equal(spots(found), want) || found.Findings.Doubts() != nil || found.Findings["GET /"].Compared != 2 {
				t.Errorf("it has found %q in %d samples, and doubts %v", spots(found), found.Findings["GET /"].Compared, found.Findings.Doubts())
			}
		})
	}
}

func TestARouteHasTrialsUpToTheFloorThoughItsTimeIsUp(t *testing.T) {
	th := withBalances(t)
	sampleReads(th, "/", "ada", "bob", "eve", "joe")
	order := supervised(th, accounts(""), accounts(""))
	order.Floor = 3
	if found := await(th, order, ended); found.Findings["GET /"].Compared != 3 || len(found.Owed)+len(found.Hurried) > 0 {
		t.Errorf("it has compared %d samples, and has left %q and %q", found.Findings["GET /"].Compared, found.Owed, found.Hurried)
	}
}

// remembering answers with its cell's name, or with that of the first cell which had the same query. A POST writes that name too.
func remembering(faulty bool) func() App {
	return func() App {
		var first sync.Map
		return answering(func(r *http.Request) string {
			var name any = sluice.Cell(r.Context())
			if faulty {
				name, _ = first.LoadOrStore(r.URL.RawQuery, name)
			}
			if r.Method == http.MethodPost {
				Must(sluice.Tx(r.Context()).Exec(`INSERT INTO t VALUES (?)`, name))
			}
			return fmt.Sprintf(`{"name":%q}`, name)
		})
	}
}

func TestAPartnerIsFoundForAWriteAndAmongStoredSamplesAndHasTheSameTarget(t *testing.T) {
	for name, c := range map[string]struct {
		method   string
		requests [][2]string
		stored   bool
	}{
		"a write": {http.MethodPost, [][2]string{{"ada", "/"}, {"bob", "/"}}, false},
		"stored":  {http.MethodGet, [][2]string{{"ada", "/"}, {"bob", "/"}}, true},
		"by id":   {http.MethodGet, [][2]string{{"ada", "/?id=1"}, {"bob", "/?id=2"}, {"eve", "/?id=2"}}, false},
	} {
		for _, faulty := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", ", faulty), func(t *testing.T) {
				store := bucket.NewMemory()
				th := storingIn(t, store, remembering(false)())
				order := supervised(th, remembering(false), remembering(faulty))
				for _, r := range c.requests {
					th.Must(c.method, r[0], r[1], "")
					Eventually(t, "the request is a sample", func() bool { return th.Old.Comparison.SampledCells()[r[0]] })
					if c.stored {
						order.Stored = append(order.Stored, storeAll(th, 1)...)
						th = storingIn(t, store, remembering(false)())
					}
				}
				found := await(th, order, ended)
				if route := c.method + " /"; slices.Contains(spots(found), route+": body.name: value") != faulty || found.Findings[route].Compared != 2 {
					t.Errorf("it has found %q in %d samples", spots(found), found.Findings[route].Compared)
				}
			})
		}
	}
}

// The first sample differs in a cell that the set has met, and the second is of the cell whose answer is in the cache.
func TestFreshProcessesRunAnotherCellsReadThatTheHolderHasYetToRun(t *testing.T) {
	th := withBalances(t)
	order := supervised(th, accounts(""), accounts("caches for all"))
	round := func(uri string, cells ...string) *control.Comparison {
		th.Old.Comparison.Forget(func(string) bool { return true })
		sampleReads(th, uri, cells...)
		order.Set.Old, order.Set.Again = order.Set.Again, order.Set.Old
		return await(th, order, ended)
	}
	round("/?first", "ada")
	round("/other", "bob")
	if got := spots(round("/", "ada", "bob")); !slices.Equal(got, []string{"GET /: body.balance: value"}) {
		t.Errorf("it has found %q", got)
	}
}

// withBalances has two cells whose balances differ, and no sample.
func withBalances(t *testing.T) *Theatre {
	th := NewTheatre(t, accounts("")(), keepingSamples)
	for _, cell := range []string{"ada", "bob", "bob"} {
		th.Must(http.MethodPost, cell, "/", "")
	}
	Eventually(t, "the writes are samples", func() bool { return len(th.Old.Comparison.SampledCells()) == 2 })
	th.Old.Comparison.Forget(func(string) bool { return true })
	return th
}

func sampleReads(th *Theatre, uri string, cells ...string) {
	for _, cell := range cells {
		th.Must(http.MethodGet, cell, uri, "")
		Eventually(th.T, "the read is a sample", func() bool { return th.Old.Comparison.SampledCells()[cell] })
	}
}
