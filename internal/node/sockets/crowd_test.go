package sockets_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"sluice.dev/sluice/internal/node/celldb/socketdb"
	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/link"
)

// These IDs are of one gateway, but for stranger.
const ann, bob, throng, stranger = "GATEWAY00001ann", "GATEWAY00001bob", "GATEWAY00001crowd", "GATEWAY00002eve"

// whispering is Chat that also sends a body to the socket that the query names.
func whispering() App {
	app := Chat()
	chat := app.Handler
	app.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/whisper") {
			chat.ServeHTTP(w, r)
			return
		}
		Check(socketdb.OutboxOf(From(r.Context()).DB).Send(socketdb.Message{Socket: r.URL.RawQuery, Data: Must(io.ReadAll(r.Body))}))
	})
	return app
}

func whisper(w *World, to, text string) {
	w.Expect(w.Step("a", "/whisper?"+to, link.Socket{}, text), "200 ")
}

func crowding(w *World, id string, after uint64, c link.Crowding) *link.Request {
	r := w.Poll("a", id, after)
	r.Socket.Crowding = c
	return r
}

func seatOf(w *World, id string) link.Seat {
	seat := w.Expect(crowding(w, id, 0, link.Crowding{Willing: true}), "200 ").Seat
	if seat.Life == 0 {
		w.T.Fatalf("%s was offered no seat", id)
	}
	return seat
}

// sit returns a channel that is closed once the seat's poll has ended.
func sit(w *World, id string, seat link.Seat) <-chan struct{} {
	risen, poll := make(chan struct{}), crowding(w, id, 0, link.Crowding{Crowd: throng, Seat: seat})
	server := w.Sockets
	go func() {
		defer close(risen)
		server.Receive(w.T.Context(), poll)
	}()
	time.Sleep(time.Millisecond)
	return risen
}

func hasRisen(risen <-chan struct{}) bool {
	select {
	case <-risen:
		return true
	case <-time.After(time.Second):
		return false
	}
}

func crowdPoll(w *World, seat link.Seat, after, floor uint64) *link.Request {
	return crowding(w, throng, after, link.Crowding{Crowd: throng, Seat: link.Seat{Life: seat.Life}, Floor: floor})
}

func TestACrowdGetsEachMessageOnceForAllItsSockets(t *testing.T) {
	InWorld(t, whispering(), func(t *testing.T, w *World) {
		for _, id := range []string{ann, bob, stranger} {
			w.Open("a", id)
		}
		seat := seatOf(w, ann)
		risen := sit(w, ann, seat)
		w.Say("a", "all")
		whisper(w, stranger, "not here")
		whisper(w, ann, "short")
		whisper(w, bob, strings.Repeat("long", 2000))
		var got []string
		for after := uint64(0); len(got) < 3; {
			for _, m := range w.Expect(crowdPoll(w, seat, after, 0), "200 ").Messages {
				got, after = append(got, fmt.Sprint(m.To, ":", string(m.Data), ":", m.IsSummons())), m.Seq
			}
		}
		if want := "[:all:false " + ann + ":short:false " + bob + "::true]"; fmt.Sprint(got) != want || hasRisen(risen) {
			t.Errorf("the crowd got %q, and the seat's poll has ended: %v", got, hasRisen(risen))
		}
	})
}

func TestACrowdThatFormsWhileAMessageIsBeingSavedGetsIt(t *testing.T) {
	InWorld(t, Chat(), func(t *testing.T, w *World) {
		w.Open("a", ann)
		seat := seatOf(w, ann)
		w.Store.Stalled.Store(true)
		said := w.Attempt(w.Step("a", "/say", link.Socket{}, "hello"))
		time.Sleep(100 * time.Millisecond)
		sit(w, ann, seat)
		time.AfterFunc(100*time.Millisecond, func() { w.Store.Stalled.Store(false) })
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if got := w.Sockets.Receive(ctx, crowdPoll(w, seat, 0, 0)).Messages; len(got) != 1 {
			t.Errorf("the crowd got %v", got)
		}
		w.ExpectFrom(said, "200")
	})
}

// flood has the crowd fetch enough for the outbox to be trimmed. Its floor follows, or stays at the start.
func flood(w *World, seat link.Seat, follows bool) (texts []string) {
	var after, floor uint64
	for i := range 20 {
		texts = append(texts, fmt.Sprint(i, strings.Repeat(".", 3000)))
		w.Say("a", texts[i])
		if after = w.Expect(crowdPoll(w, seat, after, floor), "200 ").Messages[0].Seq; follows {
			floor = after
		}
	}
	return texts
}

// expectAll has ann poll from the start.
func expectAll(w *World, texts []string) {
	if got := w.Expect(w.Poll("a", ann, 0), "200 ").Messages; len(got) != len(texts) {
		w.T.Fatalf("%d of %d messages are left", len(got), len(texts))
	}
	w.ExpectMessages("a", ann, 0, texts...)
}

func TestTheOutboxKeepsWhatTheSlowestOfACrowdLacks(t *testing.T) {
	InWorld(t, Chat(), func(_ *testing.T, w *World) {
		w.Open("a", ann)
		seat := seatOf(w, ann)
		sit(w, ann, seat)
		expectAll(w, flood(w, seat, false))
	})
}

