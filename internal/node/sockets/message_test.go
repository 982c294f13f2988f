package sockets_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/node/celldb/socketdb"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/node/sockets"
	"sluice.dev/sluice/internal/protocol/link"
)

// sends is a SocketSend of cell a.
func sends(w *World, id string, seq, after uint64, texts ...string) *link.Request {
	r := w.Step("a", "", link.Socket{Op: link.SocketSend, ID: id, Seq: seq}, texts[0])
	r.Inbound.After = after
	for _, text := range texts[1:] {
		r.Inbound.Following = append(r.Inbound.Following, link.Message{Data: []byte(text)})
	}
	return r
}

func confirms(w *World, id string, after uint64) *link.Request {
	r := w.Step("a", "", link.Socket{Op: link.SocketConfirm, ID: id}, "")
	r.Inbound.After = after
	return r
}

// presence is chat in which a message that begins with ~ is a signal.
func presence() App {
	app := Chat()
	app.OnSignal = func(ctx context.Context, socket string, m Message) bool {
		switch text := string(m.Data); {
		case text == "~panic":
			panic("on purpose")
		case text == "~me":
			Check(From(ctx).Signal(socket, Message{Data: []byte(From(ctx).Caller)}))
		case strings.HasPrefix(text, "~"):
			Check(From(ctx).Signal("", m))
		default:
			return false
		}
		return true
	}
	return app
}

func stillWaits(t *testing.T, what string, done <-chan *link.Response) {
	t.Helper()
	time.Sleep(time.Second)
	select {
	case r := <-done:
		t.Fatalf("%s was answered with %s %v before the store had it", what, Describe(r), r.Messages)
	default:
	}
}

func TestMessagesThatDieUnsavedLeaveAGapThatIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, Chat())
		w.Open("a", "x")
		w.Expect(sends(w, "x", 1, 0, "one"), "200 ")
		w.Expect(confirms(w, "x", 1), "200 ")
		seen := w.ExpectMessages("a", "x", 0, "one")

		w.Store.Stalled.Store(true)
		if taken := w.Expect(sends(w, "x", 2, 1, "two", "three"), "200 ").Taken; taken != (link.Taken{Through: 3, Recorded: 3}) {
			t.Fatalf("the cell took %+v", taken)
		}
		stillWaits(t, "the confirmation", w.Attempt(confirms(w, "x", 3)))
		stillWaits(t, "the poll", w.Attempt(w.Poll("a", "x", seen)))
		w.Kill()
		synctest.Wait()
		time.Sleep(time.Millisecond / 2)
		w.Store.Stalled.Store(false)
		w.Crash()

		w.Expect(sends(w, "x", 4, 3, "four"), "409 ")
		w.Expect(confirms(w, "x", 3), "409 ")
		w.Expect(sends(w, "x", 1, 0, "one", "two", "three", "four"), "200 ")
		w.Expect(confirms(w, "x", 4), "200 ")
		w.ExpectMessages("a", "x", seen, "two", "three", "four")
	})
}

func TestEachMessageOfASendIsItsOwnTransaction(t *testing.T) {
	InWorld(t, Chat(), func(t *testing.T, w *World) {
		w.Open("a", "x")
		w.Expect(sends(w, "x", 1, 0, "kept", "bad", "too late"), "200 ")
		w.ExpectMessages("a", "x", 0, "kept", "close 1011")
		w.Expect(w.Request("a", "/read"), "200 n=2.")
	})
}

