package sockets_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/node/celldb/socketdb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/kernel"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestSocketLife(t *testing.T) {
	w := NewWorld(t, Chat())
	send := func(id string, seq uint64, text string) *link.Request {
		return w.Step("a", "", link.Socket{Op: link.SocketSend, ID: id, Seq: seq}, text)
	}
	open := w.Handshake("a", "/accept", "x")
	w.Expect(open, "101 ")
	w.Expect(Retried(open), "101 ")
	w.Say("a", "before y")
	w.Open("a", "y")
	w.Expect(send("x", 1, "for x"), "200 ")
	w.Crash()
	w.Expect(send("x", 1, "for x"), "200 ")
	w.Say("a", "for all")
	w.ExpectMessages("a", "x", 0, "before y", "for x", "for all")
	x := w.ExpectMessages("a", "x", 0, "before y", "for x", "for all") // The gateway lost the first answer.
	y := w.ExpectMessages("a", "y", 0, "for all")

	parked := w.Attempt(w.Poll("a", "x", x))
	w.RollOut()
	w.ExpectFrom(parked, "moved")
	w.Expect(send("y", 1, "bad"), "200 ")
	w.Expect(send("y", 2, "too late"), "200 ")
	w.Say("a", "last")
	w.ExpectMessages("a", "y", y, "close 1011")
	w.ExpectMessages("a", "x", x, "last")

	closing := w.Step("a", "", link.Socket{Op: link.SocketClose, ID: "y"}, "")
	w.Expect(closing, "200 ")
	w.Expect(closing, "410 ")
	w.Expect(w.Poll("a", "y", y), "410 ")
	w.Expect(w.Request("a", "/read"), "200 n=7.") // Two opens, three broadcasts, a message and a close.
}

func TestSocketEventsOutlastABadMigration(t *testing.T) {
	w := NewWorld(t, Chat())
	w.Open("a", "x")
	events := []*link.Request{
		w.Step("a", "", link.Socket{Op: link.SocketSend, ID: "x", Seq: 1}, "hello"),
		w.Step("a", "", link.Socket{Op: link.SocketClose, ID: "x"}, ""),
	}
	for _, release := range []struct {
		migrations []string
		want       string
	}{{append(Chat().Migrations, `nonsense`), "refused: migration 2"}, {Chat().Migrations, "200 "}} {
		w.App.Migrations = release.migrations
		w.RollOut()
		for _, event := range events {
			w.Expect(event, release.want)
		}
	}
	w.Expect(w.Request("a", "/read"), "200 n=3.")
}

func TestHandshakesThatAreRefused(t *testing.T) {
	app := Chat()
	app.AllowOrigin = func(origin string) bool { return origin == "https://friend.test" }
	w := NewWorld(t, app, func(l *launch.Limits) { l.Sockets = 2 })
	w.Expect(w.Handshake("a", "/reject", "x"), "403 ")
	w.Expect(w.Poll("a", "x", 0), "410 ")
	for origin, want := range map[string]string{"https://stranger.test": "403 ", "null": "403 "} {
		r := w.Handshake("a", "/accept", origin)
		r.Header.Set("Origin", origin)
		w.Expect(r, want)
	}
	for _, origin := range []string{"https://friend.test", "http://app.localhost"} {
		r := w.Handshake("a", "/accept", origin)
		r.Header.Set("Origin", origin)
		w.Expect(r, "101 ")
	}
	Eventually(t, "the sockets are counted", func() bool { return w.Traffic().Sockets == 2 })
	w.Expect(w.Handshake("b", "/accept", "third"), "refused: the node is overloaded: it has its limit of 2 sockets")
}

func TestReattachingWritesNothing(t *testing.T) {
	const sockets = 2000
	w := NewWorld(t, Chat())
	for i := range sockets {
		w.Open(fmt.Sprint(i%4), fmt.Sprint(i))
	}
	w.RollOut()
	before := w.Commits("0")
	var polls []<-chan *link.Response
	for i := range sockets {
		polls = append(polls, w.Attempt(w.Poll(fmt.Sprint(i%4), fmt.Sprint(i), 0)))
	}
	Eventually(t, "all are attached", func() bool { return w.Traffic().Sockets == sockets })
	if w.Commits("0") != before || w.Traffic().Requests != 0 {
		t.Error("attaching wrote to the cell, or ran the app")
	}
	for cell := range 4 {
		w.Say(fmt.Sprint(cell), fmt.Sprint("news ", cell))
	}
	for i, done := range polls {
		if m := w.ExpectFrom(done, "200 ").Messages; len(m) != 1 || string(m[0].Data) != fmt.Sprint("news ", i%4) {
			t.Fatalf("socket %d got %v", i, m)
		}
	}
}

