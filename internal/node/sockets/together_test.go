package sockets_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

func TestHandshakesThatComeTogetherKeepToTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 5
		w := NewWorld(t, Chat(), func(l *launch.Limits) { l.Sockets = limit })
		w.Store.Stalled.Store(true)
		var attempts []<-chan *link.Response
		for i := range 4 * limit {
			attempts = append(attempts, w.Attempt(w.Handshake(fmt.Sprint("cell", i%7), "/accept", fmt.Sprint("socket", i))))
		}
		time.Sleep(100 * time.Millisecond)
		w.Store.Stalled.Store(false)
		opened := 0
		for _, attempt := range attempts {
			if (<-attempt).Status == http.StatusSwitchingProtocols {
				opened++
			}
		}
		if opened != limit {
			t.Errorf("%d sockets opened, want %d", opened, limit)
		}
	})
}

func TestAHandlerHoldsItsSocketsPlaceUntilItRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		app := Counter(map[string]http.HandlerFunc{"/accept": Accept, "/dither": func(w http.ResponseWriter, r *http.Request) {
			Accept(w, r)
			time.Sleep(time.Second)
			w.WriteHeader(http.StatusForbidden)
		}})
		w := NewWorld(t, app, func(l *launch.Limits) { l.Sockets = 1 })
		dithering := w.Attempt(w.Handshake("a", "/dither", "x"))
		time.Sleep(100 * time.Millisecond)
		w.Expect(w.Handshake("b", "/accept", "y"), "refused: the node is overloaded: it has its limit of 1 sockets")
		<-dithering
		w.Open("b", "z")
	})
}

func TestClosingASocketThatNeverOpenedMakesNoCell(t *testing.T) {
	InWorld(t, Chat(), func(t *testing.T, w *World) {
		w.Expect(w.Step("a", "", link.Socket{Op: link.SocketClose, ID: "x"}, ""), "410 ")
		if n := w.Commits("a"); n != 0 {
			t.Errorf("the cell has %d commits", n)
		}
	})
}

func TestEachSocketOfACrowdHasItsOwnRoomForSignals(t *testing.T) {
	app := Chat()
	app.OnSignal = func(ctx context.Context, _ string, m Message) bool {
		for to := range strings.FieldsSeq(string(m.Data)) {
			Check(From(ctx).Signal(to, Message{Data: make([]byte, 16_000)}))
		}
		return true
	}
	InWorld(t, app, func(t *testing.T, w *World) {
		var ids []string
		var seat link.Seat
		for i := range 80 {
			ids = append(ids, fmt.Sprint(ann, i))
			w.Open("a", ids[i])
		}
		time.Sleep(100 * time.Millisecond)
		for _, id := range ids {
			seat = seatOf(w, id)
			sit(w, id, seat)
		}
		// The last socket is sent more than it has room for.
		last := ids[len(ids)-1]
		w.Expect(sends(w, ids[0], 1, 0, strings.Join(ids, " ")+strings.Repeat(" "+last, 10)), "200 ")
		got := map[string]int{}
		for got[last] == 0 {
			bytes := 0
			for _, m := range w.Expect(crowdPoll(w, seat, seat.Seq, seat.Seq), "200 ").Messages {
				got[m.To]++
				bytes += len(m.Data)
			}
			if bytes > link.BatchBytes {
				t.Errorf("an answer has %d bytes", bytes)
			}
		}
		if len(got) != len(ids) || got[last] != 4 {
			t.Errorf("%d of %d sockets got a signal, and the last got %d", len(got), len(ids), got[last])
		}
	})
}
