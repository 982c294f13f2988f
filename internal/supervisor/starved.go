package supervisor

import (
	"path/filepath"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/proc"
)

// followedFor is for how much of a node's life its waits for a core are measured, not counting those waits.
// That means a look at each of its threads, and matters only until it is ready.
const followedFor = time.Minute

// noteStarved adds the time between two samples to each young node's life. If one of its processes wants a core, all that they did not get of one was a wait.
// A node that spins is thus timed by its processor time, and one that hangs by the clock.
func (s *Supervisor) noteStarved(last, next processorSample, residents []proc.Resident) {
	span := next.at.Sub(last.at)
	for _, n := range s.running() {
		if n.lived >= followedFor {
			continue
		}
		pids := []int{n.PID}
		for _, r := range residents { // Its guests.
			if r.ID.PID != n.PID && strings.Contains(r.Dir, filepath.Join("/nodes", n.Node.Name, "data")) {
				pids = append(pids, r.ID.PID)
			}
		}
		var had time.Duration
		for _, pid := range pids {
			had += max(next.own[pid]-last.own[pid], 0)
		}
		if _, known := last.own[n.PID]; !known || had >= span || !slices.ContainsFunc(pids, proc.WantsCore) {
			had = span
		}
		n.lived += had
		n.starved.Add(int64(span - had))
	}
}
