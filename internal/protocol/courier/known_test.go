package courier_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/courier"
	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// The window is an hour here, so that only the test's clock can end it.
func TestK5_10ARequestWithAKeyDoesNotOutlastAFailoverOnASlowStore(t *testing.T) {
	t.Parallel()
	const window = time.Hour
	w, machine := newWorld(t), &suspendable{Clock: clock.System()}
	w.Publisher.StoreLatency = func() time.Duration { return 5 * time.Second }
	w.AddFleet("notes")
	w.Lead()
	w.Holder(1, func(_ context.Context, r *link.Request) *link.Response {
		if r.Retried {
			return couriertest.Answer("")
		}
		machine.slept.Add(int64(window + time.Second))
		return &link.Response{Outcome: link.Unknown}
	})
	w.follow()
	w.awaitRoute()
	r := &link.Request{Cell: "a"}
	r.Header = http.Header{"Idempotency-Key": {"k"}}
	p := courier.Patience{Hold: 1, Stretched: time.Hour, Total: time.Hour, Window: window, Clock: machine, Losses: courier.MaxLosses}
	got := w.courier("notes").Deliver(t.Context(), r, p, granted)
	testkit.KnownIssue(t, got.Outcome != link.Answered, "the outcome is %v", got.Outcome)
}
