package fleet

import (
	"fmt"
	"testing"
)

func TestNoRoutineCommandPushesOutARareOne(t *testing.T) {
	events := []Event{{By: "ada", Kind: "order", Message: "ada: deploy"}, {By: "eve", Kind: "cell", Message: "eve: cell export"}}
	for i := range 3 * KeptEvents {
		events = TrimEvents(append(events, Event{Seq: uint64(i), By: "job", Kind: "cell", Message: fmt.Sprint("job: command ", i%3)}))
	}
	if len(events) != 1+KeptEvents || events[0].By != "ada" || events[1].By != "eve" || events[2].Seq != 2*KeptEvents+1 {
		t.Errorf("kept %d, beginning with %+v", len(events), events[:3])
	}
	for i := range 2 * KeptEvents {
		events = append(events, Event{Seq: uint64(i), By: "job", Kind: "cell", Message: fmt.Sprint("each differs ", i)})
	}
	if events = TrimEvents(events); len(events) != 1+KeptEvents || events[1].Seq != KeptEvents {
		t.Errorf("of events that all differ, kept %d, beginning with %+v", len(events), events[:2])
	}
}

func TestNoRolloutPushesOutWhoDidWhat(t *testing.T) {
	events := []Event{{Seq: 1, By: "ada"}}
	for i := range 3 * KeptEvents {
		events = append(events, Event{Seq: uint64(2 + i)})
	}
	kept := TrimEvents(events)
	if len(kept) != 1+KeptEvents || kept[0].By != "ada" || kept[1].Seq != 2+2*KeptEvents {
		t.Errorf("kept %d, beginning with %+v", len(kept), kept[:2])
	}
}
