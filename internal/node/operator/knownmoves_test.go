package operator_test

import (
	"net/http"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestKN6ABackupFromBeforeAMoveServesInNoNewFleet(t *testing.T) {
	var got *link.Response
	InWorld(t, Counter(nil), func(t *testing.T, w *World) {
		east, west := ends(w)
		w.Expect(w.Request("a", "/"), "200 n=1.")
		parcel, spool := backupOf(w, "a")
		Check(east.MoveTo(west).Run(t.Context()))
		rescued := w.Elsewhere()
		Check(rescued.Backups.PutBack(t.Context(), parcel, spool, cellops.WriteTerms{Key: "1"}))
		got = <-rescued.Attempt(rescued.Request("a", "/"))
	})
	testkit.KnownIssue(t, got.Status == http.StatusOK, "beside the new place, the restored fleet answers %s", Describe(got))
}

func TestKN25ALetterToAMovedCellDoesNotWaitForEver(t *testing.T) {
	var sender string
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		east, west := ends(w)
		w.Expect(w.Mailing("b", "a 1"), "200")
		w.ExpectLog(time.Second, "a", "b:1")
		Check(east.MoveTo(west).Run(t.Context()))
		w.Expect(w.Mailing("b", "a 2"), "200")
		time.Sleep(time.Minute)
		sender = Must(w.Operator.Mover.SenderTo(t.Context(), "a"))
	})
	testkit.KnownIssue(t, sender != "", "the letter still waits in %q", sender)
}
