package comparison

import (
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/protocol/compare"
)

// A node keeps its last maxDoubts doubts for doubtTime, which outlasts the wait between two rounds of one comparison.
const maxDoubts, doubtTime = 16, 5 * time.Minute

// doubt is a sample that has looked different. Only its own repeats can put that down to chance, and a fault may cut those off, or lose their report.
type doubt struct {
	sample *sample
	// route is the sample's, or that of App.Admit. first is what its first runs showed there.
	route  string
	first  compare.Observation
	spots  []compare.Spot
	raised time.Time
}

// doubts outlast their round, so that the next can settle them.
type doubts struct {
	mu   sync.Mutex
	list []doubt
}

// raise adds a doubt, or adds its spots to those that the sample has on that route.
func (all *doubts) raise(d doubt) {
	all.mu.Lock()
	defer all.mu.Unlock()
	i := slices.IndexFunc(all.list, func(had doubt) bool { return had.sample == d.sample && had.route == d.route })
	if i < 0 {
		d.raised = time.Now()
		all.list = append(slices.Delete(all.list, 0, max(len(all.list)+1-maxDoubts, 0)), d)
		return
	}
	for _, at := range d.spots {
		if had := all.list[i].spots; !slices.Contains(had, at) {
			all.list[i].spots = append(slices.Clip(had), at)
		}
	}
}

// openIn returns the doubts that some findings have yet to settle, with only those spots.
func (all *doubts) openIn(known compare.Findings) (open []doubt) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, d := range all.list {
		if d.spots = known.InDoubt(d.route, d.spots); len(d.spots) > 0 {
			open = append(open, d)
		}
	}
	return open
}

func (all *doubts) drop(unwanted func(doubt) bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.list = slices.DeleteFunc(all.list, unwanted)
}

func (d doubt) isOld() bool { return time.Since(d.raised) >= doubtTime }