func TestSignalsWaitForNothingAndShowNothingUnsaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		app, slow := presence(), NewHoldUp(t)
		app.Handler = Counter(map[string]http.HandlerFunc{"/accept": Accept, "/slow": slow.Serve, "/leak": func(_ http.ResponseWriter, r *http.Request) {
			if From(r.Context()).Signal("", Message{Data: []byte("unsaved")}) == nil {
				panic("a transaction sent a signal")
			}
		}}).Handler
		w := NewWorld(t, app)
		w.Open("a", "x")
		w.Open("a", "y")
		time.Sleep(100 * time.Millisecond) // A socket gets signals only once its hub has seen it, which no answer waits for.
		w.Expect(w.Request("a", "/leak"), "200 ")
		before := w.Commits("a")
		w.Expect(sends(w, "x", 1, 0, "~first"), "200 ")
		w.ExpectMessages("a", "y", 0, "~first")
		if w.Commits("a") != before {
			t.Error("a signal wrote to the cell")
		}

		w.Store.Stalled.Store(true)
		if taken := w.Expect(sends(w, "x", 2, 0, "edit", "~second"), "200 ").Taken; taken != (link.Taken{Through: 3, Recorded: 2}) {
			t.Fatalf("the cell took %+v", taken)
		}
		w.ExpectMessages("a", "y", 0, "~second")
		opening := w.Attempt(w.Handshake("a", "/accept", "unsaved"))
		stillWaits(t, "a socket that is not saved", w.Attempt(sends(w, "unsaved", 1, 0, "~me")))
		w.Attempt(w.Request("a", "/slow"))
		slow.Await(t, 1)
		time.Sleep(3 * time.Second) // The node's right to answer reads has run out.
		w.Expect(sends(w, "x", 4, 2, "~third"), "200 ")
		w.ExpectMessages("a", "y", 0, "~third")

		slow.Release()
		w.Store.Stalled.Store(false)
		w.ExpectFrom(opening, "101 ")
		time.Sleep(time.Second)
		mine := sends(w, "y", 1, 0, "~me")
		mine.Inbound.Caller = "ada"
		w.Expect(mine, "200 ")
		w.ExpectMessages("a", "y", 0, "ada")
	})
}

func TestAFloodOfSignalsStarvesNoMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, presence())
		w.Open("a", "x")
		w.Say("a", strings.Repeat("x", 2*sockets.AheadBytes))
		for seq := range uint64(10) {
			w.Expect(sends(w, "x", seq+1, 0, "~here"), "200 ")
			if w.Expect(w.Poll("a", "x", 0), "200 ").Messages[0].Seq != 0 {
				return
			}
			time.Sleep(time.Millisecond)
		}
		t.Error("every poll got only signals")
	})
}

func TestASocketThatIsBehindLosesItsOldestSignals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, presence())
		w.Open("a", "x")
		for seq := range uint64(200) {
			w.Expect(sends(w, "x", seq+1, 0, fmt.Sprintf("~%999d", seq)), "200 ")
		}
		midway := w.Poll("a", "x", 0)
		midway.Socket.Skip = 1
		stillWaits(t, "a poll for the rest of a message", w.Attempt(midway))
		got := w.Expect(w.Poll("a", "x", 0), "200 ").Messages
		if want := link.ShortBytes / (1000 + sockets.SignalOverhead); len(got) != want || !strings.HasSuffix(string(got[want-1].Data), " 199") {
			t.Errorf("got %d signals, want the last %d", len(got), want)
		}
	})
}

func TestASignalThatPanicsClosesItsSocketAndCounts(t *testing.T) {
	InWorld(t, presence(), func(t *testing.T, w *World) {
		w.Open("a", "x")
		w.Expect(sends(w, "x", 1, 0, "before", "~panic", "after"), "200 ")
		w.ExpectMessages("a", "x", 0, "before", "close 1011")
		if errors := w.Traffic().Errors; errors != 1 {
			t.Errorf("%d errors were counted", errors)
		}
		w.Expect(sends(w, "nobody", 1, 0, "~hello"), "410 ")
	})
}

