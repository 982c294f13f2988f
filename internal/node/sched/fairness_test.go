package sched_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/celldb/timerdb"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// As in classes_test.go, a handler that sleeps stands for one that computes.

// withTimersAndMail is withTimers, where /mail also sends a letter to the cell "recipient". Each letter takes so long.
func withTimersAndMail(eachTimer, eachLetter time.Duration, fired, taken *atomic.Int64) App {
	app := withTimers(eachTimer, fired)
	others := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/mail" {
			others.ServeHTTP(w, r)
			return
		}
		call := From(r.Context())
		Check(call.Mail("recipient-of-"+call.Cell, nil))
	})
	app.OnMail = func(context.Context, string, []byte) error {
		time.Sleep(eachLetter)
		taken.Add(1)
		return nil
	}
	return app
}

func TestALetterDoesNotWaitForABurstOfTimersToEnd(t *testing.T) {
	testkit.Slow(t)
	const timers, each = 300, 400 * time.Millisecond
	var fired, taken atomic.Int64
	InWorld(t, withTimersAndMail(each, 0, &fired, &taken), func(t *testing.T, w *World) {
		settle(t)
		w.Kernel.Scheduler.Gate.Resize(2, 2)
		setTimers(w, timers)
		time.Sleep(time.Second)
		w.Expect(w.Request("sender", "/mail"), "200")
		began := time.Now()
		for taken.Load() == 0 && time.Since(began) < time.Hour {
			time.Sleep(each)
		}
		if took := time.Since(began); took > 5*each {
			t.Errorf("the letter took %v, and %d of %d timers came first", took, fired.Load(), timers)
		}
		time.Sleep(timers * each)
		if fired.Load() != timers {
			t.Errorf("%d of %d timers have fired", fired.Load(), timers)
		}
	})
}

func TestATimerDoesNotWaitForABurstOfMailToEnd(t *testing.T) {
	const letters, each = 200, 100 * time.Millisecond
	var fired, taken atomic.Int64
	InWorld(t, withTimersAndMail(0, each, &fired, &taken), func(t *testing.T, w *World) {
		settle(t)
		w.Kernel.Scheduler.Gate.Resize(2, 2)
		due := nextMinute()
		w.Expect(w.Request("alarm", "/timer"), "200")
		time.Sleep(time.Until(due) - time.Second/2)
		for i := range letters {
			w.Attempt(w.Request(fmt.Sprint(i), "/mail"))
		}
		time.Sleep(time.Until(due) + 5*each)
		if fired.Load() != 1 {
			t.Errorf("the timer has not fired, and %d of %d letters are taken", taken.Load(), letters)
		}
		time.Sleep(2 * letters * each)
		if taken.Load() != letters {
			t.Errorf("%d of %d letters are taken", taken.Load(), letters)
		}
	})
}

func TestOneCellsTimersGetTheirShareWhileRequestsOverloadTheNode(t *testing.T) {
	besideTimers(t, func(t *testing.T, w *World, length time.Duration) {
		got := sendEvery(w, 3*time.Millisecond, length, func(i int) *link.Request { return w.Request(fmt.Sprint("other-", i%500), "/brief") })
		if t.Logf("the requests got %+v", got); got.refused == 0 {
			t.Error("none was refused")
		}
	})
}

// Clients that wait for their answers keep the line long, and yet cause no flood that would shorten it.
func TestOneCellsTimersGetTheirShareBehindALongLineOfRequests(t *testing.T) {
	besideTimers(t, func(_ *testing.T, w *World, length time.Duration) {
		var clients sync.WaitGroup
		for i := range 100 {
			clients.Go(func() {
				for began := time.Now(); time.Since(began) < length; {
					w.Expect(w.Request(fmt.Sprint("other-", i), "/brief"), "200")
				}
			})
		}
		clients.Wait()
	})
}

// besideTimers checks the share of a place that one cell's timers get while send keeps the node busy.
func besideTimers(t *testing.T, send func(t *testing.T, w *World, length time.Duration)) {
	testkit.Slow(t)
	const timers, each, length = 100, 20 * time.Millisecond, 8 * time.Second
	var fired atomic.Int64
	app := withTimers(each, &fired)
	others := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/timers" {
			others.ServeHTTP(w, r)
			return
		}
		for i := range timers {
			Check(timerdb.Of(From(r.Context()).DB).Set(timerdb.Timer{Name: fmt.Sprint(i), Due: time.Now().Add(2 * time.Second).UnixMilli()}))
		}
	})
	InWorld(t, app, func(t *testing.T, w *World) {
		settle(t)
		w.Kernel.Scheduler.Gate.Resize(2, 2)
		w.Expect(w.Request("alarms", "/timers"), "200")
		var meanwhile atomic.Int64
		time.AfterFunc(2*time.Second+length, func() { meanwhile.Store(fired.Load()) })
		send(t, w, length+3*time.Second)
		share := float64(meanwhile.Load()) * each.Seconds() / length.Seconds()
		if t.Logf("timers had %.3f of a place", share); share < 0.05 || share > 0.25 {
			t.Error("that is not their share")
		}
	})
}
