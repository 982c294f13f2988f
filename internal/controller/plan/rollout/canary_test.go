package rollout

import (
	"slices"
	"testing"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

func TestACanaryKeepsToItsShareOfRequests(t *testing.T) {
	ranges := keyspace.Level(8)
	for name, c := range map[string]struct {
		rates  []float64
		begins bool
		want   []keyspace.Range
	}{
		"it passes over the largest customer":     {[]float64{900, 25, 10, 10}, false, ranges[1:3]},
		"it begins with some requests regardless": {[]float64{900, 500, 100}, true, ranges[2:3]},
		"it does not grow past its share":         {[]float64{900, 500, 100}, false, nil},
	} {
		var candidates []weight
		for i, rate := range c.rates {
			candidates = append(candidates, weight{ranges[i], 1, rate})
		}
		room := canaryRoom{share: 0.02, cells: 100, perSecond: 40, proving: 20, begins: c.begins}
		if got := room.pick(candidates); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
