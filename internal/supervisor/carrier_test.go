package supervisor

import (
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/testkit"
)

func TestTheTimeIsCarriedThroughARestartButNotAReboot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, booted := filepath.Join(t.TempDir(), "clock.json"), time.Now()
		open := func(boot string) *carrier {
			wall := func() time.Time { return time.Time{}.Add(time.Since(booted)) } // It must have no part in the time.
			uptime := func() time.Duration { return time.Since(booted) }
			return openCarrier(path, boot, uptime, func() *clock.Calendar { return clock.NewCalendar(clock.System(), wall, slog.New(slog.DiscardHandler)) })
		}
		first := open("one")
		go first.keepSaved(t.Context())
		for _, told := range []struct {
			ahead  time.Duration
			origin int64
		}{{0, 1}, {24 * time.Hour, 1}, {time.Hour, 2}} { // The cluster's clock jumps, and is then reset.
			first.follow(clock.Reading{At: time.Now().Add(told.ahead), Origin: told.origin})
			first.follow(clock.Reading{})
			time.Sleep(time.Hour)
			for _, c := range []*carrier{first, open("one")} {
				if got := testkit.Must(c.tell(t.Context(), struct{}{})); time.Until(got.At) != told.ahead || got.Origin != told.origin {
					t.Errorf("an hour after %+v, it tells %+v", told, got)
				}
			}
		}
		if got := testkit.Must(open("two").tell(t.Context(), struct{}{})); !got.At.IsZero() {
			t.Errorf("after a reboot, it tells %+v", got)
		}
	})
}
