package settle_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/cellops"
)

func TestARestoreListsACellWhoseMailDamageHides(t *testing.T) {
	InWorld(t, Mailer(nil), func(_ *testing.T, w *World) {
		w.Expect(w.Script("a", `INSERT INTO log VALUES ('first')`), "200")
		then := Moment()
		w.Expect(w.Mailing("a", "b extra"), "200")
		w.Expect(w.Mailing("c", "a lost"), "200")
		w.ExpectLog(Archived, "b", "a:extra")
		w.Damage("a")
		w.PlanMail(BackTo(then), "a").Run("unknown a>a 0-0")
		w.ExpectLog(time.Minute, "a", "first c:lost")
	})
}

// c's first letter went to a cell that was deleted so long ago that the target knows nothing of c.
func TestOnlyTheLettersThatADamagedStateHadAreDeliveredAgain(t *testing.T) {
	InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
		w.Expect(w.Mailing("c", "a 1"), "200")
		w.ExpectLog(Archived, "a", "c:1")
		Check(w.Operator.Delete(t.Context(), cellops.Deletion{Cell: "a"}))
		time.Sleep(Forgotten)
		w.Expect(w.Script("a", `INSERT INTO log VALUES ('anew')`), "200")
		then := Moment()
		w.Expect(w.Mailing("c", "a 2"), "200")
		w.ExpectLog(Archived, "a", "anew c:2")
		w.Expect(w.Mailing("c", "a 3"), "200")
		w.ExpectLog(time.Second, "a", "anew c:2 c:3")
		w.Damage("a")
		w.Expect(w.Mailing("c", "a 4"), "200")
		w.PlanMail(BackTo(then), "a").Run("unknown a>a 0-0")
		w.ExpectLog(time.Minute, "a", "anew c:2 c:3 c:4")
	})
}

func TestADamagedCellThatGoesBackWithItsSenderGetsNoUndoneLetter(t *testing.T) {
	InWorld(t, Mailer(nil), func(_ *testing.T, w *World) {
		w.Expect(w.Script("a", `INSERT INTO log VALUES ('first')`), "200")
		w.Expect(w.Script("c", `INSERT INTO log VALUES ('first')`), "200")
		then := Moment()
		w.Expect(w.Mailing("c", "a undone"), "200")
		w.ExpectLog(Archived, "a", "first c:undone")
		w.Damage("a")
		w.PlanMail(BackTo(then), "a", "c").Run("unknown a>a 0-0")
		w.ExpectLog(time.Minute, "a", "first")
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

// b has had a letter, and was deleted so long ago that only its history says so.
func TestDamageToADeletedRecipientsHistoryBringsNoLetterTwice(t *testing.T) {
	run := func(t *testing.T, restored string, spoil func(*spoiltPast)) {
		InWorld(t, Mailer(nil), func(t *testing.T, w *World) {
			past := new(spoiltPast)
			w.Wrap = func(e engine.Engine) engine.Engine { past.Engine = e; return past }
			w.RollOut()
			w.Expect(w.Script("a", `INSERT INTO log VALUES ('made')`), "200")
			w.Expect(w.Script("b", `INSERT INTO log VALUES ('made')`), "200")
			then := Moment()
			w.Expect(w.Mailing("a", "b 1"), "200")
			w.ExpectLog(Archived, "b", "made a:1")
			Check(w.Operator.Delete(t.Context(), cellops.Deletion{Cell: "b"}))
			steps := Must(past.Steps(t.Context(), "b", then))
			past.life = steps[len(steps)-1].Before()
			time.Sleep(Forgotten)
			undo := w.PlanMail(BackTo(then), restored).Run()
			time.Sleep(Archived)

			spoil(past)
			w.PlanMail(undo).Run("unknown a>b 1-1")
			w.ExpectLog(Archived, "b", "")
		})
	}
	for _, restored := range []string{"a", "b"} {
		t.Run(restored+" goes back, and a state is damaged", func(t *testing.T) { run(t, restored, func(p *spoiltPast) { p.state.Store(true) }) })
		t.Run(restored+" goes back, and old steps are lost", func(t *testing.T) { run(t, restored, func(p *spoiltPast) { p.steps.Store(true) }) })
	}
}

// spoiltPast hides the state in which b's first life ended, or the steps that led to it.
type spoiltPast struct {
	engine.Engine
	life         cellops.Position
	state, steps atomic.Bool
}

func (p *spoiltPast) Past(ctx context.Context, cell string, at cellops.Point) (engine.Past, error) {
	if cell == "b" && p.state.Load() && at.Position == p.life {
		return engine.Past{}, record.ErrDamaged
	}
	return p.Engine.Past(ctx, cell, at)
}

func (p *spoiltPast) Steps(ctx context.Context, cell string, since cellops.Point) (cellops.Steps, error) {
	if cell == "b" && p.steps.Load() && since.BeforeRestore > cellops.MaxRestoreID {
		return nil, record.ErrDamaged
	}
	return p.Engine.Steps(ctx, cell, since)
}