func TestSlowReaderIsDroppedAndBlocksNobody(t *testing.T) {
	w := NewWorld(t, Chat(), func(l *launch.Limits) { l.CellBytes = 1 << 20 })
	w.Open("a", "slow")
	w.Open("a", "quick")
	var quick uint64
	for i := range 300 {
		text := fmt.Sprint(i, strings.Repeat("x", 10_000))
		w.Say("a", text)
		quick = w.ExpectMessages("a", "quick", quick, text)
	}
	w.Expect(w.Poll("a", "slow", 0), "410 ")
}

func TestOtherSocketsMessagesDoNotPutAClientBehind(t *testing.T) {
	const clients = 70
	app := Counter(map[string]http.HandlerFunc{"/accept": Accept, "/each": func(_ http.ResponseWriter, r *http.Request) {
		db := From(r.Context()).DB
		Check(socketdb.OutboxOf(db).Send(socketdb.Message{Data: []byte("to all")}))
		for i := range clients {
			Check(socketdb.OutboxOf(db).Send(socketdb.Message{Socket: fmt.Sprint(i), Data: make([]byte, link.BatchBytes)}))
		}
	}})
	InWorld(t, app, func(t *testing.T, w *World) {
		for i := range clients {
			w.Open("a", fmt.Sprint(i))
		}
		w.Expect(w.Request("a", "/each"), "200 ")
		time.Sleep(time.Minute) // The hub's own trim spares them too.
		for _, id := range []string{"0", "3"} {
			w.ExpectMessages("a", id, 0, "to all", string(make([]byte, link.BatchBytes)))
		}
	})
}

func TestSocketsOfADeadGatewayAreCollected(t *testing.T) {
	w := NewWorld(t, Chat())
	w.Open("a", "orphan")
	w.Open("a", "alive")
	w.Crash()
	w.Features.Hubs.OrphanAfter = 300 * time.Millisecond
	alive := w.Attempt(w.Poll("a", "alive", 0))
	Eventually(t, "OnClose has run", func() bool { return Describe(<-w.Attempt(w.Request("a", "/read"))) == "200 n=3." })
	w.Expect(w.Poll("a", "orphan", 0), "410 ")
	w.Say("a", "still here")
	w.ExpectFrom(alive, "200 ")
	Eventually(t, "the other is collected too, and the hub with it", func() bool { return !w.Features.Hubs.Has("a") })
	w.Expect(w.Request("a", "/read"), "200 n=5.")
}

func TestSocketsAndTimersOutliveASplit(t *testing.T) {
	app := Chat()
	talk := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		Check(timerdb.Of(From(r.Context()).DB).Set(timerdb.Timer{Name: "t", Due: time.Now().Add(time.Minute).UnixMilli()}))
		talk.ServeHTTP(w, r)
	})
	app.OnTimer = func(ctx context.Context, _ string, _ []byte) error {
		return socketdb.OutboxOf(From(ctx).DB).Send(socketdb.Message{Data: []byte("rang")})
	}
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, app)
		parked := map[string]<-chan *link.Response{}
		for cell := range strings.SplitSeq("abcdefgh", "") {
			w.Open(cell, "s")
			parked[cell] = w.Attempt(w.Poll(cell, "s", 0))
		}
		synctest.Wait()
		Check(w.Split(t.Context(), control.SplitOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: EveryCell}))
		time.Sleep(time.Minute + time.Second)
		for cell, done := range parked {
			if response := <-done; response.Outcome != link.Moved && len(response.Messages) != 1 {
				t.Errorf("the poll of %s got %s", cell, Describe(response))
			}
			w.Say(cell, "end")
			w.ExpectMessages(cell, "s", 0, "rang", "end")
		}
	})
}

