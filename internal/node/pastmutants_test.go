package node

import "testing"

func TestAnEarlyEndMissesFaultsWithoutEachSafeguard(t *testing.T) {
	failWithout(t, []removal{
		{"a past that lacked room stands for no time", "!to.adopt(slice.sampler)", "!to.adopt(slice.sampler) && false", "TestAPastStandsOnlyForTimeOfWhichNothingIsMissing"},
		{"a busy host is not hurried", "load == hostcpu.Busy", "false", "TestOnlyAHostThatIsNotBusyEndsItsSamplingSooner"},
		{"no early end while goroutines linger", "lingers ||", "lingers && false ||", "TestARoundDoesNotEndEarlyWhileAGoroutineOfATrialRuns"},
		{"no doze over a timer", "== 0", ">= 0", "TestAnIdleNodeFiresEachTimerWithinATick"},
	})
}
