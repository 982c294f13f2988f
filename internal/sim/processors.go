package sim

import (
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// compute gives a node that is starting some processor time, of which all such nodes on its host share pace.cores.
func (s *simulation) compute(n *node, work time.Duration) error {
	const slice = 100 * time.Millisecond
	h := n.on
	if h == nil || work == 0 {
		return nil
	}
	s.set(func() { h.computing++ })
	defer s.set(func() { h.computing-- })
	for work > 0 {
		if err := clock.Sleep(n.Context(), n, slice); err != nil {
			return err
		}
		s.set(func() {
			had := time.Duration(float64(slice) * min(s.pace.cores/float64(h.computing), 1))
			work, n.starved = work-had, n.starved+slice-had
		})
	}
	return nil
}

// spinning is a program that computes for an hour as it starts.
const spinning = "spinning"

func (s *simulation) workToStart(program string) time.Duration {
	if program == spinning {
		return time.Hour
	}
	return s.pace.work
}
