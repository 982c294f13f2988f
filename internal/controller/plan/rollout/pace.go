package rollout

import (
	"math"
	"time"

	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
)

// This file slows a release for which evidence is still to come: it rests each time that its share has doubled.

// gap is evidence that a release lacks.
type gap struct {
	what wait.Reason
	// perSecond is the rate at which the whole fleet would bring it, and calls how many are needed.
	perSecond, calls float64
}

// gaps lists what keeps the newest release from being proven.
func (s *State) gaps(c judge.Case) (gaps []gap) {
	f := s.f
	if !f.Compared() {
		return nil
	}
	if had, needed := c.New.All.Requests, uint64(f.Record.Spec.Rollout.Thresholds.MinRequests); had < needed {
		var recent uint64
		for _, t := range f.Tallies {
			recent += t.Recent.Requests
		}
		rate := float64(recent) / max(f.Wall.Sub(s.Began), timing.Sample).Seconds()
		gaps = append(gaps, gap{fewRequests{had, needed}, rate, float64(needed - had)})
	}
	for _, series := range c.Unseen() {
		gaps = append(gaps, gap{unseenWork{series.Name}, series.PerSecond, 1})
	}
	return gaps
}

// worth is how long a release on some share of the cells should rest there for the evidence.
func (g gap) worth(share float64, watch time.Duration) time.Duration {
	longest := timing.LongestRest * watch.Seconds()
	switch expected := g.calls / (g.perSecond * share); {
	case g.perSecond*longest < 1: // It would not come even with every cell.
		return 0
	case expected > longest: // It takes more cells.
		return watch
	default:
		return time.Duration(max(min(3*expected, longest), watch.Seconds()) * float64(time.Second))
	}
}

// longestRest returns the longest rest that a doubt, a cost or a gap is worth, and what that is. It is zero if none is worth any.
func (s *State) longestRest(gaps []gap) (rest time.Duration, lack wait.Reason) {
	watch := s.f.Record.Spec.Rollout.Watch
	if s.finding.Outcome >= judge.Doubtful && !s.f.Newest.SkipsStops() {
		rest, lack = min(max(timing.Doubt, s.finding.Patience), timing.LongestRest*watch), judged{s.finding.Reason}
	}
	if s.costly != nil && rest < timing.Overload {
		rest, lack = timing.Overload, s.costly
	}
	for _, g := range gaps {
		if worth := g.worth(s.share, watch); worth > rest {
			rest, lack = worth, g.what
		}
	}
	return rest, lack
}

// rest sets Resting if the release must rest now, and pace to the share that it may gain before its next rest.
func (s *State) rest(last Memo, gaps []gap) {
	memo := &s.Memo
	if last.Rest.At.Release == s.Release && !s.BeforeOrAtCanary() {
		memo.Upto = last.Upto
	}
	memo.Rest = last.Rest.after(s.f, Place{s.Release, s.Pardons, s.Steps}, false)
	rest, lack := s.longestRest(gaps)
	if rest == 0 || s.share == 0 || !s.HasOld {
		s.pace = math.Inf(1)
		return
	}
	switch left := rest - memo.Rest.Stood; {
	case s.share < memo.Upto:
		s.pace = memo.Upto - s.share
	case left > 0:
		s.Resting, s.pace = resting{lack, s.share, left}, s.share
	default:
		memo.Upto, s.pace = 2*s.share, s.share
	}
}
