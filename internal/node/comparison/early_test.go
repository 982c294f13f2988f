package comparison_test

import (
	"fmt"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
)

func TestARoundThatHasHadEnoughEndsOnceEveryShapeIsTried(t *testing.T) {
	th := quietShop(t, "")
	for i := range 5 {
		send(th, "GET", "ada", fmt.Sprint("/summary?p", i), "guest")
	}
	order, _ := orderFor(th, "", "")
	order.Enough = time.Nanosecond
	found := await(th, order, func(found *control.Comparison) bool { return !found.Comparing })
	if len(found.Owed)+len(found.Hurried) > 0 || found.Broken || found.Findings["GET /summary"].Compared < 6 {
		t.Errorf("got %+v", found)
	}
}

func TestARoundDoesNotEndEarlyWhileAGoroutineOfATrialRuns(t *testing.T) {
	th := quietShop(t, "")
	order, _ := orderFor(th, "", "leaks")
	order.Enough = time.Nanosecond
	order.For = 4 * time.Second
	began := time.Now()
	await(th, order, func(found *control.Comparison) bool { return !found.Comparing })
	if took := time.Since(began); took < order.For/2 { // A slow start may take up to half of a round's time.
		t.Errorf("it ended after %v", took)
	}
}
