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

// routeFloor is how many trials each route is to have in a small fleet. So many miss a fault that shows in one sample of five once in 200 comparisons.
const routeFloor = 24

// floor returns each set's part of that. Neither a larger fleet nor a release that nothing can hold has one, so neither takes longer for it.
func (t try) floor(s subject) int {
	if len(t.holders) > maxSets*holdersPerSet || !s.mayBeHeld() {
		return 0
	}
	return routeFloor / len(t.sets)
}
