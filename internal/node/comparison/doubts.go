package comparison

import (
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/protocol/compare"
)

// A node keeps its last maxDoubts doubts for doubtTime, which outlasts the wait between two rounds of one comparison.
// One that has not been cleared stays for differenceTime, since its release may wait long for a person.
const maxDoubts, doubtTime, differenceTime = 16, 5 * time.Minute, 7 * 24 * time.Hour

// doubt is a sample that has looked different. Only its own repeats can put that down to chance, and a fault may cut those off, or lose their report.
type doubt struct {
	sample *sample
	// route is the sample's, or that of App.Admit. first is what its first runs showed there.
	route  string
	first  compare.Observation
	spots  []compare.Spot
	raised time.Time
	// example is of the last runs that raised it, and shown has the spots at which those differed.
	example *example
	shown   []compare.Spot
	// cleared says that the sample's looks have been put down to chance. proven says that they never will be, since it has differed for
	// certain: a program that then does the same may be a dry run's, and the one that differed may yet go out.
	cleared, proven bool
	// offered says that the leader has been asked to store it.
	offered bool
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
		if len(all.list) == maxDoubts {
			spare := max(slices.IndexFunc(all.list, func(had doubt) bool { return had.cleared }), 0)
			all.list = slices.Delete(all.list, spare, spare+1)
		}
		all.list = append(all.list, d)
		return
	}
	if all.list[i].cleared = false; len(d.shown) > 0 {
		all.list[i].example, all.list[i].shown = d.example, d.shown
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

// conclude clears a sample's doubt on a route, unless these findings or earlier ones are certain of one of its spots.
func (all *doubts) conclude(s *sample, route string, known compare.Findings) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for i, d := range all.list {
		if d.sample == s && d.route == route {
			proven := d.proven || known.IsCertain(route, d.spots)
			all.list[i].cleared, all.list[i].proven = !proven, proven
		}
	}
}

// toTry returns the samples with which a round begins: those whose doubts are open in some findings, and
// those that have not been cleared, unless their routes are settled. Another sample of the route may well show nothing.
func (all *doubts) toTry(known compare.Findings, settled []string) (first []*sample) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for i, d := range all.list {
		// Safeguard: a sample that differed is tried again.
		owed := !d.cleared && !slices.Contains(settled, d.route) && !known.HasTried(d.route)
		inDoubt := len(known.InDoubt(d.route, d.spots)) > 0
		// A migration will meet the cell as it is now, which somebody may have mended for it.
		if owed && !inDoubt && d.route == migrationsRoute {
			present := *d.sample
			present.image, present.proof, present.inherited = engine.Image{}, nil, true
			d.sample, all.list[i].sample = &present, &present
		}
		if (owed || inDoubt) && !slices.Contains(first, d.sample) {
			first = append(first, d.sample)
		}
	}
	return first
}

// toOffer returns up to so many samples that have differed for certain, and each only once.
func (all *doubts) toOffer(most int) (found []*sample) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for i, d := range all.list {
		if d.proven && !d.offered && len(found) < most {
			found, all.list[i].offered = append(found, d.sample), true
		}
	}
	return found
}

func (all *doubts) all() []doubt {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Clone(all.list)
}

func (all *doubts) drop(unwanted func(doubt) bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.list = slices.DeleteFunc(all.list, unwanted)
}

func (d doubt) isOld() bool {
	age := time.Since(d.raised)
	return age >= differenceTime || age >= doubtTime && d.cleared
}
