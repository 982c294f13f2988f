package sim

func init() {
	const judge, cutOff = "../controller/slowhost/", "../protocol/cutoff/"
	for _, m := range []struct {
		removal
		foundBy string
	}{
		{removal{"no gateway is unready for a fault that all share", "!cutOff && !slices.Contains(unreached, node)", "!cutOff || len(unreached) < 0"}, cutOff + "TestOnlyAFaultOfItsOwnCountsAgainstAGateway"},
		{removal{"a host's own load does not make it slow", "r.loaded()", "false"}, judge + "TestASoundHostIsNotNamed"},
		{removal{"one pause does not make a host slow", ">= shortEnough ||", ">= 3 ||"}, judge + "TestOnePauseIsNoSymptom"},
		{removal{"a host is slow only if it is so far more often than its peers", "3*", "0*"}, judge + "TestNoHostIsNamedWhereAllAreLateNowAndThen"},
		{removal{"one burst of other work does not make a host slow", ">= starvedEnough", ">= 2"}, judge + "TestAHostIsNamedAtTheSecondBurstOfOtherWork"},
		{removal{"a host is emptied only if its users suffer", "|| unmeasured", "|| unmeasured || true"}, judge + "TestAHostIsEmptiedOnlyIfItsUsersWouldGain"},
		{removal{"no emptying for waits that are as long elsewhere", ">= 2*", ">= 0*"}, judge + "TestAGainIsALongWaitThatIsRareElsewhere"},
		{removal{"an emptied host stays away for much longer each time", "2*r.emptyings - 1", "1"}, judge + "TestAnEmptiedHostStaysAwayMuchLongerEachTime"},
		{removal{"two hosts do not take turns to be emptied", "r.vacated != 0", "false"}, judge + "TestTwoHostsDoNotTakeTurnsToBeEmptied"},
		{removal{"no long queues on a host whose emptying does not end", "now-r.vacated < reliefTime", "true"}, judge + "TestReliefIsExpectedOnlyWhereAStarvedHostsBacklogWillEnd"},
		{removal{"no long queues on a host that would not be emptied", "return !r.indispensable(sound) &&", "return true ||"}, judge + "TestReliefIsExpectedOnlyWhereAStarvedHostsBacklogWillEnd"},
		{removal{"silence does not shorten a probation", "!r.reading.heard()", "false"}, judge + "TestASilentHostStaysOnProbation"},
		{removal{"probation that grows", "After(r.spells)", "After(1)"}, judge + "TestProbationGrowsEachTime"},
		{removal{"two hosts that stay", "< leastLeft", "< 1"}, judge + "TestEmptyingDoesNoHarm"},
		{removal{"no emptying while many hosts look slow", "manyParts, 1)", "manyParts, 99)"}, judge + "TestEmptyingDoesNoHarm"},
		{removal{"no emptying when the slowness follows the cells", "from >= 0", "from >= 99"}, judge + "TestSlownessThatFollowsTheCellsIsLeftAlone"},
		{removal{"emptying at most a tenth of the hosts", ">= mostVacant(inService)", ">= 99"}, judge + "TestEmptyingDoesNoHarm"},
		{removal{"emptying only if the other hosts have cores to spare", "!r.fitsOn(sound)", "false"}, judge + "TestEmptyingDoesNoHarm"},
	} {
		mutants, shortcuts[m.safeguard] = append(mutants, m.removal), m.foundBy
	}
	for _, m := range []struct {
		removal
		foundBy string
	}{
		{removal{"a slow host's lag does not hold its emptying back", "return n.On.Slow.Vacate &&", "return false &&"}, "TestTranscripts/slow-host-is-emptied"},
		{removal{"no new node on a slow host", "return h.Slow.Named() &&", "return false &&"}, "TestTranscripts/slow-host-is-emptied"},
		{removal{"only an eviction is excused from a slow host's evidence", "&& step.Purpose == fleet.ForDrain && !slices.ContainsFunc(step.Transfers, elsewhere)", "&& elsewhere != nil"}, "TestTranscripts/slow-host-with-no-room"},
		{removal{"evicting only a node that has somewhere to go", "return slices.ContainsFunc(", "return true || slices.ContainsFunc("}, "TestTranscripts/slow-host-with-no-room"},
		{removal{"one successor for an evicted node", " || n.Evicted ||", " ||"}, "TestTranscripts/slow-host-in-a-rollout"},
		{removal{"waiting for the hosts that are coming back", "need.Source != nil &&", "false &&"}, "TestTranscripts/23"},
		{removal{"time for an emptied node to move its leases", "n.Retiring != 0", "false"}, "TestAnEmptiedNodeIsNotGivenUpWhileItMovesItsLeases"},
		{removal{"a slow leader does not blame nodes", "d.LeaderInDoubt", "false"}, "TestTranscripts/slow-leader"},
		{removal{"stepping down only for a standby that does better", `standby != ""`, "true"}, "TestTranscripts/slow-leader"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.foundBy
	}
}