func TestOnCloseWaitsForAReleaseThatHasIt(t *testing.T) {
	w := NewWorld(t, Chat())
	w.Open("a", "owed")
	w.App.OnClose = nil
	w.RollOut()
	w.Open("a", "not owed")
	for _, id := range []string{"owed", "not owed"} {
		w.Expect(w.Step("a", "", link.Socket{Op: link.SocketClose, ID: id}, ""), "200 ")
	}
	Eventually(t, "the cell has no hub", func() bool { return !w.Features.Hubs.Has("a") })
	w.App = Chat()
	w.RollOut()
	w.Expect(w.Request("a", "/read"), "200 ")
	Eventually(t, "the cell has no hub", func() bool { return !w.Features.Hubs.Has("a") })
	w.Expect(w.Request("a", "/read"), "200 n=3.")
}

func TestAStalledSocketDoesNotFillItsCell(t *testing.T) {
	app := Chat()
	app.Migrations = append(app.Migrations, `CREATE TABLE ballast AS SELECT zeroblob(700000)`)
	w := NewWorld(t, app, func(l *launch.Limits) { l.CellBytes = 1 << 20 })
	w.Open("a", "stalled")
	for range 100 {
		w.Say("a", strings.Repeat("x", 10_000))
	}
}

func TestAnIdleOutboxIsEmptied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, Chat())
		w.Open("a", "x")
		text := strings.Repeat("x", 100_000)
		for range 10 {
			w.Say("a", text)
		}
		w.Attempt(w.Poll("a", "x", w.ExpectMessages("a", "x", 0, slices.Repeat([]string{text}, 10)...)))
		time.Sleep(time.Minute)
		kept := Must(kernel.Transact(t.Context(), w.Kernel, sched.Request, "a", kernel.Job[[]socketdb.Message]{Run: func(c *kernel.Call) ([]socketdb.Message, error) {
			return socketdb.OutboxOf(c.DB).After(0, 1<<30)
		}}))
		if len(kept) != 1 {
			t.Errorf("%d messages are kept, want the last", len(kept))
		}
	})
}

func TestOneCellCannotTakeAllOfANodesSockets(t *testing.T) {
	w := NewWorld(t, Chat(), func(l *launch.Limits) { l.Sockets = 256 })
	for i := 0; (<-w.Attempt(w.Handshake("a", "/accept", fmt.Sprint(i)))).Outcome == link.Answered; i++ {
		Eventually(t, "the socket is counted", func() bool { return w.Traffic().Sockets == i+1 })
	}
	w.Open("b", "x")
}

func TestASocketThatStillSendsIsNoOrphan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, Chat())
		w.Open("a", "x")
		for seq := range uint64(10) {
			time.Sleep(w.Features.Hubs.OrphanAfter / 2)
			w.Expect(w.Step("a", "", link.Socket{Op: link.SocketSend, ID: "x", Seq: seq + 1}, "hello"), "200 ")
		}
	})
}

func TestOnCloseRunsInAnIdleCellThatMovedAfterItsGatewayDied(t *testing.T) {
	testkit.Slow(t)
	for name, move := range map[string]func(*World){"rollout": (*World).RollOut, "crash": (*World).Crash} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var closed, fired atomic.Int32
				app := Counter(map[string]http.HandlerFunc{
					"/accept": Accept,
					"/timer":  func(_ http.ResponseWriter, r *http.Request) { SetTimer(r.Context(), time.Hour) },
				})
				app.OnClose = func(context.Context, string) error { closed.Add(1); return nil }
				app.OnTimer = func(context.Context, string, []byte) error { fired.Add(1); return nil }
				w := NewWorld(t, app)
				w.Open("plain", "x")
				w.Open("timed", "y")
				w.Expect(w.Request("timed", "/timer"), "200 ")
				due := time.Now().Add(time.Hour)
				move(w)
				time.Sleep(3 * time.Minute)
				if closed.Load() != 2 || len(w.OwingClose()) > 0 || w.Info("plain").Wake != 0 {
					t.Errorf("OnClose ran %d times, and %q are still marked", closed.Load(), w.OwingClose())
				}
				// A mark brings no timer forward.
				w.Open("timed", "z")
				w.Attempt(w.Poll("timed", "z", 0))
				time.Sleep(time.Until(due) - time.Second)
				early := fired.Load()
				if time.Sleep(2 * time.Second); early != 0 || fired.Load() != 1 {
					t.Errorf("the timer fired %d times early, and %d in all", early, fired.Load())
				}
			})
		})
	}
}

