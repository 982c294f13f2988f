package mail_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/link"
)

func TestALetterThatABadReleaseNeverTriedDoesNotCountAgainstItsFix(t *testing.T) {
	var closed atomic.Bool
	var blamed uint64
	InWorld(t, Gated(&closed), func(t *testing.T, w *World) {
		old, senders, to := w.Node, keyspace.At(keyspace.HashOf("a"), 1), "b"
		for senders.Contains(keyspace.HashOf(to)) {
			to += "b"
		}
		Check(w.Split(t.Context(), control.SplitOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: EveryCell}))
		moveSenderTo := func(release int, relay func(context.Context, *link.Request, *engine.MovedError) *link.Response) {
			from := w.Node
			moves := w.Start(release)
			w.Sender.Relay, moves[0].Ranges = relay, []keyspace.Range{senders}
			Check(from.Handoff(t.Context(), control.HandoffOrder{Order: control.Order{Target: from.Kernel.Name}, Moves: moves}))
		}
		w.Expect(w.Mailing("a", to+" 1"), "200")
		w.ExpectLog(time.Minute, to, "a:1")
		closed.Store(true)
		moveSenderTo(2, func(ctx context.Context, _ *link.Request, _ *engine.MovedError) *link.Response {
			<-ctx.Done() // The letter never leaves.
			return &link.Response{Outcome: link.Refused}
		})
		w.Expect(w.Mailing("a", to+" 2"), "200")
		moveSenderTo(3, func(ctx context.Context, r *link.Request, _ *engine.MovedError) *link.Response {
			r.Node = old.Kernel.Name
			return old.Do(ctx, r)
		})
		time.Sleep(time.Minute)
		w.Node = old
		for _, s := range w.Series() {
			if s.SentBy() == 3 {
				blamed += s.Faults[evidence.Failed].Hits
			}
		}
	})
	if blamed > 0 {
		t.Errorf("release 3 has posted nothing, and is blamed for %d letters", blamed)
	}
}
