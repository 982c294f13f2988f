package sim

import (
	"fmt"
	"time"
)

// restTime is longer than a host is doubted after a loss, and than the autoscaler's memory in any scenario.
const restTime = 75 * time.Second

// activity counts all that has ever been done to a fleet.
type activity struct{ starts, stops, leaseChanges int }

func (s *simulation) activity() activity {
	starts := len(s.allNodes())
	return activity{starts, starts - len(s.liveNodes()), s.oracle.leaseChanges()}
}

// awaitRest expects a spell in which no node starts or stops and no range changes hands, to begin within the limit.
func (s *simulation) awaitRest(spell, limit time.Duration) error {
	first, began := s.activity(), s.Now()
	for last, since := first, began; s.Now()-since < spell; {
		s.Run(time.Second)
		if now := s.activity(); now != last {
			last, since = now, s.Now()
		}
		if since-began > limit {
			return fmt.Errorf("the fleet does not come to rest: in %s, it has gone from %+v to %+v", limit, first, last)
		}
	}
	return nil
}
