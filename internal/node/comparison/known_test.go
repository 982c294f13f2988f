package comparison_test

import (
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func saying(body string) func(*http.Request) string {
	return func(*http.Request) string { return body }
}

func TestGATE2ARouteThatFailsOnlyWhenSealedCountsAsTried(t *testing.T) {
	th := withOneSample(t, answering(saying("1")))
	failing := answering(func(*http.Request) string { panic("it lacks what the node has in memory") })
	found := await(th, lastMoments(th, failing, failing), ended).Findings
	testkit.KnownIssue(t, found.HasTried("PUT /"), "the gaps are %v", found.Gaps())
}

func TestK2_10AValueThatAProcessDrawsAtItsStartIsADifference(t *testing.T) {
	heads, tails := answering(saying(`{"coin":true}`)), answering(saying(`{"coin":false}`))
	th := withOneSample(t, heads)
	found := spots(await(th, lastMoments(th, heads, tails), ended))
	testkit.KnownIssue(t, found != nil, "one start of each process has made %q certain", found)
}
