package rollout

import (
	"fmt"
	"time"

	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// PausedByOperator is the reason for which not_paused is closed.
type PausedByOperator struct{}

func (PausedByOperator) String() string { return "an operator has paused the rollout" }

// judged quotes the judge: a verdict, or a finding that may become one.
type judged struct{ finding string }

func (r judged) String() string { return r.finding }

// The reasons to stay at a stop.
type (
	watching struct {
		stop fleet.Stage
		left time.Duration
	}
	unpromoted struct{ stop fleet.Stage }
	// checkSilent quotes the failure of a check that gave no answer.
	checkSilent   struct{ failure string }
	checkFailed   struct{ failure string }
	checksAwaited struct{}
)

func (r watching) String() string {
	return fmt.Sprintf("watching %s for another %s", stopName(r.stop), seconds(r.left))
}

func (r unpromoted) String() string  { return stopName(r.stop) + " waits for an operator to promote it" }
func (r checkSilent) String() string { return r.failure }
func (r checkFailed) String() string { return r.failure + ", and is being asked again" }
func (checksAwaited) String() string { return "waiting for the answers" }

// The evidence that a release may lack, and its rest for that.
type (
	fewRequests struct{ had, needed uint64 }
	unseenWork  struct{ series string }
	costly      struct{ cost judge.Cost }
	resting     struct {
		lack  wait.Reason
		share float64
		left  time.Duration
	}
)

func (r fewRequests) String() string {
	return fmt.Sprintf("it has had %d of the %d requests needed to judge it", r.had, r.needed)
}

func (r unseenWork) String() string { return "it has had no " + r.series }

func (r costly) String() string {
	return fmt.Sprintf("a call takes about %s of processor, against %s before", r.cost.New, r.cost.Old)
}

func (r resting) String() string {
	return fmt.Sprintf("%s; it stays on %s%% of the cells for another %s", r.lack, percent(r.share), seconds(r.left))
}

// The reasons for which the Allowance has no room for a step.
type (
	shareUsed     struct{ release int }
	partedFirst   struct{}
	rangeTooLarge struct{ share float64 }
)

func (r shareUsed) String() string {
	return fmt.Sprintf("release %d has all the cells that it may have for now", r.release)
}

func (partedFirst) String() string {
	return "the rest of the node that has moved in part goes first"
}

func (r rangeTooLarge) String() string {
	return fmt.Sprintf("the next range is more than the %.2g%% of the cells that may move now", 100*r.share)
}

// The reasons for which a release's migrations are not admitted yet.
type (
	migrationsRefused struct{ objection string }
	migrationsUntried struct{ node string }
)

func (r migrationsRefused) String() string { return r.objection }
func (r migrationsUntried) String() string {
	return r.node + " is trying its migrations on an empty database"
}

// The reasons for which a rollout that has moved every cell has not ended.
type (
	finishingTasks struct{ node string }
	exiting        struct{ node string }
)

func (r finishingTasks) String() string { return "waiting for " + r.node + " to finish its tasks" }
func (r exiting) String() string        { return "waiting for " + r.node + " to exit" }

// percent has two digits, unless the share is everything.
func percent(share float64) string {
	if share > 0.99 {
		return "100"
	}
	return fmt.Sprintf("%.2g", 100*share)
}

func seconds(left time.Duration) time.Duration { return left.Truncate(time.Second) + time.Second }
