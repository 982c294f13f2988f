package cli

import (
	"context"
	"fmt"
	"io"

	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// followQueued is follow for a deploy that has no release yet.
func (w *waiting) followQueued(ctx context.Context, s session, receipt admin.Receipt) error {
	if !w.asked() {
		return say(s, changed{receipt, w.ended(nil)}, "%s: the deploy is queued", receipt.Fleet)
	}
	s.note("The deploy is queued.")
	state := "the deploy is queued"
	return w.until(ctx, s, func() string { return state }, func(ctx context.Context) (err error) {
		if receipt.Release, err = s.AwaitStart(ctx, receipt); err != nil {
			return failWith(s, changed{receipt, w.ended(timedOut(ctx, err))}, err)
		}
		state = fmt.Sprintf("the deploy has become release %d", receipt.Release)
		return w.follow(ctx, s, receipt)
	})
}

// timedOut gives an error the ending that waiting.until will.
func timedOut(ctx context.Context, err error) error {
	if ctx.Err() == context.DeadlineExceeded && admin.EndingOf(err) == "" {
		return admin.EndingTimeout.Because(err)
	}
	return err
}

func printQueued(w io.Writer, q *fleet.QueueStatus) {
	if q != nil {
		fmt.Fprintf(w, "Queued since %s%s: %s%s\n", localTime(q.Since), textIf(q.By != "", " by "+printable(q.By)), printable(q.Cause), textIf(q.Reason != "", "; "+q.Reason))
	}
}
