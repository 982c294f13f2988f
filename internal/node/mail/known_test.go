package mail_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/mail"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/testkit"
)

func TestK5_12ALettersNextTryIsLateAfterAMoveToAClockThatIsBehind(t *testing.T) {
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
	testkit.KnownIssue(t, !arrived.Load(), "that the letter has arrived after two minutes is %v", arrived.Load())
}
