package evidence

import "time"

// Count returns how many times the histogram has.
func (h Histogram) Count() (count uint64) {
	for _, n := range h {
		count += n
	}
	return count
}

// Plus returns the times of both.
func (h Histogram) Plus(other Histogram) Histogram {
	for i, n := range other {
		h[i] += n
	}
	return h
}

// Without returns the times that are left once some of them are taken out.
func (h Histogram) Without(some Histogram) Histogram {
	for i, n := range some {
		h[i] -= n
	}
	return h
}

// Quantile is an upper bound on a share q of the times, or zero if there are none.
func (h Histogram) Quantile(q float64) time.Duration {
	wanted, seen := q*float64(h.Count()), uint64(0)
	for i, n := range h {
		if seen += n; seen > 0 && float64(seen) >= wanted {
			return Bound(i)
		}
	}
	return 0
}
