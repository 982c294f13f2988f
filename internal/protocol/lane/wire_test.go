package lane

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

// inSlotSeven is a relay that has every batch in that slot.
type inSlotSeven struct{ Relay }

func (inSlotSeven) Join(context.Context) (Ride, error) {
	return Ride{Lane: "lane", Save: func(_ Parcel, done Done) { go done(8, nil) }}, nil
}

func TestAnAnswerNamesItsSlotOnlyToANodeThatAsks(t *testing.T) {
	server := httptest.NewServer(Handler(inSlotSeven{}))
	defer server.Close()
	for asks, end := range map[string]uint64{"": 0, "1": 8} {
		request := testkit.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+joinPath, nil))
		request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {upgrade}, slotsHeader: {asks}}
		response := testkit.Must(server.Client().Do(request))
		in := bufio.NewReader(response.Body)
		for number := range uint64(2) {
			testkit.Must(response.Body.(io.Writer).Write(Parcel{Batch: Batch{Node: "a", Number: number}}.appendFrame(nil)))
			if got, err := readAnswer(in, asks != ""); err != nil || got != (answer{number: number, end: end}) {
				t.Errorf("asking %q gives %+v (%v)", asks, got, err)
			}
		}
		_ = response.Body.Close() // All was read.
	}
}
