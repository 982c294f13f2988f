package comparison_test

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/compare"
)

// The tests of whole comparisons pass without either of these rules.
func TestNoNoiseOutweighsASampleThatIsProvenOrStands(t *testing.T) {
	for _, c := range []struct {
		count   compare.Count
		certain bool
	}{
		{compare.Count{Differed: compare.Repeats, Noisy: 100}, false},
		{compare.Count{Differed: compare.Repeats, Noisy: 100, Proven: 1}, true},
		{compare.Count{Differed: compare.Repeats, Proven: 2, Seeded: 2}, false},
		{compare.Count{Differed: compare.Repeats, Proven: 2, Seeded: 1, Stands: 1}, true},
	} {
		if got := c.count.Certain(); got != c.certain {
			t.Errorf("%+v: certain is %t", c.count, got)
		}
	}
}
