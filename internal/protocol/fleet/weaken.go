package fleet

import (
	"maps"
	"reflect"
	"slices"
)

// weakerKey names a key of the fleet file by which s would let a release through that old stops, or is empty.
// A change counts as weaker unless it is known not to be, and so does one to a key that is added later.
func (s Spec) weakerKey(old Spec) string {
	p, was := s.Rollout, old.Rollout
	harmless := map[string]bool{
		"surge": true, "bytesPerSecond": true,
		"rehearse":       p.Rehearse >= was.Rehearse,
		"rehearseWrites": !p.NeverSeal && (p.RehearseWrites || !was.RehearseWrites),
		"compare":        p.Compare == HoldOnDifference,
		"keepSamples":    s.SampleLife() >= old.SampleLife(),
		"canary":         p.Canary <= was.Canary,
		"watch":          p.Watch >= was.Watch,
		"step":           p.Pace == Pace{Width: 1},
		"thresholds":     p.Thresholds.asStrictAs(was.Thresholds),
		"stages":         keepsAll(p.Stages, was.Stages, Stage.asStrictAs) && slices.Equal(p.stagedGroups(), was.stagedGroups()),
		"checks":         keepsAll(p.Checks, was.Checks, isSame),
	}
	now, before := fieldsOf(reflect.ValueOf(p)), fieldsOf(reflect.ValueOf(was))
	for _, key := range slices.Sorted(maps.Keys(now)) {
		if !harmless[key] && !isSame(now[key].Interface(), before[key].Interface()) {
			return "rollout." + key
		}
	}
	// A cell that joins gets a release ahead of every later stop, and one that leaves no longer tries it.
	for _, group := range was.stagedGroups() {
		if now, before := s.Groups[group], old.Groups[group]; len(now) != len(before) || !keepsAll(now, before, isSame) {
			return "groups." + group
		}
	}
	return ""
}

func (p Policy) stagedGroups() (names []string) {
	for _, stage := range p.Stages[:p.groupStageCount()] {
		names = append(names, stage.Group)
	}
	return names
}

func isSame[T any](a, b T) bool { return reflect.DeepEqual(a, b) }

// keepsAll reports whether each of the old has a new one that covers it.
func keepsAll[T any](now, old []T, covers func(now, old T) bool) bool {
	return !slices.ContainsFunc(old, func(o T) bool { return !slices.ContainsFunc(now, func(n T) bool { return covers(n, o) }) })
}

func (s Stage) asStrictAs(old Stage) bool {
	s.Watch, s.Manual = min(s.Watch, old.Watch), s.Manual && old.Manual
	return s == old
}

func (t Thresholds) asStrictAs(old Thresholds) bool {
	t.ErrorRate, t.Crashes, t.ReadyTimeout = max(t.ErrorRate, old.ErrorRate), max(t.Crashes, old.Crashes), max(t.ReadyTimeout, old.ReadyTimeout)
	t.LatencyRatio, t.LatencySlack = max(t.LatencyRatio, old.LatencyRatio), max(t.LatencySlack, old.LatencySlack)
	t.MinRequests = min(t.MinRequests, old.MinRequests)
	return t == old
}
