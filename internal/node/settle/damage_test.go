package settle_test

import (
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestARestoreListsACellWhoseMailDamageHides(t *testing.T) {
	InWorld(t, Mailer(nil), func(_ *testing.T, w *World) {
		w.Expect(w.Script("a", `INSERT INTO log VALUES ('first')`), "200")
		then := Moment()
		w.Expect(w.Mailing("a", "b extra"), "200")
		w.Expect(w.Mailing("c", "a missing"), "200")
		w.ExpectLog(Archived, "b", "a:extra")
		w.Damage("a")
		w.PlanMail(BackTo(then), "a").Run("unknown a>a 0-0")
		w.ExpectLog(time.Second, "a", "first")
	})
}

func TestADamagedCellOfAnAppWithoutMailIsNotListed(t *testing.T) {
	InWorld(t, Counter(nil), func(_ *testing.T, w *World) {
		w.Expect(w.Request("a", "/"), "200 n=1.")
		then := Moment()
		w.Expect(w.Request("a", "/"), "200 n=2.")
		w.Damage("a")
		w.PlanMail(BackTo(then), "a").Run()
		w.Expect(w.Request("a", "/read"), "200 n=1.")
	})
}

func TestAnUndoneLetterToADamagedCellIsListed(t *testing.T) {
	InWorld(t, Mailer(nil), func(_ *testing.T, w *World) {
		w.Expect(w.Mailing("a", "b kept"), "200")
		w.ExpectLog(Archived, "b", "a:kept")
		then := Moment()
		w.Expect(w.Mailing("a", "b extra"), "200")
		w.ExpectLog(Archived, "b", "a:kept a:extra")
		w.Damage("b")
		w.PlanMail(BackTo(then), "a").Run("unknown a>b 2-2")
	})
}
