package comparison_test

import (
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func saying(body string) func(*http.Request) string {
	return func(*http.Request) string { return body }
}

func TestK2_10AValueThatAProcessDrawsAtItsStartIsADifference(t *testing.T) {
	heads, tails := answering(saying(`{"coin":true}`)), answering(saying(`{"coin":false}`))
	th := withOneSample(t, heads)
	found := spots(await(th, lastMoments(th, heads, tails), ended))
	testkit.KnownIssue(t, found != nil, "one start of each process has made %q certain", found)
}
