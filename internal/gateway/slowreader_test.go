package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// steppedWindow is a client whose buffer takes so many bytes at once, and then a step each time that it has read as many.
type steppedWindow struct {
	*httptest.ResponseRecorder
	open, step int
	stepTime   time.Duration
	deadline   time.Time
}

func (w *steppedWindow) SetWriteDeadline(at time.Time) error {
	w.deadline = at
	return nil
}

func (w *steppedWindow) Write(p []byte) (int, error) {
	for w.open -= len(p); w.open < 0; w.open += w.step {
		if left := time.Until(w.deadline); left < w.stepTime {
			time.Sleep(left)
			return 0, os.ErrDeadlineExceeded
		}
		time.Sleep(w.stepTime)
	}
	return len(p), nil
}

func TestAStreamIsKeptWhileItsClientMayBeReading(t *testing.T) {
	const never = 1000 * time.Hour
	for name, c := range map[string]struct {
		client    steppedWindow
		droppedBy time.Duration
	}{
		"it reads 1 kB/s from a small buffer": {steppedWindow{open: 128 << 10, step: 128 << 10, stepTime: 128 << 10 * slowestByte}, 0},
		"it reads 1 kB/s from a large buffer": {steppedWindow{open: 32 << 20, step: 2 << 20, stepTime: 2 << 20 * slowestByte}, 0},
		"it never reads":                      {steppedWindow{open: 128 << 10, stepTime: never}, 5 * time.Minute},
		"it stops reading":                    {steppedWindow{open: 32 << 20, stepTime: never}, time.Hour + 80*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, began, piece := &stream{w: &c.client}, time.Now(), link.Message{Data: make([]byte, link.ShortBytes)}
				var err error
				for written := 0; err == nil && written < 48<<20; written += len(piece.Data) {
					err = s.write(piece)
				}
				if dropped := err != nil; dropped != (c.droppedBy > 0) || dropped && time.Since(began) > c.droppedBy {
					t.Errorf("the stream ended with %v after %v", err, time.Since(began))
				}
			})
		})
	}
}

func TestACellHearsOfAStreamWhoseWriteWaits(t *testing.T) {
	t.Parallel()
	w, heard := newWorld(t), make(chan struct{}, 1)
	w.AddFleet("notes")
	w.Lead()
	w.start(Config{PingTime: 20 * time.Millisecond})
	polled, notePoll := context.WithCancel(t.Context())
	defer notePoll()
	w.Holder(1, func(_ context.Context, r *link.Request) *link.Response {
		switch op := r.Socket.Op; {
		case op == 0:
			return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Header: http.Header{link.StreamHeader: {"true"}}}
		case op == link.SocketReceive:
			notePoll()
			return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Messages: []link.Message{{Seq: r.Socket.Seq + 1, Data: make([]byte, 32<<20)}}}
		case op == link.SocketConfirm && polled.Err() != nil:
			select {
			case heard <- struct{}{}:
			default:
			}
		}
		return couriertest.Answer("")
	})
	response := testkit.Must(w.client.Do(w.request("notes", "/a", "")))
	for range 3 {
		couriertest.Receive(t, heard)
	}
	response.Body.Close()
	w.stop()
}
