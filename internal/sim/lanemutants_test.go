package sim

// The lanes' safeguards, each with the test that misses it.
func init() {
	const seeds = "TestSeeds/Lanes"
	for _, m := range []struct {
		removal
		test string
	}{
		{removal{"a relay that waits for the store", "err := c.log.Save(c.ctx, s.number, batches)", "var err error\n\tgo c.log.Save(c.ctx, s.number, batches)"}, seeds},
		{removal{"naming a lane before using it", "!slices.Contains(state.Lanes, r.name)", "false"}, seeds},
		{removal{"naming a lane until the trim mark has passed it", " && r.sent <= s.Trim", ""}, seeds},
		{removal{"answering in order", "len(w.queue) > 0 && w.queue[0].landed && w.ctx", "slices.ContainsFunc(w.queue, func(b *batch) bool { return b.landed }) && w.ctx"}, seeds},
		{removal{"closing the lanes of the frozen record", "for err == nil && state.Value.Phase == Open {\n\t\tfrozen := state.Value", "for first := state.Value.Lanes; err == nil && state.Value.Phase == Open; {\n\t\tfrozen := state.Value\n\t\tfrozen.Lanes = first"}, "TestALaneNamedWhileAFencerStallsIsClosedToo"},
		{removal{"closing every named lane", "for i, name := range lanes {", "for i, name := range lanes[:min(len(lanes), 1)] {"}, seeds},
		{removal{"a close that waits for accepted batches", "min(t.due, now), false", "min(t.due, now), true"}, "TestARelayClosesANodeOnlyOnceAllThatItTookIsSaved"},
		{removal{"refusing a closed node", "if r.closed {", "if false {"}, seeds},
		{removal{"remembering a closed node", "case !r.closed:", "default:"}, "TestARelayRefusesAClosedNodeForTheRestOfItsLife"},
		{removal{"a lane's seal", "len(v.vacant(v.gap()+state.Window)) == 0", "true"}, seeds},
		{removal{"sealing a lane's whole window", "Phase: Open, Window: window}", "Phase: Open, Window: 1}"}, "TestARelayThatWakesAcknowledgesNothing"},
		{removal{"a relay that keeps to its window", ">= h.next+h.Window {", ">= h.next+1000 {"}, seeds},
		{removal{"a lane's kept seals", " || slot.isSeal", ""}, "TestARelayThatWakesAcknowledgesNothing"},
		{removal{"trimming a lane by its nodes' records", "Trim: w.recorded", "Trim: w.next"}, seeds},
		{removal{"keeping a fenced node's batches until its log is deleted", "if state.Value.emptied() {", "if state.Value.Phase != Open {"}, seeds},
		{removal{"moving a lane's trim mark first", "heads map[string]uint64) error {", "heads map[string]uint64) error {\n\tl.trim.Store(trim)\n\t_ = l.DeleteSome(ctx)"}, "TestARelayThatDiesWhileTrimmingLeavesAWholeLane"},
		{removal{"keeping a dead relay's lane while a node needs it", "first < heads[node]", "first < 0*heads[node]"}, seeds},
		{removal{"deleting a dead relay's lane", "return emptyLane(ctx, s, id)", "return before, nil"}, seeds},
		{removal{"moving a stuck node's batches", ">= h.Stuck && !t.queued", ">= h.Stuck && false"}, "TestAStuckNodeDoesNotHoldBackItsLanesTrimming"},
		{removal{"a relay's anchor", "recent := c.clock.Wary() <", "recent := c.anchoredAt > -never || c.clock.Wary() <"}, "TestARelayStopsSavingToAStoreThatHasLostItsLane"},
		{removal{"telling a lost slot of a lane from a gap", "max(c.below, b.Below)", "0"}, "TestDamageInALaneIsRefusedNeverServed"},
		{removal{"telling a gap in a lane from a lost slot", "if state.Value.inOrder() {", "if true {"}, "TestAGapInALaneIsNoDamageThoughALaterBatchWasSeen"},
		{removal{"watching logs in lanes", "return r.logs.Head(ctx, node, from)", "return nodelog.Head(ctx, r.data, node, from)"}, "TestANodeThatSavesInALaneIsNotTakenForDead"},
		{removal{"a janitor that sees logs in lanes", "surveyLanes(ctx, s, last)", "nil"}, "TestTheJanitorTellsLiveNodesInLanesFromDeadOnes"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.test
	}
}
