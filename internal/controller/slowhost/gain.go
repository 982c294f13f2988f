package slowhost

import "sluice.dev/sluice/internal/protocol/evidence"

// Gain says what a host's users would have of its emptying.
type Gain struct {
	// Requests counts those of the last HarmRounds, and Spared those among them that waited noticeably long, and would hardly have elsewhere.
	Requests, Spared uint64
}

// Gains compares the waits of each fleet's requests, by host.
func Gains(fleets map[string]map[string]evidence.Histogram) map[string]Gain {
	gains := map[string]Gain{}
	for _, waits := range fleets {
		all := sum(waits)
		for name, here := range waits {
			g, elsewhere := gains[name], all.Without(here)
			// Safeguard: no emptying for waits that are as long elsewhere.
			if g.Requests += here.Count(); longWaits(here)*elsewhere.Count() >= 2*longWaits(elsewhere)*here.Count() {
				g.Spared += longWaits(here)
			}
			gains[name] = g
		}
	}
	return gains
}

func sum(waits map[string]evidence.Histogram) (all evidence.Histogram) {
	for _, some := range waits {
		all = all.Plus(some)
	}
	return all
}

func longWaits(waits evidence.Histogram) (count uint64) {
	for _, n := range waits[evidence.BucketOf(noticeable)+1:] {
		count += n
	}
	return count
}

// A move is worth its cost if it spares one of worthParts of a host's requests.
const worthParts = 10

func (g Gain) known() bool { return g.Requests >= worthParts }

func (g Gain) worthAMove() bool { return g.Spared >= fewestWaits && g.Spared*worthParts >= g.Requests }

// gains reports whether emptying a slow host promises a gain. One with too few requests to tell may have timers and mail that are late,
// and its move disturbs nobody. But other work on its processors is no fault by itself.
func (r *record) gains() bool {
	unmeasured := r.measured.inLast(longRun) == 0 && r.symptom != &symptoms[coresTaken]
	// Safeguard: a host is emptied only if its users suffer.
	return r.reading.Gain.worthAMove() || unmeasured || r.failing()
}

func (r *record) failing() bool { return r.symptom == &symptoms[diskFails] }
