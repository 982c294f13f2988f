package sim

// The gate's safeguards need a controller, and programs that only a rehearsal or a small canary stops.
func init() {
	for _, m := range []removal{
		{"rehearsing cells before they move", "if left == 0 {", "if true {"},
		{"rehearsing requests before the first step", "o.Sampling = cmp.Or(stuck.Reason(), busy.Reason())", "_ = busy"},
		{"migrating an empty database", "return judge.Rehearsed(n.Report.Schema, control.Rehearsal{})", "return judge.Finding{}"},
		{"a canary that begins small", "next.share = canaryLimit", "next.share, next.canary = 1, false"},
		{"a canary that stops growing", "next.share = min(s.share, canaryLimit-s.share)", "next.share, next.canary = s.share, false"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m), "TestSeeds/Rehearsed"
	}
	for _, m := range []struct {
		removal
		foundBy string
	}{
		{removal{"a step that stops at its stage", "firstRanges(s.rangesOf(source, left.stride.share), left.stop.toStage)", "s.rangesOf(source, left.stride.share)"}, "TestSeeds/Careless"},
		{removal{"no step before the comparison has ended", "return f.roll.Comparing", "return nil"}, "TestSeeds/Compared"},
		{removal{"rescuing only stranded cells", "p.KeepsDying(n)", "p.CannotRun(n.Release)"}, "TestTranscripts/46"},
		{removal{"running nodes before a rescue", " && len(p.peersFor(n, n.Release)) == 0", ""}, "TestTranscripts/89"},
		{removal{"fleets that take turns to start nodes", "all-own >=", "0*own >="}, "TestManyFleetsThatDeployAtOnceTakeTurnsToStartNodes"},
		{removal{"one allowance for a host's starts", "all < limit", "all < 99*limit"}, "TestFleetsThatLoseAllTheirNodesComeBackAsFastAsTheProcessorsAllow"},
		{removal{"fewer starts on a host that is short of cores", "a.Short", "false"}, "TestFleetsThatLoseAllTheirNodesComeBackAsFastAsTheProcessorsAllow"},
		{removal{"no start is thrown away for the silence of a host that is short of cores", "n.On.Allowance.Short", "false"}, "TestASupervisorThatWaitsForACoreLosesNoStart"},
		{removal{"a repair does not wait for an earlier fault's", "a.Waited > 0", "a.Waited < 0"}, "TestManyFleetsWhoseRepairsSpinKeepNoLaterRepairWaiting"},
		{removal{"a node that waits for a core is not late", "age-n.Starved", "age"}, "TestASoundReleaseOnAStarvedHostIsNotLate"},
		{removal{"stalling the writes that a handoff would chase", "ended != nil", "ended != nil && false"}, "TestAWriteThatAHandoffWouldChaseGoesToTheHeir"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.foundBy
	}
}
