package guest

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/node/app"
)

func freeGuest() *guest { return &guest{ready: true, events: map[uint32]*event{}} }

func TestARequestThatHasWaitedForItsCellKeepsItsPlaceInTheQueue(t *testing.T) {
	l, now := &lane{guests: []*guest{freeGuest()}}, time.Now()
	longest := newEvent(t.Context(), "request", app.Event{Arrived: now.Add(-time.Second)}, nil)
	l.enqueue(newEvent(t.Context(), "task", app.Event{}, nil))
	l.enqueue(newEvent(t.Context(), "request", app.Event{Arrived: now}, nil))
	l.enqueue(longest)
	if l.dispatch(); longest.guest == nil {
		t.Error("an event that came later has gone first")
	}
}
