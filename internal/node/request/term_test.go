package request_test

import (
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine/nodelog"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/link"
)

// stopped is the window of a gateway whose clocks stand still.
type stopped struct{}

func (stopped) Left() time.Duration { return link.RetryWindow }

// dated returns a request as such a gateway would send it.
func dated(w *World, path string) *link.Request {
	r := w.Request("a", path)
	r.Window = stopped{}
	r.AskAge()
	age, told := (<-w.Attempt(r)).ToldAge()
	if !told {
		w.T.Fatal("the node has told no age")
	}
	r.Date(age)
	return r
}

func TestAFrozenGatewaysRetryRunsNothingTwice(t *testing.T) {
	if nodelog.AgeEvery > link.AgeSetback {
		t.Fatal("a crash can set an age back by more than a record is kept for")
	}
	for name, move := range map[string]func(*World){"stay": func(*World) {}, "rollout": (*World).RollOut, "crash": (*World).Crash} {
		for pause := time.Duration(0); pause < 2*link.IDLifetime; pause += 7 * time.Second {
			t.Run(name+" after "+pause.String(), func(t *testing.T) {
				InWorld(t, Counter(nil), func(t *testing.T, w *World) {
					r := dated(w, "/")
					w.Expect(r, "200 n=1.")
					time.Sleep(pause)
					w.Expect(w.Request("a", "/"), "200 n=2.") // A write is when expired answers are dropped.
					move(w)
					got := <-w.Attempt(Retried(r))
					if replayed := Describe(got) == "200 n=1."; !replayed && (got.Outcome != link.Refused || pause < link.RetryWindow) {
						t.Errorf("after %v the retry got %q", pause, Describe(got))
					}
					w.Expect(w.Request("a", "/read"), "200 n=2.")
				})
			})
		}
	}
}

func TestAnAttemptThatWaitsPastItsTermDoesNotRun(t *testing.T) {
	slow := func(http.ResponseWriter, *http.Request) { time.Sleep(3 * time.Second) }
	InWorld(t, Counter(map[string]http.HandlerFunc{"/slow": slow}), func(t *testing.T, w *World) {
		r := Retried(dated(w, "/"))
		time.Sleep(link.RetryWindow - 2*time.Second)
		ahead := w.Attempt(w.Request("a", "/slow"))
		time.Sleep(time.Second)
		if got := <-w.Attempt(r); got.Outcome != link.Refused {
			t.Errorf("got %q", Describe(got))
		}
		w.ExpectFrom(ahead, "200 n=1.")
	})
}

func TestAMoveSaysWhetherAKeyWasFree(t *testing.T) {
	hold := NewHoldUp(t)
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{"/hold": hold.Serve}))
	first, second := Keyed(dated(w, "/hold"), "first"), Keyed(dated(w, "/"), "second")
	begun := w.Attempt(first)
	hold.Await(t, 1)
	waiting := w.Attempt(second)
	Eventually(t, "the second has arrived", func() bool { return w.Nodes[0].Admission.Counts.UsersArrived.Load() == 2 })
	w.RollOut()
	if !w.ExpectFrom(begun, "moved").HasFreeKey() || w.ExpectFrom(waiting, "moved").HasFreeKey() {
		t.Error("only the attempt that has begun has seen its key")
	}
	hold.Release()
}
