package fleet

import "slices"

// The record counts the stops that a release has passed or may leave: the canary, and then the stages in their order.
// What was passed or promoted is a share of the cells, though, so the counts must follow each change of the stages.

// Stages returns those at which the newest release stops after its canary.
func (f Fleet) Stages() []Stage {
	if f.Newest().SkipsStages() {
		return nil
	}
	return f.Spec.Rollout.ShareStages()
}

// withSpec returns the fleet under another spec. Its releases have passed the stages that lie within those that they
// had passed, and no others. A promotion that has yet to be used stands only if its stage is still the next.
func (f Fleet) withSpec(spec Spec) Fleet {
	was, is := f.Spec.Rollout.ShareStages(), spec.Rollout.ShareStages()
	f.Spec = spec
	if slices.Equal(was, is) {
		return f
	}
	passed := f.Progress.Rollout.Passed
	recounted := recount(passed, was, is)
	promoted := f.Promoted > passed && passed > 0
	f.Progress.Rollout.Passed, f.Promoted = recounted, 0
	if promoted && passed <= len(was) && recounted <= len(is) && was[passed-1].Percent == is[recounted-1].Percent {
		f.Promoted = recounted + 1
	}
	f.Progress.States = slices.Clone(f.Progress.States)
	for i, s := range f.Progress.States {
		f.Progress.States[i].Passed = recount(s.Passed, was, is)
	}
	return f
}

// recount turns a count of passed stops under some stages into that under others.
func recount(passed int, was, is []Stage) int {
	stages := min(passed-1, len(was))
	if stages <= 0 {
		return min(passed, 1)
	}
	ahead := slices.IndexFunc(is, func(s Stage) bool { return s.Percent > was[stages-1].Percent })
	if ahead < 0 {
		ahead = len(is)
	}
	return 1 + ahead
}
