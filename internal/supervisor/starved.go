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
	for _, n := range s.running() {
		if n.lived >= followedFor {
			continue
		}
		span, pids := min(next.at.Sub(last.at), max(next.at.Sub(n.born), 0)), append(n.guestsAmong(residents), n.PID)
		var had time.Duration
		for _, pid := range pids {
			had += max(next.own[pid]-last.own[pid], 0)
		}
		if had >= span || !slices.ContainsFunc(pids, proc.WantsCore) {
			had = span
		}
		n.lived += had
		n.starved.Add(int64(span - had))
	}
}

func (n *node) guestsAmong(residents []proc.Resident) (pids []int) {
	for _, r := range residents {
		if r.ID.PID != n.PID && strings.Contains(r.Dir, filepath.Join("/nodes", n.Node.Name, "data")) {
			pids = append(pids, r.ID.PID)
		}
	}
	return pids
}

// awaitsGuest reports whether some young node's first guest has yet to be seen. Until then its waits would count as the node's own time.
func (s *Supervisor) awaitsGuest(residents []proc.Resident) bool {
	return slices.ContainsFunc(s.running(), func(n *node) bool {
		return n.Guests != nil && n.lived < followedFor && len(n.guestsAmong(residents)) == 0
	})
}