// Each node dies with messages that it has applied and not saved.
func TestPipelinedMessagesArriveOnceAndInOrder(t *testing.T) {
	const writers, each = 3, 3000
	app := presence()
	app.Migrations = append(app.Migrations, `CREATE TABLE last (socket PRIMARY KEY, n)`)
	app.OnMessage = func(ctx context.Context, socket string, m Message) error {
		var n int
		Check(From(ctx).Tx.QueryRow(`INSERT INTO last VALUES (?, 0) ON CONFLICT DO UPDATE SET n = n + 1 RETURNING n`, socket).Scan(&n))
		return socketdb.OutboxOf(From(ctx).DB).Send(socketdb.Message{Socket: socket, Data: fmt.Appendf(nil, "%s is %d", m.Data, n)})
	}
	f := newFront(t, app)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var readers sync.WaitGroup
	var conns []*websocket.Conn
	for range writers {
		conn := f.dial("/a/accept")
		conns = append(conns, conn)
		readers.Go(func() {
			for i := 0; i < each; {
				if _, data, err := conn.Read(ctx); string(data) == fmt.Sprintf("%d is %d", i, i) {
					i++
				} else if string(data) != "~here" {
					t.Errorf("message %d came back as %q, %v", i, data, err)
					return
				}
			}
		})
	}
	const rounds = 10
	for round := range rounds {
		f.Store.Stalled.Store(round%2 == 1)
		ran := f.Traffic().Requests
		for i := round * each / rounds; i < (round+1)*each/rounds; i++ {
			for _, conn := range conns {
				if Check(conn.Write(ctx, websocket.MessageText, []byte(strconv.Itoa(i)))); i%7 == 0 {
					Check(conn.Write(ctx, websocket.MessageText, []byte("~here")))
				}
			}
		}
		Eventually(t, "many are applied", func() bool { return f.Traffic().Requests > ran+100 })
		if round%2 == 1 {
			f.Kill()
			<-f.Context().Done()
			f.Store.Stalled.Store(false)
			f.Crash()
		} else {
			f.RollOut()
		}
		f.publish()
	}
	readers.Wait()
}

func TestARehearsalTriesOnSignalAndStreamsAndSendsNothing(t *testing.T) {
	release := func(onSignal func(context.Context, string, Message) bool) App {
		app := Notebook(RouteTable{
			"GET /live": Accept,
			"GET /stream": func(_ http.ResponseWriter, r *http.Request) {
				c := From(r.Context())
				Check(socketdb.OutboxOf(c.DB).Send(socketdb.Message{Socket: Must(c.Stream()), Data: []byte("event")}))
			},
		})
		app.OnSignal, app.OnMessage = onSignal, func(context.Context, string, Message) error { return nil }
		return app
	}
	th := NewTheatre(t, release(nil))
	next := th.Start(2, release(func(ctx context.Context, _ string, m Message) bool {
		if Check(From(ctx).Signal("", m)); string(m.Data) == "bad" {
			panic("no luck")
		}
		return true
	}))
	stream := &link.Request{Cell: "a", Method: "GET", URI: "/a/stream"}
	report := th.Sample(next, true, 1, func(int) {
		th.Do(&link.Request{Cell: "a", Method: "GET", URI: "/a/live", Socket: link.Socket{Op: link.SocketOpen, ID: "s"}})
		th.Do(stream)
		for i, text := range []string{"good", "bad"} {
			th.Do(&link.Request{Cell: "a", Body: []byte(text), Socket: link.Socket{Op: link.SocketSend, ID: "s", Seq: uint64(i + 1)}})
		}
	})
	if len(report.Failures) != 1 || !strings.Contains(fmt.Sprint(report.Failures[0]), "no luck") || TallyOf(report, "GET /stream").Tried != 1 {
		t.Errorf("the report is %+v", report)
	}
	Check(th.HandOff(next))
	th.Do(&link.Request{Cell: "a", Body: []byte("real"), Socket: link.Socket{Op: link.SocketSend, ID: "s", Seq: 3}})
	for id, want := range map[string]string{"s": "real", stream.ID: "event"} {
		got := next.Do(t.Context(), &link.Request{Node: next.Kernel.Name, Cell: "a", Socket: link.Socket{Op: link.SocketReceive, ID: id}}).Messages
		if len(got) != 1 || string(got[0].Data) != want {
			t.Errorf("got %+v, want only %q", got, want)
		}
	}
}

