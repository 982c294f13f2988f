package tasks_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/engine"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/link"
)

func TestATaskOutlastsAnOverloadOfTheNodeThatItsCellHasLeft(t *testing.T) {
	InWorld(t, Starter(Thinking("a", "b")), func(t *testing.T, w *World) {
		w.Link()
		w.Expect(w.Request("x", "/start"), "200")
		time.Sleep(time.Second)
		first := w.Node
		w.RollOut()
		release := useUp(first.Kernel.Scheduler.Memory) // It now refuses all work.
		time.Sleep(30 * time.Second)
		release()
		w.ExpectLog(time.Minute, "x", "a@1 b@2 t=done@2")
	}, WithGrace)
}

// A link reads a long body only once the cell's earlier ones are done with.
func TestATaskOutlastsTheWaitOfItsLongResult(t *testing.T) {
	long := func(context.Context) ([]byte, error) {
		time.Sleep(10 * time.Second)
		return nil, errors.New(strings.Repeat("x", 100<<10))
	}
	InWorld(t, Starter(long), func(t *testing.T, w *World) {
		w.Link()
		relay, roomAt := w.Sender.Relay, time.Now().Add(75*time.Second) // That is after its grace.
		w.Sender.Relay = func(ctx context.Context, r *link.Request, moved *engine.MovedError) *link.Response {
			if len(r.Body) > 64<<10 && time.Now().Before(roomAt) {
				time.Sleep(5 * time.Second)
				return &link.Response{Outcome: link.Refused}
			}
			return relay(ctx, r, moved)
		}
		w.Expect(w.Request("x", "/start"), "200")
		w.RollOut()
		time.Sleep(2 * time.Minute)
		w.Expect(w.Script("x", `SELECT substr(text, 1, 6) FROM log`), "200 t=xxxx.")
	}, WithGrace)
}

// useUp reserves all of a budget, once nothing else is about to give any back.
func useUp(b *sched.Budget) (release func()) {
	synctest.Wait()
	var all []*sched.Reservation
	for b.Used() < b.Limit() {
		r := b.Reserve()
		Check(r.Grow(min(b.Limit()-b.Used(), 1<<20)))
		all = append(all, r)
	}
	return func() {
		for _, r := range all {
			r.Release()
		}
	}
}

func TestARetiredNodeDoesNotWaitForTheBacklogOfTheNodeThatHasItsTasksResult(t *testing.T) {
	InWorld(t, Starter(Thinking("a")), func(t *testing.T, w *World) {
		w.Link()
		w.Expect(w.Request("x", "/start"), "200")
		time.Sleep(time.Second)
		first := w.Node
		w.RollOut()
		leave := fillBacklog(t, w.Kernel.Scheduler)
		time.Sleep(25 * time.Second)
		if count := first.Features.Roster.Count(); count != 0 {
			t.Errorf("the retired node still waits for %d tasks", count)
		}
		leave()
		w.ExpectLog(time.Minute, "x", "a@1 t=done@2")
	}, WithGrace)
}

// fillBacklog has as many jobs active as may be, of those that are no requests.
func fillBacklog(t *testing.T, s *sched.Scheduler) (leave func()) {
	ctx, leave := context.WithCancel(t.Context())
	for i := range s.Gate.Most() {
		go func() {
			turn, err := s.Enter(ctx, sched.Due, fmt.Sprint("busy-", i), 0)
			if err == nil {
				<-ctx.Done()
				turn.Leave()
			}
		}()
	}
	return leave
}
