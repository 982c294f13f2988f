package mail_test

import (
	"sync/atomic"
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/testkit"
)

func TestK1_10ADamagedCellThatIsDeletedGetsNoLetterTwice(t *testing.T) {
	var closed atomic.Bool
	var got string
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
		got = Describe(w.Expect(w.Script("damaged", `SELECT count(*) FROM log`), "200"))
	})
	testkit.KnownIssue(t, got != "200 0.", "the count of letters that it has had again is answered with %q", got)
}