func TestASlowClientGetsSavedMessagesAmidSignals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, presence())
		w.Open("a", "x")
		w.Open("a", "y")
		signals := uint64(0)
		// poll is that of a client which takes a second over each answer, while signals keep coming.
		poll := func(after uint64) link.Message {
			time.Sleep(time.Second)
			signals++
			w.Expect(sends(w, "x", signals, 0, "~here"), "200 ")
			return w.Expect(w.Poll("a", "x", after), "200 ").Messages[0]
		}
		poll(0)
		time.Sleep(time.Second)
		w.Say("a", "saved")
		saved := poll(0)
		if string(saved.Data) != "saved" {
			t.Fatalf("the poll got %q", saved.Data)
		}
		poll(saved.Seq)
		time.Sleep(time.Second)
		w.Expect(sends(w, "y", 1, 0, "for another"), "200 ")
		if got := poll(saved.Seq); string(got.Data) != "~here" {
			t.Errorf("with no saved message for it, the poll got %q", got.Data)
		}
	})
}

func TestTheAppMayChangeAMessagesBytes(t *testing.T) {
	app := Chat()
	echo := app.OnMessage
	app.OnSignal = func(_ context.Context, _ string, m Message) bool {
		m.Data[0]++
		return false
	}
	app.OnMessage = func(ctx context.Context, socket string, m Message) error {
		m.Data[1]++
		return echo(ctx, socket, m)
	}
	w := NewWorld(t, app)
	w.Open("a", "x")
	message := sends(w, "x", 1, 0, "aa")
	w.Expect(message, "200 ")
	w.ExpectMessages("a", "x", 0, "ab")
	if string(message.Body) != "aa" {
		t.Errorf("another run would get %q", message.Body)
	}
}

func TestAStreamThatItsGatewayCannotHoldHasNoEffect(t *testing.T) {
	w := NewWorld(t, Counter(map[string]http.HandlerFunc{
		"/stream": func(_ http.ResponseWriter, r *http.Request) { _, _ = From(r.Context()).Stream() }, // The app may ignore this.
	}))
	plain, stream := w.Request("a", "/"), w.Request("a", "/stream")
	plain.NoStream, stream.NoStream = true, true
	if got := <-w.Attempt(stream); got.Outcome != link.Refused {
		t.Errorf("got %s", Describe(got))
	}
	w.Expect(plain, "200 n=1.")
}

// Each poll of the client finds a signal, so none ever waits.
func TestOnDrainRunsOnceAmidSignals(t *testing.T) {
	for name, others := range map[string]bool{"in a quiet cell": false, "beside others' messages": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var drains atomic.Int64
				app := presence()
				echo := app.OnMessage
				app.OnMessage = func(ctx context.Context, socket string, m Message) error {
					return errors.Join(echo(ctx, socket, m), socketdb.Of(From(ctx).DB).SetDrain(socket, socket == "x"))
				}
				app.OnDrain = func(context.Context, string) error { drains.Add(1); return nil }
				w := NewWorld(t, app)
				w.Open("a", "x")
				w.Open("a", "y")
				w.Expect(sends(w, "x", 1, 0, "backlog"), "200 ")
				var after, seq uint64
				for range 20 {
					seq++
					w.Expect(sends(w, "y", seq, 0, "~here"), "200 ")
					if others {
						seq++
						w.Expect(sends(w, "y", seq, 0, "for another"), "200 ")
					}
					time.Sleep(100 * time.Millisecond)
					if after == 0 && drains.Load() > 0 {
						t.Fatal("OnDrain ran before the client had its message")
					}
					after = max(after, w.Expect(w.Poll("a", "x", after), "200 ").Messages[0].Seq)
				}
				if drains.Load() != 1 {
					t.Errorf("OnDrain ran %d times", drains.Load())
				}
			})
		})
	}
}

