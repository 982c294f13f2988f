package mail_test

import (
	"context"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/link"
)

func TestANodeReportsMailThatCannotReachItsRecipient(t *testing.T) {
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		first, halves := w.Node, EveryCell[0].Halves()
		order := control.Order{Target: first.Kernel.Name}
		Check(w.Split(t.Context(), control.SplitOrder{Order: order, Ranges: EveryCell}))
		cellIn := func(r keyspace.Range) (name string) {
			for name = "c"; !r.Contains(keyspace.HashOf(name)); name += "c" {
			}
			return name
		}
		from, to := cellIn(halves[0]), cellIn(halves[1])
		moves := w.Start(1)
		moves[0].Ranges = halves[1:]
		Check(first.Handoff(t.Context(), control.HandoffOrder{Order: order, Moves: moves}))
		healed := time.Now().Add(2 * time.Minute)
		first.Sender.Relay = func(_ context.Context, r *link.Request, _ *engine.MovedError) *link.Response {
			if time.Now().Before(healed) {
				return &link.Response{Outcome: link.Refused, Reason: "the cell's node cannot be reached"}
			}
			return <-w.Attempt(r)
		}
		r := w.Mailing(from, to+" hello")
		r.Node = first.Kernel.Name
		first.Do(t.Context(), r)
		if time.Sleep(90 * time.Second); first.Traffic().MailStalled < time.Minute {
			t.Errorf("mail has stalled for %v", first.Traffic().MailStalled)
		}
		if w.ExpectLog(40*time.Second, to, from+":hello"); first.Traffic().MailStalled != 0 {
			t.Errorf("mail has arrived, and has stalled for %v", first.Traffic().MailStalled)
		}
	})
}
