package comparison_test

import (
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestK2_10AValueThatAProcessDrawsAtItsStartIsADifference(t *testing.T) {
	heads, tails := answering(saying(`{"coin":true}`)), answering(saying(`{"coin":false}`))
	th := withOneSample(t, heads)
	found := spots(await(th, lastMoments(th, heads, tails), ended))
	testkit.KnownIssue(t, found != nil, "one start of each process has made %q certain", found)
}