func closeCounter(closed *atomic.Int32) App {
	app := Counter(map[string]http.HandlerFunc{"/accept": Accept})
	app.OnClose = func(context.Context, string) error { closed.Add(1); return nil }
	return app
}

func TestAMoveDoesNotBeginTheWaitForADeadGatewayAgain(t *testing.T) {
	for _, after := range []time.Duration{25 * time.Second, time.Minute, 105 * time.Second, 130 * time.Second} {
		for name, move := range map[string]func(*World){"rollout": (*World).RollOut, "crash": (*World).Crash} {
			t.Run(name+" after "+after.String(), func(t *testing.T) {
				var closed atomic.Int32
				InWorld(t, closeCounter(&closed), func(t *testing.T, w *World) {
					w.Open("a", "x")
					died := time.Now()
					time.Sleep(after)
					move(w)
					if time.Sleep(time.Until(died.Add(115 * time.Second))); after < 2*time.Minute && closed.Load() != 0 {
						t.Error("OnClose ran early")
					}
					if time.Sleep(time.Until(died.Add(3 * time.Minute))); closed.Load() != 1 {
						t.Errorf("OnClose has run %d times", closed.Load())
					}
				})
			})
		}
	}
}

// A gateway whose machine is lost closes no link, so its poll ends only when the node gives that up.
func TestTheWaitForALostGatewayBeginsWithItsSilence(t *testing.T) {
	const linkLasts = 40 * time.Second
	for _, after := range []time.Duration{linkLasts - time.Second, linkLasts + time.Second, 59 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			var closed atomic.Int32
			InWorld(t, closeCounter(&closed), func(t *testing.T, w *World) {
				w.Open("a", "x")
				lost, poll := time.Now(), w.Poll("a", "x", 0)
				poll.Node, poll.SenderHeard = w.Kernel.Name, func() time.Time { return lost }
				ctx, cancel := context.WithTimeout(t.Context(), linkLasts)
				defer cancel()
				go w.Do(ctx, poll)
				time.Sleep(after)
				w.RollOut()
				if time.Sleep(time.Until(lost.Add(115 * time.Second))); closed.Load() != 0 {
					t.Error("OnClose ran early")
				}
				if time.Sleep(time.Until(lost.Add(3 * time.Minute))); closed.Load() != 1 {
					t.Errorf("OnClose has run %d times", closed.Load())
				}
			})
		})
	}
}

func TestASilenceThatHasEndedDoesNotCountAfterAMove(t *testing.T) {
	var closed atomic.Int32
	InWorld(t, closeCounter(&closed), func(t *testing.T, w *World) {
		w.Open("a", "x")
		time.Sleep(100 * time.Second)
		w.Attempt(w.Poll("a", "x", 0))
		time.Sleep(time.Minute)
		commits := w.Commits("a")
		if time.Sleep(10 * time.Minute); w.Commits("a") != commits {
			t.Error("a socket that is idle and well has cost commits")
		}
		w.RollOut()
		if time.Sleep(115 * time.Second); closed.Load() != 0 {
			t.Error("OnClose ran early")
		}
	})
}

func TestADeliveredMessageTakesNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		app := Chat()
		chat := app.Handler
		app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/grow" {
				Must(From(r.Context()).Tx.Exec(`CREATE TABLE ballast AS SELECT zeroblob(500000)`))
			}
			chat.ServeHTTP(w, r)
		})
		w, text := NewWorld(t, app, func(l *launch.Limits) { l.CellBytes = 1 << 20 }), strings.Repeat("x", 600_000)
		w.Open("a", "x")
		w.Say("a", text)
		poll := w.Attempt(w.Poll("a", "x", w.ExpectMessages("a", "x", 0, text)))
		synctest.Wait()
		w.Expect(w.Request("a", "/grow"), "200 ")
		w.Say("a", "next")
		if got := w.ExpectFrom(poll, "200 ").Messages; len(got) != 1 || string(got[0].Data) != "next" {
			t.Errorf("the socket got %.100v", got)
		}
	})
}
