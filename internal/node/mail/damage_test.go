package mail_test

import (
	"sync/atomic"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// Only the lost bytes knew that the letter had arrived, so it must come as one that had not.
func TestALetterThatStillWaitsReachesACellThatWasDeletedWhileDamaged(t *testing.T) {
	var closed atomic.Bool
	InWorld(t, Gated(&closed), func(t *testing.T, w *World) {
		closed.Store(true)
		w.Expect(w.Mailing("a", "sound 1", "damaged 1"), "200")
		unconfirmed := w.RawFile("a")
		closed.Store(false)
		w.ExpectLog(time.Minute, "sound", "a:1")
		w.ExpectLog(0, "damaged", "a:1")
		w.Damage("damaged")
		for _, cell := range []string{"sound", "damaged"} {
			Check(w.Operator.Delete(t.Context(), cellops.Deletion{Cell: cell}))
		}
		goBack(w, "a", unconfirmed)
		w.ExpectLog(time.Minute, "sound", "")
		w.ExpectLog(0, "damaged", "a:1")
	})
}
