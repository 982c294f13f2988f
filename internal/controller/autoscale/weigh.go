package autoscale

import (
	"cmp"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

const (
	// aroundRequest is about what a node spends on a request outside its transaction.
	aroundRequest = 50 * time.Microsecond
	// A range is charged at most unexplained times what its transactions took. A node that is busy with something
	// else, such as a goroutine of the app, would otherwise have all its time put down to a few stray requests.
	unexplained = 20
)

// part is a range, with the share of its node's cores that it costs.
type part struct {
	control.RangeLoad
	cpu float64
}

// meanDemand is zero without a usable sample.
func meanDemand(samples []Sample) (mean float64) {
	samples = usable(samples, 0)
	for _, s := range samples {
		mean += s.demand() / float64(len(samples))
	}
	return mean
}

// parts divides the node's demand among its ranges, by the time that their transactions took. The costliest comes first.
func (s Sample) parts() []part {
	spent := func(l control.RangeLoad) float64 { return float64(l.Busy) + float64(l.Requests)*float64(aroundRequest) }
	earlier := make(map[keyspace.Range]float64, len(s.Before.Storage.Loads))
	for _, l := range s.Before.Storage.Loads {
		earlier[l.Range] = spent(l)
	}
	var all float64
	parts := make([]part, len(s.After.Storage.Loads))
	for i, l := range s.After.Storage.Loads {
		parts[i] = part{l, max(spent(l)-earlier[l.Range], 0)}
		all += parts[i].cpu
	}
	scale := min(s.demand()/max(all, 1), unexplained/float64(s.interval())/s.After.Usage.Cores)
	for i := range parts {
		parts[i].cpu *= scale
	}
	slices.SortFunc(parts, func(a, b part) int { return cmp.Or(cmp.Compare(b.cpu, a.cpu), cmp.Compare(a.Range, b.Range)) })
	return parts
}
