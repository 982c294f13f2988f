package comparison_test

import (
	"net/http"
	"slices"
	"testing"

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
