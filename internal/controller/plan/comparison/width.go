package comparison

import (
	"slices"

	"sluice.dev/sluice/internal/controller/diagnose"
)

// A set runs one trial at a time, so the time of maxSets sets is what a comparison tries. A fleet with more hosts does that work sooner, on more sets.
const (
	// widestSets bounds that, and idleBelow is how busy a host may be that gets one of the further sets.
	widestSets = 4 * maxSets
	idleBelow  = 0.6
)

// MayBeWide reports whether the fleet is large enough for more than the usual sets.
func MayBeWide(f *diagnose.Fleet) bool {
	return len(f.Hosts) > maxSets && len(f.Holders) > maxSets*holdersPerSet
}

// mostSets returns how many sets a try may have. Only the first, which runs at low priority, is ever wide.
func mostSets(f *diagnose.Fleet, number int) int {
	hosts, idle := roomy(f), 0
	for _, h := range f.Hosts {
		if h.Busy > 0 && h.Busy < idleBelow && slices.Contains(hosts, h.Name) {
			idle++
		}
	}
	if number > 1 || idle <= maxSets {
		return min(maxSets, len(hosts))
	}
	return min(widestSets, idle)
}
