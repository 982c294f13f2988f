package node

import "testing"

func TestRunsGoWrongWithoutEachSafeguard(t *testing.T) {
	const crash = "TestACrashRepeatsOnlyTheStepUnderWayAndMarksItsOutput"
	failWithout(t, []removal{
		{"a run that was restored or imported waits", "r.State == rundb.Held", "false", "TestARestoredRunWaitsToBeResumed"},
		{"a call gets only its own entry", "has &&", "has && false &&", "TestARunThatDivergesWaitsForAReleaseThatFits"},
		{"old code begins no step for a cell that has moved", "l.line.Departed()", "false", "TestTheStepUnderWayFinishesOnTheOldNode"},
		{"a replay writes no chunk again", "l.loose <= l.run.Loose", "false", crash},
		{"a reader learns that chunks it has had are void", "stands != after", "stands == after", crash},
		{"a run hears only its own leg", "r.Leg != leg", "false", "TestTheResultOfALegThatWasGivenUpIsRefused"},
		{"a step on a dead node is not waited for", "order.DeadNodes...", "", "TestAStepIsBegunAgainOnceItsNodeIsSaidToBeDead"},
	})
}
