package runs_test

import (
	"testing"
	"time"

	. "sluice.dev/sluice/internal/node/nodetest"
)

func TestARunGoesOnInAnotherClusterAndRepeatsOnlyTheStepUnderWay(t *testing.T) {
	inWorld(t, func(t *testing.T, w *World, s *service) {
		east, west := MoveEnd{World: w, Name: "east", Cell: "x"}, MoveEnd{World: w.Elsewhere(WithGrace), Name: "west", Cell: "x"}
		post(w, "/start", "step:1 note:one step:20 note:two wait:0 note:three", "200")
		time.Sleep(10 * time.Second)
		Check(east.MoveTo(west).Run(t.Context()))
		west.ExpectLog(long, "x", "one@1 two@1")
		s.expectCalls(t, "0@1 2@1 2@1")
		if keys := s.seen(&s.keys); keys[1] != keys[2] {
			t.Errorf("the step's key has changed: %q", keys)
		}
		Check(west.MoveTo(east).Run(t.Context()))
		expectState(w, time.Second, "waiting")
		post(w, "/signal", "yes", "200")
		w.ExpectLog(time.Second, "x", "one@1 two@1 yes@1 three@1")
	})
}
