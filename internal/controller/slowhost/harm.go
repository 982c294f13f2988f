package slowhost

import (
	"fmt"
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
)

// HarmRounds is how many rounds' waits are compared together.
const HarmRounds = 3

// leastWait is the shortest that can be a Harm.
const leastWait = 25 * ms

// fewestWaits that are long may be more than chance.
const fewestWaits = 3

// Harm says that a share of the requests to a host's nodes wait far longer than the same share of their fleet's others. The zero Harm is none.
type Harm struct {
	Share           float64
	Here, Elsewhere time.Duration
}

func (h Harm) String() string {
	return fmt.Sprintf("%.0f%% of its requests wait over %s, against %s elsewhere", 100*h.Share, h.Here.Round(ms), max(h.Elsewhere, ms).Round(ms))
}

// Harms compares the waits of one fleet's requests, by host.
func Harms(waits map[string]evidence.Histogram) map[string]Harm {
	all := sum(waits)
	harms := map[string]Harm{}
	for name, here := range waits {
		elsewhere := all.Without(here)
		for _, share := range []float64{0.03, 0.1, 0.5} { // The largest that stands out is told.
			// A quantile is the upper end of a bucket, and its lower end is half of that.
			h := Harm{Share: share, Here: here.Quantile(1-share) / 2, Elsewhere: elsewhere.Quantile(1 - share)}
			if enough := share*float64(min(here.Count(), elsewhere.Count())) >= fewestWaits; enough && h.Here >= max(2*h.Elsewhere, leastWait) {
				harms[name] = h
			}
		}
	}
	return harms
}
