package timers_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/timers"
	"sluice.dev/sluice/internal/testkit"
)

func TestAnIdleNodeFiresEachTimerWithinATick(t *testing.T) {
	fired := make(chan time.Time, 1)
	app := App{
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			Check(sluice.SetTimer(r.Context(), "t", time.Now().Add(testkit.Must(time.ParseDuration(r.URL.Path[1:]))), nil))
		}),
		OnTimer: func(context.Context, string, []byte) error {
			fired <- time.Now()
			return nil
		},
	}
	InWorld(t, app, func(t *testing.T, w *World) {
		for wait := time.Duration(0); wait < 3*time.Second; wait += 130 * time.Millisecond {
			time.Sleep(2*time.Second + wait)
			w.Expect(w.ScriptAt("ada", "/"+wait.String()), "200")
			due := time.Now().Add(wait)
			for len(fired) == 0 {
				time.Sleep(time.Millisecond)
			}
			if late := (<-fired).Sub(due); late > timers.Tick {
				t.Errorf("a timer that was set for %v later fired %v late", wait, late)
			}
		}
	})
}