func TestASeatThatIsTakenLateIsVoid(t *testing.T) {
	InWorld(t, Chat(), func(_ *testing.T, w *World) {
		w.Open("a", ann)
		late := seatOf(w, ann)
		seatOf(w, ann)
		sit(w, ann, late)
		expectAll(w, flood(w, late, true))
	})
}

func TestACrowdEndsWhenItsNumbersOrItsSocketsMayHaveChanged(t *testing.T) {
	hangUp := func(w *World, id string) {
		w.Expect(w.Step("a", "", link.Socket{Op: link.SocketClose, ID: id}, ""), "200 ")
	}
	for name, c := range map[string]struct {
		happen func(*World)
		ends   bool
	}{
		"a socket leaves": {func(w *World) { hangUp(w, bob) }, false},
		"a socket joins":  {func(w *World) { w.Open("a", stranger) }, false},
		"a rollout":       {(*World).RollOut, true},
		"a crash":         {(*World).Crash, true},
		"a socket that was offered a seat is given up": {func(*World) { time.Sleep(3 * time.Minute) }, true},
		"all leave, and another comes": {func(w *World) {
			w.Say("a", "bye")
			hangUp(w, ann)
			hangUp(w, bob)
			w.Open("a", stranger)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, Chat(), func(t *testing.T, w *World) {
				w.Open("a", ann)
				w.Open("a", bob)
				seat := seatOf(w, ann)
				seatOf(w, bob)
				risen := sit(w, ann, seat)
				go w.Sockets.Receive(t.Context(), crowdPoll(w, seat, 0, 0))
				time.Sleep(time.Millisecond)
				c.happen(w)
				if w.Say("a", "next"); hasRisen(risen) != c.ends {
					t.Errorf("the seat's poll has ended: %v", !c.ends)
				}
				w.Expect(crowdPoll(w, seat, 0, 0), map[bool]string{false: "200 ", true: "410 "}[c.ends])
			})
		})
	}
}

// bazaar answers each message, whose first byte says whether it is for all, with a numbered one of the length that it asks for.
func bazaar() App {
	app := Chat()
	app.OnMessage = func(ctx context.Context, socket string, m Message) error {
		if m.Data[0] == 'b' {
			socket = ""
		}
		data := append(m.Data, bytes.Repeat(m.Data[8:9], int(binary.BigEndian.Uint32(m.Data[1:])))...)
		return socketdb.OutboxOf(From(ctx).DB).Send(socketdb.Message{Socket: socket, Binary: true, Data: data})
	}
	return app
}

func order(kind byte, length, number, client int) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{kind}, uint32(length)), uint32(number)), byte(client))
}

func someLength(random *rand.Rand) int {
	return []int{0, 50, 50, 50, 50, 50, 900, 5000, 5000, 200_000}[random.IntN(10)]
}

// browse reads every broadcast, and asks for messages of its own meanwhile. It stops now and then if it dawdles.
func browse(ctx context.Context, conn *websocket.Conn, client, broadcasts int, dawdles bool) error {
	random, next, asked := rand.New(rand.NewPCG(1, uint64(client))), map[byte]int{}, 0
	for next['b'] < broadcasts || next['d'] < asked {
		_, data, err := conn.Read(ctx)
		if err != nil {
			return fmt.Errorf("after %v: %w", next, err)
		}
		kind, length := data[0], int(binary.BigEndian.Uint32(data[1:]))
		want := order(kind, length, next[kind], map[byte]int{'d': client}[kind])
		if !bytes.Equal(data, append(want, bytes.Repeat(want[8:9], length)...)) {
			return fmt.Errorf("after %v came %d bytes that begin with %v", next, len(data), data[:10])
		}
		if next[kind]++; kind == 'b' && random.IntN(10) == 0 {
			if err := conn.Write(ctx, websocket.MessageBinary, order('d', someLength(random), asked, client)); err != nil {
				return err
			}
			asked++
		}
		if dawdles && random.IntN(150) == 0 {
			time.Sleep(300 * time.Millisecond)
		}
	}
	return nil
}

func TestACrowdLosesAndRepeatsNothingThroughMoves(t *testing.T) {
	const clients, broadcasts = 40, 400
	for name, gatewayBytes := range map[string]int64{"with room": 1 << 30, "short of memory": 16 << 20} {
		t.Run(name, func(t *testing.T) {
			f := newFrontWith(t, bazaar(), gatewayBytes)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			var group sync.WaitGroup
			var speaker *websocket.Conn
			for i := range clients {
				conn := f.dial("/a/accept")
				speaker = conn
				group.Go(func() {
					if err := browse(ctx, conn, i, broadcasts, i%5 == 0); err != nil {
						t.Errorf("client %d: %v", i, err)
					}
				})
			}
			random := rand.New(rand.NewPCG(2, 3))
			for i := range broadcasts {
				Check(speaker.Write(ctx, websocket.MessageBinary, order('b', someLength(random), i, 0)))
				time.Sleep(3 * time.Millisecond)
				if i%100 == 50 {
					Eventually(t, "some sockets share a poll", func() bool { return f.Features.Hubs.Seated("a") > 0 })
					map[bool]func(){true: f.RollOut, false: f.Crash}[i < 200]()
					f.publish()
				}
			}
			group.Wait()
		})
	}
}