// Other sockets keep the cell's passes coming, so one looks just before OnDrain runs, and is proved only afterwards.
func TestOnDrainDoesNotRunAgainBeforeItsOwnMessagesAreSent(t *testing.T) {
	var drains atomic.Int64
	app := Chat()
	echo := app.OnMessage
	app.OnMessage = func(ctx context.Context, socket string, m Message) error {
		return errors.Join(echo(ctx, socket, m), socketdb.Of(From(ctx).DB).SetDrain(socket, socket == "x"))
	}
	app.OnDrain = func(ctx context.Context, socket string) error {
		drains.Add(1)
		db := From(ctx).DB
		return errors.Join(socketdb.OutboxOf(db).Send(socketdb.Message{Socket: socket, Data: []byte("part")}), socketdb.Of(db).SetDrain(socket, true))
	}
	InWorld(t, app, func(t *testing.T, w *World) {
		w.Open("a", "x")
		w.Open("a", "y")
		w.Expect(sends(w, "x", 1, 0, "first"), "200 ")
		after := w.ExpectMessages("a", "x", 0, "first")
		w.Store.Latency.Store(int64(20 * time.Millisecond))
		defer time.Sleep(time.Second) // The store's last calls end.
		defer w.Store.Latency.Store(0)
		for parts := int64(1); parts <= 30; parts++ {
			go func() {
				for i := range 8 { // These touch the cell's sockets, and send nothing.
					w.Attempt(w.Handshake("a", "/accept", fmt.Sprint(parts, "-", i)))
					time.Sleep(7 * time.Millisecond)
				}
			}()
			time.Sleep(time.Duration(parts) * time.Millisecond)
			after = w.ExpectMessages("a", "x", after, "part")
			if time.Sleep(time.Second); drains.Load() != parts {
				t.Fatalf("OnDrain has run %d times, and the client has had %d of its parts", drains.Load(), parts)
			}
		}
	})
}

// Each pass finds a new broadcast, so none finds that the socket has had all that there is.
func TestOnDrainRunsInABusyCellOnceItsClientHasHadWhatWasQueued(t *testing.T) {
	var drains atomic.Int64
	app := Chat()
	app.OnDrain = func(ctx context.Context, socket string) error {
		drains.Add(1)
		db := From(ctx).DB
		return errors.Join(socketdb.OutboxOf(db).Send(socketdb.Message{Socket: socket, Data: []byte("part")}), socketdb.Of(db).SetDrain(socket, true))
	}
	app.OnMessage = func(ctx context.Context, socket string, _ Message) error {
		return socketdb.Of(From(ctx).DB).SetDrain(socket, true)
	}
	InWorld(t, app, func(t *testing.T, w *World) {
		w.Open("a", "x")
		w.Store.Latency.Store(int64(30 * time.Millisecond))
		defer time.Sleep(time.Second) // The store's last calls end.
		defer w.Store.Latency.Store(0)
		talking, stop := context.WithCancel(t.Context())
		defer stop()
		go func() {
			for ; talking.Err() == nil; time.Sleep(10 * time.Millisecond) {
				w.Attempt(w.Step("a", "/say", link.Socket{}, "news"))
			}
		}()
		time.Sleep(time.Second)
		w.Expect(sends(w, "x", 1, 0, "more"), "200 ")
		var after uint64
		for parts, began := int64(0), time.Now(); parts < 10; {
			if time.Sleep(time.Duration(parts%2) * 200 * time.Millisecond); drains.Load() > parts+1 || time.Since(began) > 20*time.Second {
				t.Fatalf("after %v OnDrain has run %d times, and the client has had %d of its parts", time.Since(began), drains.Load(), parts)
			}
			for _, m := range w.Expect(w.Poll("a", "x", after), "200 ").Messages {
				if after = m.Seq; string(m.Data) == "part" {
					parts++
				}
			}
		}
	})
}

func TestMessagesLeaveWhileTheirCellsQueueIsLong(t *testing.T) {
	var handled atomic.Int64
	app := Chat()
	echo := app.OnMessage
	app.OnMessage = func(ctx context.Context, socket string, m Message) error {
		time.Sleep(10 * time.Millisecond)
		handled.Add(1)
		return echo(ctx, socket, m)
	}
	InWorld(t, app, func(t *testing.T, w *World) {
		const crowd = 200
		for i := range crowd {
			w.Open("a", strconv.Itoa(i))
		}
		for i := range crowd {
			w.Attempt(sends(w, strconv.Itoa(i), 1, 0, "hello"))
			synctest.Wait()
		}
		if w.ExpectMessages("a", "0", 0, "hello"); handled.Load() > crowd*3/5 {
			t.Errorf("the first answer left after %d messages had been handled", handled.Load())
		}
		time.Sleep(time.Minute)
	})
}
