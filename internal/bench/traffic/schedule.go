package traffic

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	zipfExponent = 0.9
	// hotPeriod is how long the hot set stays in one place.
	hotPeriod = 5 * time.Second
	// OnePercent is the Load.SubscribeEvery at which the hottest cell always has a subscriber.
	OnePercent = 100
)

// schedule is a Poisson stream of requests. Clients with the same seed draw the
// same stream and each send their share, so together they send the whole.
type schedule struct {
	load   Load
	cells  int
	random *rand.Rand
	at     time.Duration
}

type arrival struct {
	at    time.Duration
	cell  uint32
	write bool
	// recall has a read fetch an old row too.
	recall bool
}

func newSchedule(load Load, cells int) *schedule {
	return &schedule{load: load, cells: cells, random: rand.New(rand.NewPCG(load.Seed, 0))}
}

func (s *schedule) next() arrival {
	s.at += time.Duration(s.random.ExpFloat64() / s.load.rateAt(s.at) * float64(time.Second))
	if set := s.load.WorkingSet; set.Cells > 0 {
		write := s.random.Float64() < s.load.Writes
		return arrival{s.at, set.draw(s.random, s.at, s.cells), write, !write && set.recalls(s.random)}
	}
	// The hot set jumps by a multiple of OnePercent where it can, so rank 0 stays on such a multiple.
	round, jump := s.cells, 1
	if hundreds := s.cells / OnePercent; hundreds > 1 {
		round, jump = hundreds*OnePercent, OnePercent*max(1, hundreds/37)
	}
	hottest := int(s.at/hotPeriod) * jump % round
	return arrival{at: s.at, cell: uint32((hottest + zipf(s.random, s.cells)) % s.cells), write: s.random.Float64() < s.load.Writes}
}

// zipf draws a rank below n, by rejection-inversion: rand.Zipf takes no exponent below 1.
func zipf(random *rand.Rand, n int) int {
	const rise = 1 - zipfExponent
	area := func(x float64) float64 { return math.Pow(x, rise) / rise }
	low, high := area(0.5), area(float64(n)+0.5)
	for {
		u := low + random.Float64()*(high-low)
		k := min(max(math.Round(math.Pow(u*rise, 1/rise)), 1), float64(n))
		if u >= area(k+0.5)-math.Pow(k, -zipfExponent) {
			return int(k) - 1
		}
	}
}
