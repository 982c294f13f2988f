package clock

import (
	"testing"
	"time"
)

func TestChoresThatBeganApartAreWokenTogether(t *testing.T) {
	const ms = time.Millisecond
	for _, chore := range []struct{ now, period time.Duration }{{0, time.Second}, {333 * ms, time.Second}, {501 * ms, 500 * ms}, {750 * ms, 250 * ms}, {999 * ms, 250 * ms}} {
		if woken := chore.now + untilBeat(chore.now, chore.period); woken != time.Second {
			t.Errorf("%+v is woken at %v", chore, woken)
		}
	}
}
