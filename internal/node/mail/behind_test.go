package mail_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/mail"
	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestALettersNextTryIsNotLateAfterAMoveToAClockThatIsBehind(t *testing.T) {
	var mended, arrived atomic.Bool
	InWorld(t, Mailer(func(context.Context, string) error {
		if !mended.Load() {
			return errors.New("not now")
		}
		arrived.Store(true)
		return nil
	}), func(_ *testing.T, w *World) {
		w.TellTime()
		w.Expect(w.Mailing("a", "b 1"), "200")
		time.Sleep(mail.Recheck / 2)
		w.WallAhead.Store(int64(-time.Hour))
		w.RollOut()
		mended.Store(true)
		for range 120 {
			w.TellTime()
			time.Sleep(time.Second)
		}
	})
	if !arrived.Load() {
		t.Error("the letter has not arrived after two minutes")
	}
}
