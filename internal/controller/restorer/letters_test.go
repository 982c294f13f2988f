package restorer

import (
	"slices"
	"testing"
)

func TestEveryNodeHearsOfLettersOnceTheyAreQueuedAgain(t *testing.T) {
	s := newStage(t)
	r := s.lead(1)
	for count := 1; count <= 2; count++ {
		if err := r.QueueLettersAgain(t.Context(), nil); err != nil {
			t.Fatal(err)
		}
		s.locked(func() {
			if s.said["holder"].Requeues != count || s.said["idle"].Requeues != count || slices.Contains(s.queuedUnder, count) {
				t.Errorf("the letters were queued under the counts %v, and the nodes have heard %+v", s.queuedUnder, s.said)
			}
		})
	}
	r.Close()
	next := s.lead(2)
	if err := next.Announce(t.Context()); err != nil || next.Notice().Requeues != 2 {
		t.Errorf("the next leader tells new nodes %+v, and %v", next.Notice(), err)
	}
}
