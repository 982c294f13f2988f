package sched_test

import (
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

func TestK5_27ASlowHandlerWithALargeBodyHoldsUpAnotherCellsUpload(t *testing.T) {
	var waits bool
	synctest.Test(t, func(t *testing.T) {
		w, hold := smallNode(t)
		upload := w.Request("other", "/")
		upload.Body = make([]byte, 8e6)
		send(w, upload.Body, "slow")
		done := w.Attempt(upload)
		time.Sleep(5 * time.Second)
		waits = len(done) == 0
		hold.Release()
		w.ExpectFrom(done, "200 n=1.")
	})
	testkit.KnownIssue(t, waits, "that the other upload still waits after 5 s is %v", waits)
}
