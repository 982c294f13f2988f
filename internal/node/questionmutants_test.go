package node

import "testing"

func TestQuestionsGoWrongWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"a question cannot ask in turn", "c.View.Event.Kind == eventKind", "false", "TestAQuestionGetsItsAnswerOrAClearError"},
		{"questions have a gate of their own", "class == Question", "false", "TestCellsThatAskEachOtherDoNotWait"},
		{"a migration is committed before a handler can ask", "ofRows != nil", "false", "TestACellThatMustMigrateIsAskedWhileItAsks"},
		{"an answer waits for the commits that it shows", "err == nil", "false", "TestAnAnswerShowsNoCommitBeforeThatIsSaved"},
		{"a call without its answer is refused", "!isTask", "false", "TestAHandlerWithoutItsAnswerIsUndoneAndNotBlamed"},
		{"a handler that asks with a deadline goes on", "insists &&", "insists && false &&", "TestADeadlineLetsAHandlerGoOnThoughItsQuestionIsRefused"},
		{"a timer that is refused holds up no other", "!kernel.IsLasting(refusal)", "true", "TestATimerThatIsRefusedHoldsUpNoOther"},
		{"a rehearsed question is no evidence", "isRehearsed(r)", "false", "TestOnlyARealQuestionIsEvidence"},
		{"each run of a trial gets the same answer", "e.To == q.To", "false", "TestAnAppThatAsksInEveryHandlerIsCompared"},
	})
}
