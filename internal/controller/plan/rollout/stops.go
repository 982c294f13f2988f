package rollout

import (
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// This file has the places at which a release stands, and what it waits for there. The gates decide when it leaves one.

// nextStop returns the first stop that the release has not passed, if there is one: each group's stage, the canary, then each other stage.
func (s *State) nextStop() (fleet.Stage, bool) {
	if s.beforeGroup() {
		return s.group.Stage, true
	}
	return s.stopAfter(s.Passed)
}

func (s *State) stopAfter(passed int) (fleet.Stage, bool) {
	stages := s.f.Record.Stages()
	first := s.f.Predecessor() == 0 && s.Steps == 0
	// With no older cells left there is nothing to shield, but a canary that has taken them all is still watched.
	pointless := !s.HasOld && (first || passed > 0)
	switch {
	case s.f.Newest.SkipsStops(), passed > len(stages), pointless:
		return fleet.Stage{}, false
	case passed == 0:
		return fleet.Stage{Watch: s.f.Record.Spec.Rollout.Watch}, true
	}
	return stages[passed-1], true
}

// StandsAtStop reports whether the release has the share of its next stop, and its rollout has not ended.
func (s *State) StandsAtStop() bool {
	if s.beforeGroup() {
		return s.group.reached
	}
	stop, ok := s.nextStop()
	return ok && s.Ended.IsZero() && !s.group.catchingUp && s.share > 0 && s.share >= s.shareAt(stop)
}

// shareAt is the part of the key space that a release has at a stop. It leaves room for the largest range, or a
// stage that is rounded up would have every cell, and nothing left to hold back.
func (s *State) shareAt(stop fleet.Stage) float64 {
	return min(float64(stop.Percent)/100, 1-keyspace.At(0, max(s.f.Record.Depth, 1)).Share())
}

// BeforeOrAtCanary reports whether the release has passed no stop.
func (s *State) BeforeOrAtCanary() bool { return s.Passed == 0 }

// PassStop lets the release past the stop at which it stands. It may have the share of the next already.
func (s *State) PassStop() {
	if s.beforeGroup() {
		s.passGroupStage()
	} else {
		s.Passed++
	}
	s.doubt, s.Watching, s.Promotion, s.Watched = nil, nil, nil, fleet.Watched{}
	s.standAtStop()
	s.sumUp()
}

// standAtStop counts the time that the release has stood at its stop, if it is at one, and notes what it waits for there.
func (s *State) standAtStop() {
	if s.Verdict != "" || !s.StandsAtStop() {
		return
	}
	stop, _ := s.nextStop()
	stood := s.watch(stop)
	if s.BeforeOrAtCanary() {
		s.tryCanary(stood)
	}
	if stood < stop.Watch {
		s.Watching = watching{stop, stop.Watch - stood}
	} else if stop.Manual && !s.promoted(stop) {
		s.Promotion = unpromoted{stop}
	}
	s.Checks = checksOf(s.f, s.Watching == nil && s.Promotion == nil)
}

// watch returns for how long the release has been watched at its stop. A new leader goes on from what the last one saved.
func (s *State) watch(stop fleet.Stage) time.Duration {
	last, at := s.Memo.Watch, Place{s.Release, s.Pardons, stop.Percent}
	if s.beforeGroup() {
		at.After = -1
	}
	if last.Group != stop.Group {
		last = Watch{}
	}
	here := fleet.Watched{Stop: stopName(stop), Pardons: s.Pardons, For: s.Watched.For}
	if last.Counted == 0 && here == s.Watched {
		last = Watch{At: at, Stood: here.For}
	}
	if unmonitored(s.f) {
		last.Counted = s.f.Now
	}
	s.Memo.Watch, s.Watched = last.after(s.f, at, s.BeforeOrAtCanary() && !s.beforeGroup()), fleet.Watched{}
	s.Memo.Watch.Group = stop.Group
	if here.For = min(s.Memo.Watch.Stood.Truncate(timing.SaveWatch), stop.Watch); here.For > 0 && stop.Watch > timing.SaveWatch {
		s.Watched = here
	}
	return s.Memo.Watch.Stood
}

// restartWatch is for a stop whose cells do not all have the release. The last of them is to be watched for as long as the first.
func (s *State) restartWatch() { s.Memo.Watch, s.Watched = Watch{}, fleet.Watched{} }

func (s *State) promoted(stop fleet.Stage) bool {
	if stop.Group != "" {
		return slices.Contains(s.f.Newest.PromotedGroups, stop.Group)
	}
	return s.f.Record.Promoted > s.Passed
}

// tryCanary doubts the canary for as long as more evidence is both needed and likely to come.
func (s *State) tryCanary(stood time.Duration) {
	f, finding := s.f, s.finding
	switch {
	case finding.Outcome == judge.Failing && stood >= timing.Doubt:
		s.Verdict = finding.Reason
	case finding.Outcome >= judge.Doubtful:
		s.doubt = wait.If(stood < max(timing.Doubt, finding.Patience), judged{finding.Reason})
	case finding.Outcome == judge.Unproven && !s.beforeGroup(): // A few named cells may well be idle, and the canary is still to come.
		traffic := f.Nodes.Any(func(n *node) bool { return f.Tallies[n.Release].Recent.Requests > 0 })
		s.doubt = wait.If(stood < timing.Trial && traffic, judged{finding.Reason})
	}
}

// Place tells one wait of a rollout from the others. After is its stop's percent, or counts the steps that came before it. It is negative for a group's stage.
type Place struct{ Release, Pardons, After int }

// Watch times one wait. By the instant Counted, the release had been seen serving At that place for Stood.
type Watch struct {
	At Place
	// Group tells one group's stage from another's.
	Group          string
	Stood, Counted time.Duration
}

// after returns the watch as it is now. It counts only the time in which the release's nodes have had their chance to go wrong.
func (last Watch) after(f *diagnose.Fleet, at Place, canary bool) Watch {
	w := Watch{At: at, Stood: last.Stood, Counted: f.Now}
	unwell := f.Holders.Filter(func(n *node) bool { return f.IsNew(n) && !n.IsWell() })
	inReach := f.Gateways.Silent < timing.Suspect && !f.Holders.Any(func(n *node) bool { return f.IsNew(n) && f.Unreached(n) })
	switch {
	// What a lost canary had yet to report, such as handlers that hung, is lost with it.
	case at != last.At, canary && unwell.Any((*node).Gone):
		w.Stood = 0
	// A long gap between passes is the controller's own stall, in which it watched nothing.
	case len(unwell) == 0 && inReach:
		w.Stood += min(f.Since(last.Counted), timing.PollSlow)
	}
	return w
}

// Stops lists the stops of the rollout for its operators. Nothing is decided by it. Samples says that requests are rehearsed first.
func (s *State) Stops(samples bool) (stops []fleet.Stop) {
	if _, some := s.stopAfter(0); !some || !s.Open() {
		return nil
	}
	state := func(passed, here bool) fleet.StopState {
		switch {
		case passed:
			return fleet.StopPassed
		case here:
			return fleet.StopHere
		}
		return fleet.StopAhead
	}
	policy := s.f.Record.Spec.Rollout
	if samples {
		passed := s.Steps > 0 || s.Sampled && s.Verdict == "" && s.Comparing == nil && s.Differing == nil
		stops = append(stops, fleet.Stop{Name: "the rehearsal", Watch: policy.Rehearse, State: state(passed, true)})
	}
	stops = append(stops, s.groupStops()...)
	for i, stage := range slices.Concat([]fleet.Stage{{Watch: policy.Watch}}, s.f.Record.Stages()) {
		stop := fleet.Stop{Name: stopName(stage), Share: float64(stage.Percent) / 100, Watch: stage.Watch, Manual: stage.Manual}
		stop.State = state(i < s.Passed, i == s.Passed && s.StandsAtStop() && !s.beforeGroup())
		if i == 0 {
			stop.Share = float64(policy.Canary)
		}
		stops = append(stops, stop)
	}
	return stops
}

func stopName(stage fleet.Stage) string {
	if stage.Group != "" {
		return "the group " + stage.Group
	}
	if stage.Percent == 0 {
		return "the canary"
	}
	return fmt.Sprintf("the stage at %d%%", stage.Percent)
}
