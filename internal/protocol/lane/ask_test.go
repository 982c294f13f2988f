package lane

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/testkit"
)

// waitsAtFirst is a relay that saves a batch once it has been asked about it twice. It hears the store the second time.
type waitsAtFirst struct{ Relay }

func (waitsAtFirst) Join(context.Context) (Ride, error) {
	var saved Done
	asked := 0
	return Ride{Lane: "lane", Save: func(_ Parcel, done Done) { saved = done }, Ask: func(node string, number uint64, waiting func(bool)) {
		if node != "a" || number != 7 {
			return
		}
		asked++
		if waiting(asked == 2); asked == 2 {
			saved(8, nil)
		}
	}}, nil
}

func dialed(t *testing.T, h http.Handler) Relay {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return Dial(rpc.NewClient(rpc.Credentials{}), server.Listener.Addr().String())
}

func TestAQuestionsAnswerIsNotTakenForTheBatchs(t *testing.T) {
	ride, outcome, heard := testkit.Must(dialed(t, Handler(waitsAtFirst{})).Join(t.Context())), make(chan error, 1), make(chan bool, 3)
	ride.Save(Parcel{Batch: Batch{Node: "a", Number: 7}}, func(_ uint64, err error) { outcome <- err })
	for _, number := range []uint64{6, 7, 7} {
		ride.Ask("a", number, func(store bool) { heard <- store })
	}
	if err := <-outcome; err != nil || len(heard) != 2 || <-heard || !<-heard {
		t.Errorf("the batch ended with %v, or the answers were wrong", err)
	}
}

// Such a relay would save a question as a batch.
func TestARelayOfProtocol6IsAskedNothing(t *testing.T) {
	old := dialed(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			defer conn.Close()
			_, _ = conn.Write([]byte("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: sluice-lane\r\nSluice-Lane: lane\r\n\r\n"))
		}
	}))
	if ride := testkit.Must(old.Join(t.Context())); ride.Ask != nil {
		t.Error("the ride takes questions")
	}
}
